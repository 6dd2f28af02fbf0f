# Small pulls held their pages in no account during a stall

- **Found by** an independent model tester of the guards.
- **How it showed.** 4,000 pulls of 1 MB in a stall of 8 s took a node with `--memory 2GB` to 4,320 MiB.
- **Cause.** A pull read its pages, freed its permit, and then waited for the confirmation of the ownership.
- **Fix.** It waits first. Its pages keep one of 32 permits until the entry node has charged and encoded them.
- **Test.** `pulls_read_no_page_while_they_wait_for_the_store` in `crates/flotilla/tests/client_port/replicas.rs`.
- **Cost.** A pull of uncached pages takes one more round trip to the store.
