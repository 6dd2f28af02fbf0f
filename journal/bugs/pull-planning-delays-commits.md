# Planning stale pulls delayed other tenants' commits

- **Found by** an independent model tester of the guards.
- **How it showed.** 500 connections that pulled from before 170 MB of changes raised other databases' commits to 600 ms.
- **Cause.** Each attempt listed and sorted all recent changes on a request thread, under the shard's lock.
- **Fix.** The list is built without that lock. A search of over 2,048 changes runs in the background, one at a time. Stopping at the limit of a small pull would not do, since a pull of 2 pages searches all changes too.
- **Test.** `only_a_short_search_for_changed_pages_runs_on_a_request_thread` in `crates/flotilla/tests/client_port/replicas.rs`.
- **Cost.** Pulls of databases with over 8 MB of recent changes wait for each other's searches.
