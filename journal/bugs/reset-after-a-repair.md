# A second reset lowered a shard's checkpoint

An independent model tester noted it in the code, and the simulator reproduced it in 16 of 16 seeds. A second tester showed on real nodes that `verify` then reported a healthy bucket as damaged.

**Cause.** A reset derives its checkpoint from the clock. A repair of an unknown end of a log adds 2^40, which the clock needs 4.6 hours to pass. After another reset in that time, a log had records
after the checkpoint. No commit was lost, but such records keep their log from being collected, and count as [proof of an outdated manifest](outdated-manifest.md).

**Fix.** After it has sealed all logs, a reset raises its checkpoint to the shard's last record in any of them.

**Twin.** After a reset with a fast clock, the next one lowered the epoch. That is now above the epoch of every pack.

**Test and cost.** The scenario `reset-after-repair`. A reset reads the indexes of all logs, and lists the shard's packs.
