# Migration files of other tools

## Problem

`db migrate` of 0.2.0 treated a file as plain SQL inside one transaction. Users bring files of dbmate, goose, Prisma and
others, whose meaning is partly in comments, names and pragmas. The command ran down sections, cascaded although the file
turned foreign keys off, and skipped subdirectories, each with exit code 0. Of the 51 cases in
`tests/commands/migration_formats.rs`, 46 gave other rows, another exit code or another message on 0.2.0.

## Decision: obey or refuse

Every file of the directory, every comment that names a tool and every pragma assignment is classified, and an unknown
one is an error. An error in a file's content counts only while a database lacks that file, so old files do not block new ones.

`PRAGMA foreign_keys` does nothing inside a transaction. Only the last option was built:

| Option | Drawback |
|---|---|
| Refuse the pragma | Prisma and Drizzle write it in each rebuild of a table |
| Set it before `BEGIN` | It would also apply to the statements and files that expect a cascade |
| One transaction for each setting | A database could have half of a file |
| `= SUSPEND` and `= RESUME`, which call `SQLITE_DBCONFIG_ENABLE_FKEY` | One more patch of SQLite. An older node ignores them, so the command asserts the value |

`= ON` restores the default instead of SQLite's `ON`, so a rebuild after it keeps its child rows, as on 0.2.0.

A check must fail inside the batch, since a second request would hold the write lock over a round trip. SQL has no `RAISE`
outside triggers, so the problem's text goes to `json_extract` as an invalid path.

The recorded checksum is that of the text with LF and one final newline, which for most files equals that of 0.2.0. The
checksums that 0.2.0 computed for the other forms are derived from the same text and accepted.

## Open

`defer_foreign_keys` lasts to the end of the transaction, not of the file: turning it off would discard the violations so far.

## Speed

One file for 20,000 databases took 13.5 s on a three-node `flotilla dev` with 16 busy cores, although a node was killed after 8 s.
