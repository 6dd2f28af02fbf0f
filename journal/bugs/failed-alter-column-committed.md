# A failed ALTER COLUMN committed damaged values

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it.

**How it showed.** At the size limit of an analyzed database, the statement failed and its transaction was rolled back. A stored 9007199254740993 had become a float.

**Cause.** Reloading the schema [rolled back without an error](rollback-by-a-nested-statement.md). The remaining steps then autocommitted, on the old rows and the old definition.

**Fix.** Each call into SQLite during the alteration fails if the transaction has ended.

**Test.** `alter_column_commits_nothing_after_loading_the_statistics_has_rolled_back`.
