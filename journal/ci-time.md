# The time of CI

`.ci/run` took 26-32 minutes on 32 cores. `cargo test` ran one test binary at a time, the client suites and the acceptance check followed in turn, and one test could hang for ever.

| Change | Result |
|---|---|
| cargo-nextest schedules all tests together, the longest simulations first, each with a timeout | The Rust tests took 260 s |
| The suites of both builds, MinIO, the Python package and the acceptance check run side by side | 110-220 s, bounded by MinIO |
| The production build continues beside the Rust tests | Its 420-540 s are mostly hidden |
| At most four long simulations at once, after the kernel had killed two beside other work | The Rust tests took 670 s. Undone: together they need about 55 GB |

A whole run took 11 minutes with built dependencies. A clean release build of the node and the load generator took 153 s, against 167 s for 0.4.2, in one run each.

`libsqlite3-sys` still compiles its unlinked copy of SQLite, without optimization, since it names the directory of its source only if it does.
