# Damaged objects

## Problem

One corrupt batch in a failed node's log made every seal fail, so all its shards answered 503 for good.

## Options

| Option | Why not |
|---|---|
| Treat the batch as a gap | It silently drops the acknowledged commits in it and after it |
| Skip it if other batches leave no gap | It may have held the last records. A later batch proves nothing either, since it may hold only overdue repeats |
| A summary in each batch, which was chosen | It costs an envelope of 18 bytes and about 10 bytes for each record |
| Quarantine single databases | A lost record may be a revocation, after which the database's commits still replay. No database of the shard is provably complete, so the unit is the shard |

The summary has a checksum of its own, and names the shard and sequence number of each new entry of its batch and of the
previous one. A sealer writes a placeholder for an entry without an intact copy, and only that shard's replay fails. The
placeholder names the slot, so restoring the object is enough. The summary's durable LSN also exposes a batch that was
deleted in mid-log, which used to look like an unacknowledged gap. And it lets the sealer skip every second slot when the
neighbours have its entries.

## Repair

The first idea was to cut the shard's history at the lost record. That loses the readable commits of all its other
databases, and reuses sequence numbers that a live log may still hold. Instead the manifest lists the lost ranges, and replay
skips them and the records that no longer follow. The command needs no node and writes no snapshot.

A claim whose replay fails releases the shard again. Otherwise the command could not tell such an owner from one that serves
the shard from memory, whose acknowledged commits it would discard.

## Repair writes only manifests

The first release of the command also edited node records, in two ways. It appended the records after a damaged last batch
as a segment, and it removed unreadable segments so that the log could be collected. An independent check found that both
erase the evidence of damage for shards that the command had skipped:

- A live owner had inherited the log. Without the segment, collection saw no shard in it, and deleted the intact batches.
- A log was sealed between the two passes. Its shards were claimed without the segment's records, and served 10 of 20 rows.

| Option | Why not |
|---|---|
| Prune only the logs that were sealed at the start, and that no live owner inherits | Two exceptions, and a grant can still pass between the check and the write |
| Copy the readable records to a new sealed log | It needs a heartbeat to be collected, and may be collected before the manifest names it |
| **Never change a log** | Chosen. One compare-and-swap holds the decision and its precondition |

Collection now asks whether a manifest names the log, and asks every shard if damage hides which have records. Intact
copies go into the manifest as parts of batches, as in a grant. Before that, deleting a sealer's segment gave up 46 records
although all were in batches. The report moved before the first write, since a killed command had printed nothing.

## Which batch has a lost record

A placeholder named the first damaged slot that might hold the record. With two adjacent damaged batches that was the wrong
one, and restoring both did not help. Summaries cannot give the right slot, because any batch may repeat an overdue record. The
slot is now a lower bound, and the reader scans from it until a summary shows the record to be durable.

`verify` and `export` ignored a deleted batch of a log that was not sealed, because a listing may miss a slot. A second
listing after the reads has every batch that those show to be durable, so one rule now serves them and the sealer.

## Receipt files

Without its index, a receipt file may hold any key, so every new key of its shard failed. Fingerprints in the manifest would
take 8 MB for a database with 5,000 keyed commits a second. Database ids there would still fail the new keys of those
databases. A copy of the index in a second pack costs one concurrent PUT for each file and 4 bytes for each receipt, and no
new field: its id is the complement of the file's, and the manifest's pack sizes show whether it exists.

## Simulation

The history checker allows no loss, so `repaired-objects` and `restored-objects` count rows themselves. Their first failures,
8 of 300 seeds, were the simulator's own: a range past the end of a slot was an error there, which is retried forever, while the S3
backend returns no bytes. A seal in place of a deleted batch is such a short slot.

One seed of 20,000 then found a silent loss that needs two faults. A batch was deleted, and a bit was flipped in the summary of
the last batch, which alone showed it to be durable. The sealer took the gap for an unfinished upload. A batch with a damaged summary
now counts as if all entries before its own had been durable.
