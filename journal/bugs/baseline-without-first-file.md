# `--baseline` recorded a first file that had never run

**Found by** an independent model tester of the operator's tools. Wrangler's table listed files 2 and 3. The command advised `--baseline 3`, and recorded file 1, whose table did not exist.

**Cause.** The search for gaps began at the first listed file, for the sake of golang-migrate, which records only its last version.

**Fix.** It begins at the first file. Only golang-migrate's version and Flyway's baseline row stand for earlier files. The column `dirty` tells golang-migrate's table from dbmate's.

**Test.** `baseline_is_refused_if_a_complete_history_lacks_the_first_file`, which failed before.

**Cost.** A first file that replaces squashed ones must be recorded in the other tool's table, as the error says.
