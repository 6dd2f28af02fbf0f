# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice.
Figures are those of their time. [`bugs/`](bugs/) has one file for each bug that needed more than its commit message.

## The log and fencing

- [Where a commit's time goes at full size](where-the-time-goes.md)
- [Group commit](group-commit.md)
- [The S3 client](store-client.md)
- [Fencing and ownership](fencing.md)
- [A log on two of three zonal buckets](zones.md)
- [Exactly-once requests](exactly-once.md)
- [Receipt files](receipt-files.md)
- [The retry policy](retry-policy.md)
- [Throttling: spacing in proportion to the refused share](throttling.md)
- [Damaged objects](damaged-objects.md)
- [A watermark exposes an outdated manifest](manifest-watermark.md)
- [A generation exposes a copy of the bucket](bucket-generation.md)

## Pages and checkpoints

- [Page capture](page-capture.md)
- [Page cache](page-cache.md)
- [A full cache evicts by database](full-cache.md)
- [What a cache miss costs](page-waits.md)
- [The storage layer's share of a commit](storage-cpu.md)
- [One table for the versions of changed pages](version-map.md)
- [Checkpoints](checkpoints.md)
- [Compaction apart from snapshots](compaction.md)
- [A catalog for idle databases](catalog.md)
- [Transactions larger than memory](large-transactions.md)
- [A history of every commit](history.md)
- [The archive](archive.md)
- [When an archive is complete](archive-completeness.md)
- [The retention and the archive belong to the cluster](backup-policy.md)
- [The write budget and the memory bound](write-budget.md)
- [One plan for a node's memory](memory-plan.md)
- [Pacing by demand](pacing.md)
- [Congestion on the link to the store](congestion.md)
- [The link scheduler](link-scheduler.md)

## Ownership and failures

- [Failure detection](failure-detection.md)
- [One failure rule](one-failure-rule.md)
- [Each partial fault, with and without a kill](fault-matrix.md)
- [The quarantine of what aborts a node](quarantine.md)
- [Faults of the environment](shared-faults.md)
- [Takeover](takeover.md)
- [Where a takeover's time goes](takeover-time.md)
- [Hand-over without a checkpoint](hand-over.md)
- [Cold databases after a takeover](standbys.md)
- [Placement](placement.md)
- [Slow nodes](slow-nodes.md)
- [Balancing](balancing.md)
- [Placement by measured capacity](measured-capacity.md)
- [Routing to the owner](owner-routing.md)

## Requests and speed

- [The request path: one pool for sockets and SQL](request-path.md)
- [Structural changes of the request path, and what limits it](request-path-structure.md)
- [Cursors that stream](streaming-cursors.md)
- [Cursors and exports across moves](cursors-across-moves.md)
- [What remains open about streams](streams-left-open.md)
- [The commit path: roofline, profile and threads](commit-path.md)
- [Threads, timers and connections on the commit path](threading.md)
- [CPU per commit: a regression, and the compiler's share](cpu-per-commit.md)
- [Admission: one policy for each queue](admission.md)
- [What bounds an overload](overload.md)
- [Interference between databases, and overload](interference.md)
- [Interactive transactions](interactive-transactions.md)
- [The client port: tokens, buffers and WebSocket](client-port.md)

## SQL and clients

- [Our own build of SQLite](sqlite-build.md)
- [Wrong answers of SQLite 3.55.0](sqlite-wrong-answers.md)
- [Sharing connections by schema](schema-sharing.md)
- [Connections that stay with a busy database](retained-connections.md)
- [The CPU time of a SQL job](sql-cpu.md)
- [The serial section of one database](hot-database.md)
- [Tenant isolation](tenant-isolation.md)
- [Replicas on clients](client-replicas.md)
- [A Turso push](turso-push.md)
- [libSQL's frame numbers](libsql-frame-numbers.md)
- [Defects of replica clients](replica-client-defects.md)
- [Defects of stock clients](client-defects.md)
- [Usage totals](usage.md)
- [The default for foreign keys](foreign-key-default.md)
- [libSQL's functions and vector indexes](libsql-functions.md)
- [Import, export and fork](import-export.md)
- [Migration files of other tools](migration-files.md)
- [The first migration of a database that another tool has migrated](migration-baseline.md)
- [Wrong results through stock clients](stock-client-errors.md)
- [Clients that lose their stream: a session URL, or a refusal](session-url.md)
- [A browser's write gets its idempotency key by a redirect](browser-idempotency-key.md)
- [A Python driver of our own](python-driver.md)
- [Django's functions in the server](python-django-functions.md)
- [Repeating the reads of a SQLAlchemy session](python-repeated-reads.md)
- [Decoding rows in pure Python](python-row-decoding.md)

## Tests and measurements

- [Deterministic simulation](simulation.md)
- [The test store: timing and distribution](test-store.md)
- [The load generator](load-generator.md)
- [The fleet](fleet.md)
- [The congestion control of peer connections](peer-congestion-control.md)
- [Figures of the builds from 0.2.0 to 0.4.2](earlier-figures.md)
- [Figures of the released build](released-figures.md)
- [What the fixes of 0.4.0 to 0.4.2 cost](cost-of-the-fixes.md)
- [What the fixes after 0.5.0 cost](cost-of-the-fixes-after-0.5.0.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of dry runs, compaction, shared fetches and standbys](independent-check-of-recovery.md)
- [An independent check of release 0.5.0](independent-check-of-the-release.md)
- [Clients' records against the promises](histories-against-promises.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Bugs found by the fault tests](bugs-found-by-fault-tests.md)
- [Audit of changes to fault tests](test-audit.md)
- [The time of CI](ci-time.md)
- [A manual that a newcomer can act on](manual.md)
- [Refused requests in transactions, fuzzing, and a reading of the code](review.md)
- [Open bugs and untried leads](known-issues.md)
