# A scan whose read-ahead was evicted took a round trip for each page

**Found by** the simulator: in about one seed of ten, the final check of `updates-beyond-caches` exceeded the statement timeout. Four scans of 6 MB share caches of 4 MiB there.

**Cause.** A scan requested each leaf ahead only once. If the windows of all scans exceeded the cache, their leaves were evicted unread, and each was then fetched alone.

**Fix.** A miss of a leaf whose fetch ahead has ended halves the window, and requests the rest again. The window regains one leaf for each other miss.
The twelve scans of seed 1 then took about 4 s, and the whole run 4,700 GETs instead of 11,350. Three seeds that had passed took 1-22% fewer.

**Tests.** Seed 1 of that scenario, and `evicted_read_ahead_is_repeated_with_a_smaller_window`.

**Cost.** One allocation for each leaf that is fetched ahead.
