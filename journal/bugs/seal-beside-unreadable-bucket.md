# A takeover waited for a log store that took writes and served no read

- **Found by** the [fault matrix](../fault-matrix.md). It had been a lead.
- **How it showed.** With all GETs of one log store hanging or 4 s late, the seal of a killed node's log lasted until the fault's end, although the two other stores were healthy.
- **Cause.** That store's seals counted as votes, and a sealer must then read each voter's identity. After 3 s it resolved the slots again, and the same store voted again.
- **Fix.** A voter has 200 ms after a quorum has shown its identity, or as long as that took. In further resolutions it votes only after a read of its identity. The check after the votes is unchanged.
- **Test.** `seal_does_not_wait_for_a_log_bucket_that_serves_no_read`.
- **Cost.** One more GET in a seal, and a second resolution if a voter is late.

The script of [the earlier report](takeover-waits-for-log-stores.md), with one store 700 ms late or its reads of batches hanging, passed 10 of 10 runs on real processes before this change, with at most 1.4 s.
