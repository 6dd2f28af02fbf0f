# Overwrites of repetitive rows made a replay take seconds of processor time

Found by a model tester of histories. Clients overwrote rows of 4 MB with repetitive bytes. The backlog was only 152 MiB, but the survivor of a kill used 11-13 processor seconds, and served after 5.7-6.4 s.

**Cause.** The write budget counted a record's compressed size and the latest version of each page. A replay applies every version, several GB there.

**Fix.** A record is charged at least a quarter of the page bytes that it overwrites. Snapshots follow the budget, so they come sooner, and a full budget has at most four times its size to apply.
New pages are charged in full already. Records that compress to more than a quarter, like the standard load's, are charged as before.

**Test.** The scenario `compressible-overwrites`.
