# Our own build of SQLite

## Problem

With the stock library of `libsqlite3-sys`, several defects could not be fixed from outside.

| Defect | How it showed |
|---|---|
| A function call cannot be interrupted | `LIKE` with a 4,000-byte pattern on 30 MB ran for minutes, also after its database was deleted |
| The progress handler counts opcodes, and runs only at jumps | 2,000 opcodes on values of 30 MB are a minute, and a straight-line `SELECT` is never checked |
| The math functions need a compiler flag, which `cargo install` does not pass | Our replacement returned infinity for `asinh(1e308)` |
| Our bounded `instr`, `replace` and `trim` ran on a second, UTF-8 connection | Other results in a UTF-16 database |
| `DROP TABLE` deletes its rows with foreign key actions | Alembic, Kysely and `@libsql/client` migrations deleted child rows: 6 client tests fail on 0.1.0 |
| `PRAGMA data_version` belongs to the connection | It never changed for a stream |

## Options

| Option | Result |
|---|---|
| Replace more functions | Not built. Replacing `LIKE` turns off its use of indexes, and FTS functions cannot be replaced |
| `LIBSQLITE3_FLAGS` | Ignored by `cargo install --git`, and sets only flags |
| Commit a patched amalgamation | Not built: 9.8 MB of foreign code, and patches that an upgrade loses silently |
| **A build script that patches the source of `libsqlite3-sys`** | Chosen. Each patch names its place, and the build fails if that is missing or ambiguous |

`libsqlite3-sys` tells its dependents the directory of its source only when it also compiles it. That copy is
built without optimization, and is never loaded: our archive comes first and defines every symbol. If the linker
loaded both, it would fail with duplicate symbols.

Thirty math functions, eight bounded functions, their second connection, and replacements of `random`,
`randomblob`, `changes` and `total_changes` are gone: about 400 lines of Rust and three limits on argument lengths.

## Stopping a statement

Listing slow functions never ends, so there are three general checks, and patches only for the remaining loops.

1. Each opcode is charged a constant plus an eighth of the largest block that the request has allocated or bound.
   With a value of 1 MB or more, every opcode checks the time.
2. Allocations and page reads fail at the deadline. SQLite unwinds from both anywhere, which covers the parser,
   the planner, sorts and most of FTS.
3. The loops that are more than linear and do not allocate are charged their work: `LIKE`, `GLOB`, `instr`,
   `replace`, `trim`, `unhex`, JSON lookups and patches, and six places in FTS. A stopped loop leaves a wrong
   result, which nothing uses, because the next opcode fails.

`REGEXP` keeps the library's search while the product of states and text length is under 2^25, and otherwise
simulates the automaton itself.

With `--statement-timeout 2s`, 48 statements aimed at these and other places, on values of up to 20 MB, all ended
within 2.3 s on a busy machine. One opcode can still be linear in all its operands. One parameter used as 999
arguments escapes the memory limit, so the arguments of one call are limited to 256 MiB in all.

## Foreign keys

Turning them off by default, as SQLite does, would silently end the cascades of applications written for sqld.
So rows keep the default, and schema changes behave as with foreign keys off until the stream sets the pragma.
Skipping only the actions was not enough: the implicit delete then fails on the first child row.

## Infinite floats

| Encoding | Result |
|---|---|
| `1e999` | Only JavaScript parses it. The Python client fails, and Go over WebSocket repeats the write |
| `null`, as sqld | A wrong value, which the JavaScript and Rust clients refuse |
| An error | One such value would make its table unreadable |
| By the client's name | A WebSocket client need not send one |
| **The text `Infinity`** | Chosen. It changes the type, but every client's language converts it back |

## Recompilation

A profile of the standard workload had 2% of the node's CPU time in `sqlite3Reprepare`, from 150 reads a second.
SQLite compiles a statement again for each execution if a parameter is its `LIMIT`, or is 0 or 1 in a comparison.
One patch turns that off, as in libSQL's SQLite 3.45. `SQLITE_DBCONFIG_ENABLE_QPSG` would too, but also stops
`LIKE ?` from using an index.
