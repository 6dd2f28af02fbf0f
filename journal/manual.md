# A manual that a newcomer can act on

## Problem

The manual had 37,600 words, mostly in compressed caveats. The page of limits explained
eviction counts, and the page on SQL spent over a quarter of its words on foreign keys and `ALTER COLUMN`. A model that had not written the product could not tell which sentences asked for an action.
There was no guide to the first task of a hosting platform, which is to provision a tenant.

## Options

| Option | Result |
|---|---|
| Compress further | Not tried: the sentences were already too dense |
| Delete the rare cases | Rejected: they are still true, and authors of clients need some |
| Rewrite each page by task, and put internals and rare cases in a README beside their code | Chosen. About 23,000 words |

So the repository has about as many words as before, but a user reads fewer. A sentence stays in `docs/` if a user or an operator would act differently for knowing it, and no error message tells them.

## Checks

Each guide was followed on real processes, on test stores:

| Guide | Run |
|---|---|
| Tenants, backups, migrations | Their examples run in CI. A database of 326 MiB was rehearsed on a fork, migrated and restored |
| Zones | Three nodes and log stores: a zone was killed, its bucket replaced by a rolling restart, and then two buckets were abandoned. All three rows stayed |
| The archive | `verify`, `list` and `restore`. The recovered cluster accepted the old token |
| Moving from D1 | A dump in Wrangler's form with `d1_migrations`, and then `--baseline`. Neither D1 nor Turso was reachable |

That found no defect but two small ones: `db list` had no `--prefix`, and `repair` printed log stores in Rust's debug notation.

The examples that CI ran for the manual of 0.4.2 pass, and no option of that release is gone. Ten of its client suites ran against this binary: 98 tests passed, and 35 failed.
Each failure is an expected failure whose behaviour has changed, a feature that now exists (replicas, results above 32 MiB), or a refusal with a step in the changelog.

An import and a migration each got 23 variants of one file, such as other line endings, encodings and scripts. None was misread, and those that were no longer valid SQL were refused.
