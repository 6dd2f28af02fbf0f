# The shell ran pasted statements after `.quit`

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have it.

**How it showed.** A `DELETE` that followed `.quit` in one bracketed paste committed.

**Cause and fix.** The loop over an entry's lines ignored `has_quit`, and now ends on it. The loop over a script already did.

**Test.** `nothing_runs_after_a_pasted_quit_or_the_error_comment_of_a_dump` failed before.
