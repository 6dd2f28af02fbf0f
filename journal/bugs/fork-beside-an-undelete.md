# A fork at an earlier time got `DATABASE_NOT_FOUND` beside an undelete

- **Found by** an independent model tester of the operator's tools, in 17 of 132 forks. 0.5.0 has it too.
- **Cause.** The fork asked for the present database, and then for a deleted one. An undelete between the two requests left neither.
- **Fix.** One request asks for both, and shares the export's handling of that race.
- **Test.** `fork_at_a_time_succeeds_beside_undeletes`.
