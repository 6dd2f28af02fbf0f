# `transfers_survive_the_death_of_the_owner` failed now and then

**Found by** CI. An independent model review of the tests noted that a longer wait had not ended it.

**Cause.** The test was wrong in two ways.

| Assumption | What happened |
|---|---|
| An export downloads a layer, so a hang of the owner's requests for `layers` holds it until the kill | An owner can have the whole database in its cache. The export then finished, and the test waited for any unrelated request for `layers`. That took about 55 s in 3 of 24 runs on a loaded machine. Meanwhile the piped export approached its own timeout, and the kill interrupted no export to a file |
| A name keeps the owner that it had at a lookup | Balancing can move a shard after the lookup, and the expected node then uploads nothing. This follows from the code, and did not occur in 24 runs |

**Fix.** A relay holds the response of the export to a file until the kill, and the test requires the command's restart. For an import and
a fork, the store tells which node uploads a layer of that database's shard, and the test kills that node.

**Strictness.** The database, the three kills and all earlier assertions are the same. The first two kills now provably interrupt their transfers. An independent model reviewer found the test as strict. Before, an upload for
another shard could trigger the first two.
