# A copy of the main bucket overwrote the original's archive

- **Found by** an independent model tester of [the generation](../bucket-generation.md). 0.5.0 has it too.
- **How it showed.** A node on a staging copy was refused without `--archive`, and accepted the original's. A recovery of the original then exited with 0, and had the copy's rows.
- **Cause.** The archive was tied to the object `timeline`, which a copy carries.
- **Fix.** The archive's `timeline` names its main bucket. A node on another one does not start, unless `--adopt-archive` or `--adopt-log-stores` moves the cluster and the original's nodes are stopped.
  Running nodes already read that object every 2 s, and stop archiving if the name changes.
- **Test.** `copy-with-same-archive` and `archive-adoption`. On real processes, with and without log stores: a staging copy, a copy with the original's name at another endpoint, a copy of a running 0.5.0, and a move. Each recovery had all rows of the right cluster.
- **Cost.** A move with an archive needs one of those options. A starting node reads all reports, and archives up to 3 s later after a crash, or 8 s after an upgrade.

## When the name says nothing

A copy at another endpoint can have the original's name, and an archive of 0.5.0 has none, so a rehearsed upgrade would bind it first.

| Option | Verdict |
|---|---|
| The generation in the archive | It stands still in an idle cluster without log stores, and cannot tell a copy beside the original from one in its place |
| A token that each start renews | The copy would take the archive from the original |
| Refuse the start while reports change | Each quick restart would serve 3 s later, and an archive that is down at the start would escape it |
| **Archive nothing while a node writes reports, but no heartbeats to this bucket** | Chosen. It delays only the archive |

A node that has lost the main bucket does that too, with log stores. So the refusal is final only if that node's log is sealed or unknown here.
A namesake of a *stopped* original is exposed by its [modification times](../bucket-generation.md#modification-times) (`namesake-with-archive`). If it has the original's, that one's owners [find its objects foreign](archive-continued-from-a-copy.md), and a recovery exits with 4.

## Two gaps in that fix

Another independent model tester found both on real processes.

- A node with `--store-is-copy` named the archive of a *stopped* 0.5.0 after its copy. The original's recovery then had the copy's rows, and its upgrade was refused. Such a node now refuses an archive without a name (`copy-with-unnamed-archive`).
  Without that option, it refuses one whose `timeline` is over 2 s older than its own, since 0.5.0 wrote the main bucket's first (`undeclared-copy-with-unnamed-archive`). Each age is by its own store's clock.
  That alone refused an original after a step or a drift of one clock, so the main `timeline` must also have been modified over 2 s after the time that it contains. A copy that keeps its modification times still passes.
  A cluster that has moved under 0.5.0 therefore needs `--adopt-archive` once.
- `--adopt-archive` was dropped if the archive did not answer within 2 s, and the cluster never archived. With either option, a start now waits 30 s for the archive, and then fails (`archive-adoption-during-outage`).
