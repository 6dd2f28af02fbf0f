# An integrity check reported an intact FTS5 table as corrupt

Seen once by an independent model tester of connection reuse. It repeats every time.

## How it showed

One stream queried an FTS5 table in a transaction, and another inserted a row. `SELECT * FROM pragma_integrity_check`
on a new stream then returned `fts5: checksum mismatch`.

## Cause

FTS5 caches its index structure in the connection, and validates it when it opens a cursor or begins a write. Its
`xIntegrity` method does neither. The engine worked around that by parsing the schema again, but only for the `PRAGMA`
statement, and only outside a write transaction.

## Fix

A patch makes `xIntegrity` validate the structure, and the workaround is removed. The other methods that read the structure
follow a cursor or `xBegin`. FTS3 and R-Tree cache no structure between statements.

## Tests

`integrity_check_uses_no_outdated_full_text_structure`, and `concurrent_streams_match_plain_sqlite`. Both fail without the fix.
