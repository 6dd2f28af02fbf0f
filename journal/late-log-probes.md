# Probes under `log/` remain (open)

**Found by** an independent model tester of the fix for [a shared stall of the log](shared-stall-of-one-prefix.md), which caused it.

**How it shows.** A stall of 10 s leaves 12 objects of one byte. Nodes and commands ignore them.

**Cause.** The timeout in `check_impairment` drops the probe before it enqueues its deletion, and no sweep lists that key.

**Open.** The fencing that the probe prevents was worse, so it stays. A sweep of `log/probe-` was not tried. The scenario `late-log-probes` is expected to fail.
