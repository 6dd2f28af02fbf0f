# Read access to the bucket signed tokens and joined the cluster

**Found by** an independent model review of the manual's promises. It was a documented default.

**Cause.** The keys for tokens and for peer connections derive from a secret that the `cluster` object held in plain text. The variables that avoid this were optional, and
the systemd and Kubernetes files set neither.

**Fix.** The object holds the secret only encrypted: one copy for each admin token of the node that started last, and one for its peer secret. Each key comes from
PBKDF2-HMAC-SHA256 with 600,000 iterations and a random salt, and the cipher is AES Key Wrap. A new cluster never stores the plain text.

| Option | Why not |
|---|---|
| Derive the keys from the admin token | Its rotation would invalidate all database tokens |
| Require the two variables | A node with only an admin token must still start |
| Generate a new secret at the upgrade | Issued tokens would fail, and old and new nodes could not connect |
| An optional tagged field | A starting node of 0.3.0 would take the salt for the secret, and could drop the field |

**Format.** `cluster` has version 3, and all other objects keep version 2. A running node of 0.3.0 has the secret in memory, so a rolling upgrade works. Such a node cannot start
again after the first upgraded one, and names the version. It reads `cluster` otherwise only to collect a damaged log, which then waits.

**What remains.** A copy of the bucket from before the upgrade, or an old version of the object, has the same secret in plain text. The manual has the two ways to retire it.
A reader can also test guesses of the admin token, at the cost of one derivation each.

**Twins.** `flotilla dev` stores a peer secret, so that its admin token can still differ between runs. `FLOTILLA_REPLACE_TOKEN_SECRET` forgot the retired secrets, so that a
leaked one was accepted again as the secondary one. It now retires all but the node's own.

**Tests.** `upgrade_keeps_the_secret_and_removes_it_from_the_bucket`, `only_a_current_admin_token_decrypts_the_secret`, two more cases in
`node_with_a_wrong_or_retired_token_secret_does_not_join`, and the fixture of version 3.

**Cost.** One derivation for each of these secrets at a node's start. No downgrade to 0.3.0. A new admin token needs the old one, or the peer secret, for one start.
