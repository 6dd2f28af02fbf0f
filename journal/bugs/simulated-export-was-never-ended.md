# `history-expiry` failed about one seed in forty

**Found by** CI. Packs of a deleted database remained after five minutes.

**Cause.** The scenario's client sends each request of an export to a random node. If the one for `EndTransfer` had just stopped, the owner kept the export's version until its idle timeout of five minutes.
A real transfer has one entry node, whose death ends it.

**Fix.** The client repeats that request. Its limits, load and seeds are unchanged, and 200 of 200 seeds pass, against 78 of 80.
