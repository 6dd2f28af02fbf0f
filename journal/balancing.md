# Balancing

[Placement](placement.md) has replaced this design.

## Problem

Shard counts say little about load. The first design evened out counts with each node's least busy shards,
so that count moves would never undo a load move. A returning node therefore got only idle shards. In
repeated takeovers on 3 nodes, the next victim owned 159, 197 and 170 of 300 active databases, where 100
is fair. Load moves did not repair this, since they start only above 3,000 requests a second.

## Which shards a count move takes

| Option | Result |
|---|---|
| The least busy | The imbalance above |
| Every nth shard in the order of load, if the first taker is less loaded | Built, and in the history. The sample can contain the busiest shard, and one taker's load decides for all takers. Not measured against the next |
| The taker's missing load, divided by its missing shards | Not built. The taker's count is current and its load is seconds old, so the last shards would be several times too busy |
| Adjacent shards in the order of load, with at most the cluster's mean load per shard | Chosen |

The chosen group is also limited to the taker's distance from the mean load, and to half the difference
between the two nodes. So a count move never raises a taker above the mean, never moves a very busy shard
back, and is the old rule when the taker is not less loaded.

Two simulator scenarios check it, each on 40 seeds:

- `joining-node`: a restarted node has 60-140% of its share of the active databases after 10 s.
- `busy-databases`: four busy databases on one of four nodes end on four nodes within 60 s, after 3.4 load
  moves on average (3 is the minimum), and no shard moves in the next 60 s.

## What 40 machines showed

Counts settle at 25-27 shards for a mean of 25.6. Four things were wrong; [the fleet's journal](fleet.md)
has the runs.

- **Load moves after each takeover.** A new shard's average started at its first sample, which holds all
  requests that waited for it. Four nodes moved a "busy" shard within seconds of one kill. The average now
  starts at zero.
- **Too many moves at once.** 16 concurrent moves are 5% of a node with 341 shards, and 63% of a node with
  25. A node now gives, and accepts from offers, an eighth of its shards at once, and at least 4.
  That broke `joining-node` on every seed, since a taker accepted the least busy part of each group. A
  random part failed 4 of 40 seeds, and an even sample none. The second 40-node run preceded this repair.
- **Drains overfilled the emptiest node.** A drain chose all targets at its start, while offers and other
  drains filled the same node, which reached 42 shards and throttled writes. Each target is now chosen when
  its move starts.
- **The first nodes of a cold start claimed everything.** After all 40 were killed, the new processes
  joined within 2.7 s of each other. The first few claimed most shards, and one still had 174 after 90 s
  under load. A cluster without any owner now waits up to 3 s while some member is still joining.

## Successors and drains

- **Rendezvous hashing is uneven for few shards.** Of 24 orphans, one of five survivors got 10 and another 2, and
  the takeover waited for the former. Orphans are now assigned in rounds, one for each member: 5 each in the next
  runs, and 24-27 different successors at 40 nodes. Shard counts are not used, because views of them differ.
- **Drains bypassed the receiver's limit.** Each drained shard now needs a reservation. An offer would not do: it
  is refused at the mean count, so a drain would hang if the nodes below the mean were unreachable.
- **Warming ended after 2 s,** too early for a busy database at 60 MB/s. It now has 5 s, and a large shard is warmed
  twice. A drain at 40 busy nodes then took 38 s of its 60 s, so after 20 s a drain warms for 500 ms only.

These were measured together with the [download window](congestion.md).

## A load move that was undone

On a node with one dominant shard, the next busiest was an ordinary one. A load move gave it away, and a count move
returned its like, every 10 s. This first showed on a node with a low [weight](congestion.md), and the scenario
`dominant-database` then had 12 useless moves a minute with equal weights. A load move now needs a shard with 1.5 times
the mean load.

## Open

The giver's limit on concurrent moves holds for each offer, not for the node, and a load move takes no reservation.

Load is counted in requests, so a database of slow queries or large commits weighs too little. One
database cannot be split, and neither can two busy databases that hash to the same shard.
