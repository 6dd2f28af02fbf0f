# Timing showed whether another tenant had run a guessed SQL text

**Found by** the model review in [tenant-isolation.md](../tenant-isolation.md).

**Cause.** Databases with equal schemas shared connections and their compiled statements, so a text that another had run needed no compilation. That showed no bound value, and not which database ran it.

**Fix.** A connection discards its statements when it changes its database. The parsed schema is still [shared](../schema-sharing.md), and the relocation of statements is removed.

| Rejected | Reason |
|---|---|
| A cache keyed by database | It would always be full of other databases' statements, whose 4 MiB count against the current one |
| Hits only for texts that the database has run itself | A tenant could run a text, evict it, and time it again |

**Twins.** A compiled `REGEXP` belongs to its statement. Timing can still show that some database with an equal schema is active.

**Test.** `compilation_time_does_not_depend_on_another_database` was the expected failure.

**Cost.** Three runs of each build on an idle machine with 32 cores. The new one also has the other fixes of resources.

| Measurement | Before | After |
|---|---|---|
| Commit p99 of `flotilla-load standard --local 3 --databases 2000 --active 2000 --database-size 24KB --duration 25s` | 14.9-15.7 ms | 15.1-15.2 ms |
| Its node CPU per commit | 548-564 µs | 578-594 µs |
| `schema_cost` with 100 tables and different root pages, per query | 21-28 µs | 42-67 µs |

The parsed schema is now relocated at each change of database, so that cost grows with the schema. The peak throughput was not measured again.
