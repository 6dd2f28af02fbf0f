# The shell stored a CRLF inside a string as LF

**Found by** an independent model tester of the operator's tools.

**Symptom.** `flotilla shell app` with an `INSERT` of `a`, CR, LF, `b` stored three bytes.

**Cause.** `BufRead::lines` removes the CR of every line.

**Fix.** An argument is sent unchanged. Piped input follows the rule of dumps and migration files: CRLF is read as LF only if the first line ends in it.

**Twins.** Those two readers already had that rule.

**Test.** `string_keeps_its_crlf_unless_the_script_has_such_line_ends` failed before.

**A regression, found by a second tester.** Each kept CR started a scan of the whole statement for comments. Only a CR inside a line does now: `long_statement_with_mixed_line_ends_is_read_in_linear_time`.
That test showed a twin: the splitter scanned an unfinished string again for each line. It now waits for a quote.
