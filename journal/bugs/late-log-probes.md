# Probes under `log/` remained

**Found by** an independent model tester of the fix for [a shared stall of the log](shared-stall-of-one-prefix.md), which caused it in 0.4.1.

**How it showed.** A stall of 10 s left 12 objects of one byte. Nodes and commands ignore them.

**Cause.** The timeout in `check_impairment` drops the probe before it enqueues its deletion, and no sweep listed that key.

**Fix.** A node deletes all keys under `log/probe-` a minute after its start, and within one to two minutes of each probe of its own. The first sweep removes what 0.4.1 or a killed node has left.
A deletion when the probe is dropped would miss a PUT that is stored later. A periodic sweep was not built, because a directory bucket cannot start a listing at a key, and lists all logs.

**Twins.** Probes of blobs and checkpoints have keys that a sweep or the collection of a sealed log deletes. A late PUT of the check at a node's start can still leave an object under `probes/`.

**Tests and cost.** The scenarios `late-log-probes` and `orphaned-log-probes`. Each sweep is one listing.
