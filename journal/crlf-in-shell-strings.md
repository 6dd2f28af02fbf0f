# The shell stored a CRLF inside a string as LF

**Found by** an independent model tester of the operator's tools.

**Symptom.** `flotilla shell app` with an `INSERT` of `a`, CR, LF, `b` stored three bytes.

**Cause.** `BufRead::lines` removes the CR of every line.

**Fix.** An argument is sent unchanged. Piped input follows the rule of dumps and migration files: CRLF is read as LF only if the first line ends in it.

**Twins.** Those two readers already had that rule.

**Test.** `string_keeps_its_crlf_unless_the_script_has_such_line_ends` failed before.
