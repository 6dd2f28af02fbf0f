# Small pulls held their pages in no account during a stall

- **Found by** an independent model tester of the guards.
- **How it showed.** 4,000 pulls of 1 MB in a stall of 8 s took a node with `--memory 2GB` to 4,320 MiB.
- **Cause.** A pull read its pages, freed its permit, and then waited for the confirmation of the ownership.
- **Fix.** It waits first. Its pages keep one of 32 permits until the entry node has charged and encoded them.
- **Test.** `pulls_read_no_page_while_they_wait_for_the_store` in `crates/flotilla/tests/client_port/replicas.rs`.
- **Cost.** A pull of uncached pages takes one more round trip to the store.

## The same for forwarded pulls

- **Found by** the first long run of `bench/hostile_tenants.py`, after balancing had moved the database away from its clients' node.
- **How it showed.** The owner reached 11.9 GB with `--memory 2GB`, and 11,691 of 101,681 commits of light tenants got 429. With 4GB it reached 4.01 GB, and 84 failed.
- **Cause.** The reply to the entry node was serialized into a message's header. That copy was in no account, and dropping the original freed its permit, so the owner read pages faster than the peer fetched them.
- **Fix.** The pages travel as the message's body, and stay counted until the peer has them. They count in the pulls' buffer pool, and keep their permit only if that is full. With permits alone, one frozen peer would stop all small pulls for 30 s.
  A reply that waits to be fetched is now dropped when its connection closes.
- **Test.** In `forwarded_pulls_stay_counted_until_they_have_left_the_owner`, the owner grew by 1,036 MB before.
