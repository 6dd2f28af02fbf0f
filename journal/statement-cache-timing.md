# Timing shows whether another tenant has run a guessed SQL text

**Found by** the model review in [tenant-isolation.md](tenant-isolation.md). It is open.

**Cause.** Databases with equal schemas share connections and their compiled statements, so a text that another has run needs no compilation. It shows no bound value, and not which database ran it.

**Considered, not built.** Any cache that two tenants share has this channel. Clearing it at each change of database, or keying it by database, compiles most statements again on a node with thousands of
active databases, which [schema-sharing.md](schema-sharing.md) exists to avoid.

**Test.** `compilation_time_does_not_depend_on_another_database` is expected to fail.
