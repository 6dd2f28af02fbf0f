# The first migration of a database that another tool has migrated

## Problem

`db migrate` read only its own table. On a database imported from D1, it ran every file again and exited with 0: `DROP TABLE IF EXISTS` left 0 of 2 rows,
and a conversion to cents turned 500 into 50000.

## Options

| Option | Result |
|---|---|
| Refuse every database that has tables but no records | Breaks the documented first run on a database that an application has created |
| Adopt the other tool's history without asking | Not built. Drizzle records hashes, golang-migrate only its last version, and an unknown tool anything. A wrong reading skips a file silently |
| Trust `--baseline` alone | Tenants of one fleet are at different versions. One that is behind would skip files, and one that is ahead would repeat them |
| **Refuse until `--baseline`, and check it against the histories that we can read** | Chosen. A wrong reading can only cause a refusal |

A history is a table with `migration` in its name, one of some other names, or a `user_version`. A false match costs one `--baseline none`.
A database whose files were applied by hand has no sign of that. `CREATE TABLE IF NOT EXISTS` of an existing table is no evidence, since it is also the usual way to adopt a schema.

## Files that share a version

Wrangler identifies a file by its name, and merged branches often share a number. The key of `flotilla_migrations` was the version. It now gains the name, but only in
a database that needs it. A record belongs to the file with its version and checksum, so a rename still runs nothing.

That key was also what failed a repeated or concurrent attempt. Now the transaction asserts that the records are exactly as they were read, which covers a restore too.
Equal histories are stored once, so the command's memory for each database is one pointer.

## Finds of an independent model tester

The claim that a wrong reading can only refuse was false, since the refusal names a baseline, and users follow it.

| Case | Result | Fix |
|---|---|---|
| The history has `0002_old.sql`, and the file is now `0002_new.sql` | The right baseline was refused, and the named one repeated the file | Such a history counts as unreadable |
| golang-migrate's last version is `dirty` | It was recorded without running | The same |
| Files were applied by hand, and the first starts with `DROP TABLE IF EXISTS`, as D1's examples do | The table was emptied | Refused if that table has rows |
