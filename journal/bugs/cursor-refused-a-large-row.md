# A cursor failed at a row within the size limit

**Found by** an independent model tester of storage.

**How it showed.** A blob of 26 MB could be stored, but a cursor that reached it ended with `RESPONSE_TOO_LARGE`.

**Cause.** The limit on a response applied to the JSON of each chunk. Base64 adds a third, and a control character takes six bytes.

**Fix.** A row of a cursor that can stream may pass that limit. Its line then leaves in parts, so that it fits peer messages and buffers, and the job waits for the reader before it computes
the next row. A WebSocket joins the parts. Over HTTP, a failure inside a line breaks the connection.

**Tests.** `cursor_returns_a_row_within_the_size_limit` was the expected failure. `rows_whose_json_exceeds_a_response_arrive_through_another_node_and_each_interface` failed before.

**Cost.** Such a row takes up to 192 MiB of its database's memory.
