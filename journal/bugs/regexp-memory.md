# A REGEXP allocated gigabytes outside all limits

Found by an independent model tester of the SQL engine.

## How it showed

One query of a read-only token, with 2,400 empty groups and a Unicode word boundary, raised a node from 110 to 4,720 MiB.

## Cause

The library's `Regex` chooses among several engines, each with its own cache. That of its PikeVM takes 32 bytes for each pair of a
state and a capture group. The database was charged for three automata, whatever the engines allocated.

## Fix

`Regex` is no longer used. A pattern is one automaton without captures, and a lazy DFA on it whose cache has the automaton's size
limit. The existing interruptible simulation runs when the DFA cannot. Searches no longer skip ahead to a literal; that cost was
not measured.

The twin is the translation of the syntax tree, which precedes the size limit and cannot be interrupted:

| Input | Before | Now |
|---|---|---|
| 2,400 times `\w`, repeated zero times | Its lists of ranges were not charged | Charged to the database in advance |
| `(?i)` with hundreds of classes such as `[\S]` | Each folds 1.1 million code points, without a progress check | Refused above 2^26 code points, which is 60 such classes |

## Tests

`capture_groups_take_no_memory` counts a search's allocations, and `regexp.rs` in the engine's tests covers the translation. A property
test compares both searches with the library's `Regex`.

## Two regressions of that fix

Found by an independent model tester of the engine.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `[\w.+-]{1,64}@example\.com\b` over 40 MB went from 0.09 s to the timeout | Without `Regex` there was no search for literals, and a word boundary beside a character outside ASCII fell back to the simulation | `Regex` is back, without capture groups and its one-pass DFA. The charge covers its automata, three caches and the PikeVM | `short_text_outside_ascii_is_not_simulated` |
| A pattern with 61 classes after `(?i:spam)` was refused, also in a stored `CHECK` | The estimate never ended the scope of the flag | It does, and the limit is 2^28 code points and in the manual | `classes_outside_the_scope_of_the_flag_are_not_folded` |

The limit stays because the library cannot be interrupted while it folds, which takes about 0.4 s for 60 such classes.
