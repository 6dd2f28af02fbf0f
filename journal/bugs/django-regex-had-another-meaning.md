# Django's `regex` lookup returned other rows than on SQLite

- **Found by** an independent model tester of public bug reports.
- **How it showed.** `paid$` missed a text that ends in a line feed, and `\<` was a word boundary.
- **Cause.** The pattern went to Rust's `regex`. Nested classes, `&&`, `{ 1}`, `a++`, `\w`, `\s`, `\b` and the Turkish i differ too.
- **Fix.** The backend puts `(?#python)` before the pattern, and the server translates such a pattern. A translation in the client would miss patterns from a column. `$` and `\b` have no exact translation without lookaround, so for a text on which they could differ, our own simulation of the automaton evaluates them. The prefix is a comment for Python, so an exported `CHECK` still works, and an earlier server refuses it.
- **Test.** `test_regex_lookups_have_the_meaning_of_python` compares 500 random patterns with `re`.
- **Cost.** Those texts take the slower simulation. Syntax that only Rust has, such as `\p{L}`, is now an error in a lookup, as on SQLite.
