# Four cursors that waited for a page blocked their database's reads

**Found by** an independent model tester of the core. With the main bucket down, a read of a cached row took 29 s behind four cursors of one row.

**Cause.** A cursor's reader permit stayed with its caller, so that it could end at the first chunk. A suspension releases only the permit that the job has.

**Fix.** The job has the permit of every request, and a cursor's job drops it when its response begins.

**Test.** `cursors_that_wait_for_a_page_delay_no_cached_read`.
