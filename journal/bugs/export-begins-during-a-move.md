# An export that began during a move failed

- **Found by** seed 1186 of 5,000 of `random-operator-steps`, whose final check got `TRANSFER_LOST`.
- **How it showed.** That check repeats an export whose read is lost, so only the export's *start* can fail it. The seed no longer repeats, so the cause comes from reading, and from a directed scenario with the same error.
- **Cause.** The start pins a version and then waits for a read confirmation. A move in that time revokes the pin, which was reported as a lost transfer, although none had begun. No data was lost.
- **Fix.** The request goes to the next owner, like any other.
- **Test.** `export-during-move`. Its first version passed without the fix, since the usage record of the move confirmed the ownership before the pin was revoked.
- **Cost.** None.
