# A node that returned from a pause never took a shard

After the pause of a zone, one of its two nodes rejoined, passed every check, and owned nothing for minutes. `flotilla_delay_seconds` stood at 32.7 s, the length of the pause.

A node's delay is the median of its last three uploads, and a delayed node asks for no shards. In the main bucket, heartbeats renew that figure. Log buckets get none, and outlive the incarnation, so the uploads that
spanned the pause remained the latest. Without a shard, no further one came. A node that had just started reported no delay at all.

A log bucket without an upload in the last second now reports the latency of its reads of the identity. `return-after-paused-uploads` failed in 7 of 12 seeds before.
