# Python's serverless client could not read U+2028

**Found by** an independent model tester of the clients' fixes. 0.4.0 has it.

**How it showed.** A query of a text with U+0085, U+2028 or U+2029 failed. The client dropped its transaction, and a later `commit()` succeeded without the writes.

**Cause.** It splits a cursor's body with `splitlines()`, and JSON allows these characters unescaped.

**Fix.** Results escape them, in values, column names and errors. `test_text_with_unicode_line_breaks_is_read` failed before.

**Cost.** Up to two more passes over a text that is not ASCII.
