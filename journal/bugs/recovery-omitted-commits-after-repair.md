# A recovery omitted the commits after a repair

An independent model tester of the operator's tools deleted a blob, repaired, and made five commits in each of 12 databases. A recovery exited with 0, and 9 of them had none of the five.

A recovery knew a repair only from the base that it started from. With an earlier base it applied the given-up records, and then silently froze each database at its first conflict. A claim drops such a record and goes on.

Each chunk now names the repairs that its writer knows, and a recovery also reads those of later bases, which is all that 0.5.0 has stored. It starts again when it learns of one. A claim and a recovery share `is_given_up`,
and a conflict that no repair explains names its database. A recovery to a time before the repair still gets the given-up commits, if the archive has them.

The test is `archive-after-repair`, with the mutation `archive-no-losses`.
