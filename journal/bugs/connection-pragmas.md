# A move or an expiry silently reset connection pragmas

A documented caveat, which an independent model review of the manual's promises listed as a bug.

## How it showed

A stream set `PRAGMA secure_delete = ON`, and was idle for 60 s or its database moved. Its next statement succeeded with the
pragma off. So did `cell_size_check`, `defer_foreign_keys`, `analysis_limit`, and an `auto_vacuum` that awaited `VACUUM`.

## Cause

They lived only in the stream's connection. The baton carried just ten boolean pragmas.

## Fix

The baton carries them, and a new connection gets them back. Failing instead would break pooled clients that set one when they
connect. They use 21 bits that earlier versions ignore, so batons stay valid in both directions during a rolling upgrade. An owner
of an earlier version still resets them.

`defer_foreign_keys` is carried only outside a transaction, since it ends with one. An `analysis_limit` above 16,383 does not fit.
It counts as temporary state, whose loss fails one request with `STREAM_EXPIRED`. So do the twins `temp.user_version` and
`temp.application_id`, which were lost silently too.

## Tests

Three tests in the engine's `pragmas.rs`, from `connection_pragmas_survive_a_move` on, and a property test of the encoding.

## A deferral that the server itself reset

An independent model tester of the engine found that `PRAGMA defer_foreign_keys = ON` before `BEGIN` was lost on a stream with temporary
state. The query for that state ends an implicit transaction, at which SQLite clears the pragma. It is now restored.
The test is `deferral_before_a_transaction_survives_on_a_stream_with_temporary_state`.

## A pragma that returned to an earlier value

The same tester moved a stream to an owner of 0.3.0, turned `secure_delete` off there, and moved it back: the pragma was on again. That
version does not ignore the five low bits, but copies them into its next baton. The highest bit, which it drops, now marks the pragmas
as current, at the cost of one bit of `analysis_limit`. The property test of the encoding covers it.
