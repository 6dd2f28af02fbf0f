# `/dump?timestamp=` returned the present state

An independent model tester of the operator's tools suspected it. After a `DELETE` of five rows, a dump with an earlier timestamp had status 200 and no row.

**Cause.** sqld's route read no query, unlike the export route beside it.

**Fix.** It takes `timestamp` like that route, which needs the admin token, and sqld's `preserve_row_ids`. Any other parameter gets `BAD_REQUEST`.

**Test and cost.** `dump_route_returns_the_state_at_its_timestamp`. A request with an unknown parameter used to succeed.
