# Tenant isolation

## Problem

Strangers run arbitrary SQL in one process. None may reach the file system or another database, or take
the memory or the threads that the others need. [docs/limits.md](../docs/limits.md) has the resulting limits.

## Confinement

The lexer only schedules and rewrites. Safety rests on the authorizer, which has an allowlist for pragma
assignments, and on a VFS without a file system. The VFS alone is not enough: `ATTACH 'file:x?vfs=unix'`
selects another one. Denying every `ATTACH` breaks `VACUUM`, which attaches `''` internally, so that one name
is allowed while a statement runs.

## What else databases share

[schema-sharing.md](schema-sharing.md) covers connections.

| Shared | Finding |
|---|---|
| SQL functions and modules | `fts3_tokenizer` showed and accepted addresses: its option exempts bound arguments. Denying it in the authorizer would miss stored schemas and imports, so it is removed from the build, like `load_extension`. A test lists every remaining name |
| SQLite's table of built-in functions | `PRAGMA case_sensitive_like` ignores a failure to define its own `like`, and then sets its flags on the built-in one. Index searches of all databases missed rows from then on. Reading our code had not shown this; the differential test did. Patched, and part of the debug assertion |
| Heap limits and directories | The pragmas are refused or ignored, in imports too |
| Compiled statements | One database could leave 35 MB of them, for which the next was charged. Now at most 4 MiB |
| Compiled regular expressions | They belong to one execution of one statement |
| Temporary files | In memory, zeroed, and owned by one connection |
| The thread-local scope | Restored after each call, and cleared while a job blocks |
| Random numbers | From the runtime, not from SQLite's generator |

One channel remains: a tenant that has another's exact schema can tell by timing whether a guessed SQL text is in the statement
cache. Bound values are not part of that text.

## Memory

| Option | Result |
|---|---|
| `sqlite3_hard_heap_limit64` | Process-wide, and needs the statistics mutex: 25,000 instead of 144,000 commits/s on 6 threads in the prototype |
| **An allocator that charges the running connection** | 144,000 against 149,000 without, in the prototype. Chosen, with 16 KiB chunks from the database's account |
| One node-wide pool with a limit per database | Not built: a few databases at their limit leave nothing for a 4 KiB insert |
| **A base pool for each database's first 2 MiB, and a burst pool** | Chosen. A database that has passed a limit may use only the first half of the burst pool, which keeps room for others' imports |

Databases that hold much memory without passing a limit can still fill the burst pool. Only preemption would
prevent that. With 256 MiB, measured: inserting 240 MB works and 270 MB fails; rewriting 115 MB works and
140 MB fails; `VACUUM` works at 75 MB and fails at 90 MB. Spilling to the cache disk would lift those limits.

`sqlite3_config` must precede SQLite's first use by any crate, so it runs before `main`. `rusqlite` panics if
reading a function's argument fails to allocate, and a panic ends the node. So `zeroblob(N) REGEXP 'a'` at
the memory limit would have been fatal, and the functions use the C interface.

## Time

The progress handler cannot stop a function call. `instr` on 1 MB and 0.5 MB of `a` took 11 s, which
extrapolates to three hours at 32 MiB. Lowering the value limit would break 10 MB blobs, and rewriting eight
functions risks different results. The replacements check the product of the argument lengths, and evaluate
the built-in function on a second connection, at the cost of a statement per call. `LIKE` is left alone,
because replacing it turns off its use of indexes. [sqlite-build.md](sqlite-build.md) has the design that replaced
this one.

## Overload

A database runs one write at a time, so databases take turns without a scheduler. The question is when to
refuse, given that a takeover's burst and 200 clients that queue for interactive transactions must succeed.

**First attempt: CoDel on the wait for a thread**, and on each database's queue with an allowance of 5 s for
bursts. It refused nothing. On a saturated core the median wait for a blocking thread stayed at 1 to 2 ms,
because only one write per database is dispatched, while the queues of busy databases reached 5 s. A
database's reads, which do not wait, reset its detector.

**Second attempt: growth.** A burst's queue shrinks and that of a fixed number of clients is constant. A
queue that grows in three consecutive intervals of 750 ms is refused whole, and then kept to 100 ms. A
node-wide detector remains for overload that is spread over many databases.

`flotilla-load overload --local 1 --node-cpus 27 --databases 500 --commit-rate 800 --capacity 2000 --duration
30s` offers 4,000 commits/s to one core. One run each, at a load average of 95 to 115 on 32 cores:

| | First attempt | Growth |
|---|---|---|
| Commits/s during the overload | 2,870 | 2,761 |
| Refused | 0 | 17,633, p50 101 ms, p99 2.7 s |
| Accepted, p50 and p99 | 3.6 s, 8.1 s | 149 ms, 2.8 s |
| Accepted share: busiest 1% of databases, others | 1, 1 | 0.32, 0.86 |
| Recovery | 6.5 s | 0.2 s |
| Peak memory | 1.8 GB | 1.0 GB |

**Where it fails.** At 7,000 to 12,000 requests/s offered to one or two shared cores, receiving the requests
took most of the processor: 60% of the core in one profile. The generator reached 10,000 connections,
refusals took a median of 1.3 to 6.7 s, and 1,300 to 2,100 commits/s remained. The first attempt kept 2,600
to 3,500 on one core, probably because its blocked connections stopped the generator from sending. If
receiving costs a fraction `f` of a commit, twice the capacity leaves at most `(1 - 2f) / (1 - f)` of the
throughput, so 90% needs `f` under 0.09. None of this was measured on an idle machine.
[interference.md](interference.md) continues with a new node-wide detector and smaller memory pools.

## All hostile loads at once

`bench/hostile_tenants.py` ran for ten minutes on three nodes, with a stall of 8 s and a kill, before and after the fix of [forwarded pulls](bugs/pulls-exceed-memory.md). Each row is one run of a release build.
No node was in a memory cgroup, so the kernel's memory for sockets and files was not counted. The machine had a load average of 70-150 on 32 cores, so the p99 says nothing about the target of 50 ms.

| Build | `--memory` | Peak resident size of node 0; node 1 | Failed commits of light tenants | Their p99 outside the faults |
|---|---|---|---|---|
| Before | 2GB | 1.08; **11.9 GB** | **11,691** of 101,681 | 110 ms |
| Before | 4GB | 1.37; **4.01 GB** | **84** of 113,590 | 81 ms |
| After | 2GB | 1.18; 0.36 GB | 0 of 108,408 | 116 ms |
| After | 4GB | 1.56; 0.68 GB | 0 of 106,368 | 107 ms |
| After, `--forwarded`, 8 minutes | 2GB | 1.48; 0.73 GB | 0 of 84,907 | 119 ms |
