# A restore silently lacked the commits made during a large snapshot

Found by an independent model tester of the operator's tools, and by a model's design review. With default settings and no fault, a database of 44 MB got an update of all rows and ten inserts a second.
Forks at 4 of 25 sampled seconds lacked acknowledged inserts, and `db restore` exited with 0 and left 429 of 465 rows.

**Cause.** A step's records end at the snapshot's cut, but its end time was read after the layers were written, which waits for paced uploads from the fourth pack on. A replay took the first step that ended after the
timestamp, and entered the next only within 2 s of that end. A clock that was ahead for one snapshot had the same effect for as long as its error, since end times never decrease.

**Fix.** An end time now only gives the first candidate. A search over the later steps' bases finds the last one in which the database has no later change, and only the database's own first later record ends the replay.
The stored steps did not change, so those of 0.5.0 give exact states too. A commit whose blob took over 2 s is now also in the state at its own time. [The decision](../history.md#times) has the options.

**Twin.** After a clock is corrected, a database can have a commit with a later time before one with an earlier time. The replay stopped at the first, and omitted the second. Owners now record such reversals in the
manifest, and a timestamp that one crosses is refused with both times. Reversals in a history of 0.5.0 were never recorded, and are not detected.

**Tests.** The scenarios `restores-during-large-snapshots` and `restores-after-wrong-clock`, with the mutations `end-replay-at-step-time` and `ignore-time-reversals`. All scenarios' check lost its allowance of 2 s.

**Cost.** A restore of a busy database reads one more step. For an idle one, the search reads a logarithmic number of steps and catalog blocks. A commit makes one more comparison.
