# The error for a malformed body had 462 MB

**Found by** an independent model tester of the guards between tenants.

**How it showed.** A JSON string of 33 MB of U+007F, where an object belongs, got an error of 462 MB. Six such requests drove a node with `--memory 2GB` to 3 GB.

**Cause.** Serde's "invalid type" quotes the whole string, with six bytes for each such character. `/v1/execute` sent that twice. The pipelines truncated it, but only after it was formatted.

**Fix.** Truncating later leaves the allocation, and `serde_json` fixes the error type, so no error type of ours can stop it. `BoundedErrors` wraps the deserializer, and shows a visitor that
expects no string only the first 100 bytes of one. Pipelines, cursors, version 1, WebSocket messages and the search for a refused request's baton all use it. Admin bodies have only 16 KiB.

**Tests.** `error_for_a_malformed_body_quotes_a_bounded_part_of_it`, which also reads the node's peak resident size, and the property `error_quotes_a_bounded_part_of_a_long_string`.

**Cost.** A `type` must be a string. Serde had also accepted `{"close": null}` there, which is no Hrana.
