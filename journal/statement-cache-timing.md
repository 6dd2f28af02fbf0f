# Timing showed whether another tenant had run a guessed SQL text

**Found by** the model review in [tenant-isolation.md](tenant-isolation.md).

**Cause.** Databases with equal schemas shared connections and their compiled statements, so a text that another had run needed no compilation. That showed no bound value, and not which database ran it.

**Fix.** A connection discards its statements when it changes its database. The parsed schema is still [shared](schema-sharing.md), and the relocation of statements is removed.

| Rejected | Reason |
|---|---|
| A cache keyed by database | It would always be full of other databases' statements, whose 4 MiB count against the current one |
| Hits only for texts that the database has run itself | A tenant could run a text, evict it, and time it again |

**Twins.** A compiled `REGEXP` belongs to its statement. Timing can still show that some database with an equal schema is active.

**Test.** `compilation_time_does_not_depend_on_another_database` was the expected failure.
