# A migration with mixed line endings stored CRLF

**Found by** an independent model tester of the commands. 0.3.0 has it.

**How it showed.** After a first line with LF, a string kept its CRLF. Once Git had normalized the file, later databases got LF under the same checksum.

**Cause.** The decoder lets the first line decide, as a dump needs. The checksum treats every CRLF as LF.

**Fix.** The statements are read from the text that the checksum covers.

**Test.** `crlf_in_a_string_becomes_lf_after_a_first_line_with_lf` failed before.
