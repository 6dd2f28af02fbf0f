# A script with CR line ends was skipped after a comment

**Found by** a run of the commands on variants of their sample files.

**Symptom.** The shell read such a script as one line. A `--` comment hid all later statements, and the exit code was 0.

**Fix.** The shell refuses a first line that has a CR inside a `--` comment. A CR in a string stays text.

**Test.** `failed_or_truncated_script_commits_no_open_transaction`.
