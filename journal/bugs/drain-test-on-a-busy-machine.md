# The `drain` suite fails on a busy machine (open)

**Found by** a model that repeated the client suites on 4 shared cores, at load averages of 100 to 280.

**Cause.** It shows a [known issue](delayed-refusals-and-drains.md): a request that crosses a drain's close frame fails. The node predicts a client's next pause from about 500 ms of its requests.
A stall of the client breaks that prediction, and delays its reading of the frame. Each of 4 traced failures followed a stall of the client's event loop of 116 ms or more.

**Tried.** Pausing in steps of 30 ms did not help: 19 of 22 runs failed, against 17. Polling the sockets before each request gave 1 failure in 12 runs, against 4. But that test
passed 2 of 6 runs with an older node that closes sockets at any time, so it was not kept.

**Mitigation.** The suite runs alone, after the others. The test is unchanged, and other load can still fail it.

**Cost.** About 10 s for each run of `tests/clients/run`.
