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
