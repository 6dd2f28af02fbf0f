# Pulls with the admin token left no audit entry

- **Found by** an independent model tester of the clients.
- **How it showed.** `GET /db/NAME/export/1` returned the whole file, and logged nothing.
- **Cause.** The list of audited routes was older than the replicas' routes.
- **Fix.** It has all three that return pages.
- **Test.** `pulls_with_the_admin_token_are_audited` in `crates/flotilla/tests/client_port/replicas.rs`.
- **Cost.** A replica with the admin token logs two lines for each request.
