# Usage totals fell, were lost, or counted twice

**Found by** independent model testers, in a trial as a platform team, in an audit of the documents, and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An undelete set `commit_count` and `written_bytes` to 0, so a bill was negative | Its records carried only `Usage`, in a second record that a crash could separate from the first | The `Undelete` record has all totals in a tagged field | `undelete_continues_the_commit_count_and_the_written_bytes` |
| A drain of over 15 s lost 333 of 7,699 inserts | It left shards to a takeover, which reads only the last periodic report | The node stops those shards before its seal, which logs their totals as a move does | `usage-of-incomplete-drain` |
| One GET of a report that took 1.5 s dropped a node's totals for good | The claim served without the report, and never asked again | The shard counts its increments until the report arrives, and then logs their sum. The maximum of the two totals would lose those increments | `hanging-usage-report` |
| That report was lost if the shard moved before it arrived | Only the first successor knew of it | The grant, or the released manifest, names the report, with the increments and the deletions since | `drain-before-usage-report` |
| A forwarded read counted twice after a broken connection | A read has no receipt | The owner keeps the ids that it has counted until their sender has finished them | `usage-of-repeated-read` |
| A query whose client left counted no rows | An interrupted run returned without its work | It is recorded unless the request runs again | `abandoned_query_counts_its_rows` |

We did not keep those ids in the table of attempts. That is swept once a second under one lock, and would hold 100,000 entries on a busy node.

**Not covered.** A late report is lost if the successor also fails, or leaves its shard to a takeover, before it arrives, or if it stays unreadable until its deletion, a snapshot period after its log's.
Every manifest could name it, but the increments would then have to be stored atomically with each total. A read counts twice if its owner stores it in a report, fails before the reply arrives, and the successor repeats it.

**Cost.** One lock for each forwarded request.
