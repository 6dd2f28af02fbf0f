# CPU per commit: a regression, and the compiler's share

## Problem

At the standard load a commit cost 551 µs at `5126ea6`, against 456 µs at `0542d15` and a target of 330 µs.

All figures are from 12 cores of a 32-core EPYC guest without hardware counters. Its other cores compiled and ran tests, and one
binary's figure varied by a quarter between runs. A *pair* is two clusters that run at the same time on 6 cores each, and
then swap cores. It resolves a few percent of CPU time, but its latencies mean nothing.

## The regression

The first suspect was `continues_transaction`, which scanned every body. That was wrong: its search had 0.1% of the profile.

| Samples of `perf record -e cpu-clock`, in thousands; 3 nodes of 3 cores | `0542d15` | `5a7b752` |
|---|---|---|
| Foreground threads | 91.0 | 90.8 |
| Log thread | 25.2 | 23.1 |
| Background threads | 12.9 | **50.0** |

| Cause | Share of the node's CPU | Remedy, not built here |
|---|---|---|
| Standbys: writes to the cache file (6.2%), and 950 more GETs a second | About 13% | Warm only databases that one round trip cannot load |
| Paced chunks: a timer, a wake-up and a write each millisecond, and a second thread's wake-up for the progress signal | About 8% | Larger chunks; a progress counter that wakes nobody |

## Options

| Change | Gain | Kept |
|---|---|---|
| The engine reports a continuation from its own parse | 0.1% of the profile. Bodies with a baton or an escape were also parsed twice | Yes |
| Expiry visits only databases with streams, and all others every 10 s; a hash map of databases | At most the 1.4-2.2% that they had in the profile. **Below the noise** of the runs in turn | Yes |
| Fat LTO, one codegen unit, `panic = "abort"` | Pairs: 10 and 11%; at 10,000 commits/s, 5 and 6% | As the profile `production` |
| The same with unwinding | Pairs: 5 and 6% more CPU than with `abort` | No |
| Thin LTO, one codegen unit, unwinding | Pairs: 7 and 13% more than `production` | No |
| `opt-level = "s"`, since the code is cold | Pairs: 9% more than level 3 | No |
| Profile-guided optimization, on thin LTO | Pairs: 6 and 14%; at 10,000 commits/s, 13% | `scripts/build-with-profile` |

- `release` did not get these settings at first. The simulator catches panics, the test tools stop their nodes on drop, and a clean build takes 5 minutes instead of 2.5.
- No profile is checked in, because its symbol names change with the compiler and with each dependency.
- Not built: a longer supervisor period (it has 2-4%, but bounds the wait behind a stuck thread), and hyper without reqwest
  (about 1.5%, and it would lose proxies and redirects).

Three nodes of 3 cores, 10,000 databases each, 20 s, in turn; µs per commit:

| `0542d15` | `5a7b752` | `1c6b75e` | With `production` | Also profile-guided |
|---|---|---|---|---|
| 424, 337, 391 | 498, 465, 525 | 433, 533, 508 | 417, 434, 447 | 330, 354, 425 |

## Direct calls, and aborting in `release`

Rustc omits the procedure linkage table only under full RELRO, and the linker cannot relax the indirect calls that it emits instead. So `.cargo/config.toml` asks rustc for partial RELRO, and the linker for the rest.
That left 36,000 of 146,000 calls through the global offset table, and `readelf` still shows `BIND_NOW` and `GNU_RELRO`. `RUSTFLAGS` replaces the setting, and `cargo install --git` ignores it.
`release` now also aborts on a panic, as a node always did. The test tools' processes die with their parent, and the simulator has the profile `simulation`.

Pairs on separate cores did not resolve this. Three clusters of two nodes at the same time on the *same* 12 cores did. µs per standard commit, in four runs of 15 s:

| `65daeae3` | A later commit with `panic = "abort"` | Also with direct calls |
|---|---|---|
| 477, 426, 494, 466 | 472, 418, 482, 455 | 457, 410, 472, 451 |

That is 2% for each. Not built: `target-cpu=x86-64-v3`, which would crash on older processors, and a checked-in profile, which would apply to one compiler version and one commit.

## What remains

[The capacity figures](earlier-figures.md#capacity-per-core) have these misses.

- **15,000 commits/s on 4 cores** use 73% of them. The cost grows with the data, from 149-182 µs in runs of 20 s to 194 µs over 120 s.
  The profile is flat: socket writes 10%, the log thread 9%, the map of changed pages 6.5%, compression 5.4%, JSON 3.5%.
- **With Zipf exponent 1.2** the excess is the wait before execution, presumably for the busiest database's lock. `PageStore::find_page`
  then has 5.6% after 100 s, where it had 2.1% in a short run. It searches each layer's index under that lock, again for the diff's base.
- **One database at 5,000 commits/s** with keys had a p99 of 14.6 ms at `0542d15`, 103 ms at `5a7b752` and 239 ms at `1c6b75e`, with idle
  cores and other databases unaffected. A burst of 7.5 s instead of 15 s had 14.6 ms. The guess is a wait for its paced snapshot; it is not verified.
