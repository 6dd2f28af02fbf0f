# `db migrate` obeyed comments, and ran unmarked down sections

**Found by** an independent model tester of the data tools. The unmarked sections were known from `independent-check.md`.

**Symptom.** With `-- -- migrate:down` in a dbmate up section, the rest of that section was skipped and the version recorded. With the
prose `--   migrate up` in a goose down section, its `DROP TABLE`s ran. So did those under any heading outside a list of words. The exit code was 0.

**Cause.** The parser stripped all punctuation before it compared words, and mixed the tools' directives. The sources of dbmate, goose and
sql-migrate accept only `--`, optional space, and their own prefix.

**Fix.** Only that form is a directive. Letter case and indentation stay free, as before, so the sequences in which this could differ from
the tool are refused: two tools in a file, two down directives in a row, and a second up directive with another spelling.

No list of headings can be complete, so a second check uses no words: after a comment, the file drops or deletes what it has added and not
used. A helper table is read before its drop, and passes. A comment between statements that starts with a down word is refused too.

**Rejected.** Refusing every `DROP` after a comment would be complete for drops, but refuses each commented rebuild of a table.

**Limits.** A down section under an unlisted heading still runs if it only updates rows, or reads the added table before it drops it. It
then has the form of a valid up migration.

**Cost.** Some valid files are now refused while a database lacks them. Renaming them to `.up.sql` keeps their version and checksum.

**Twins.** Commented-out separators were obeyed too, and are now comments. The import of dumps obeys one comment, `-- due to errors`, only to refuse.

**Tests.** `comments_that_resemble_directives_are_not_obeyed` (8 of 8 cases fail on 0.3.0), `down_section_under_an_unknown_heading_is_refused`,
and the seeded `variants_of_directives_are_comments_or_are_refused`.

**Regressions, found by a second tester.** The first version refused `-- Revert 0001` even in a `.up.sql` file, `-- Back-fill the column`, and seed data followed by the `DELETE` of other
rows. Numbers count as words again, a word that also starts ordinary sentences counts only on its own, and a `DELETE` with a condition only if that names inserted values. A qualified
`sqlite_sequence`, a rename to the name of a temporary view, and dbmate's option on a second section are accepted again. `ordinary_comments_are_not_taken_for_down_headings` failed before.
