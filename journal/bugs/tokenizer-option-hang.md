# A long tokenizer option ignored the timeout

Found by an independent model tester of the SQL engine.

## How it showed

`CREATE VIRTUAL TABLE` with a million `separators` kept a core past the statement timeout, `cancel` and the deletion of its database.

## Cause

The `unicode61` tokenizers of FTS5 and of FTS3 and FTS4 sort those characters by insertion. The loops take quadratic time, and
neither run an opcode nor allocate, so nothing checked their progress.

## Fix

Both loops report their work through a hook, since they have no access to the connection. The `ascii`, `porter`, `trigram` and
`simple` tokenizers read their options in linear time.

## Test

`long_tokenizer_option_stops_at_the_timeout`. Without the fix, its statement makes no progress check in 60 s.
