//! Carries out the revocation that a repair has recorded in a manifest. The next owner logs it for each database, so that
//! snapshots and the archive get it like any other.

use flotilla_format::{Change, Manifest, TokenRevocation};

use crate::Shard;

/// Returns the revocation of `manifest` until a snapshot has its records.
pub(crate) fn get_pending_revocation(manifest: &Manifest) -> Option<TokenRevocation> {
    Some(manifest.token_revocation).filter(|revocation| revocation.sequence > manifest.checkpoint)
}

impl Shard {
    /// Call it before the first request. With a pending revocation, the claim has loaded all databases.
    pub(crate) fn log_pending_revocation(&self) {
        let Some(TokenRevocation { unix_time_ms, .. }) =
            get_pending_revocation(&self.get_manifest())
        else {
            return;
        };
        let state = &mut *self.state.lock();
        let databases = state.contents.databases.iter();
        let mut databases =
            Vec::from_iter(databases.map(|(name, database)| (name.clone(), database.metadata)));
        // An earlier owner may have done it for some.
        databases.retain(|(_, metadata)| metadata.settings.tokens_valid_from_ms < unix_time_ms);
        for (name, mut metadata) in databases {
            metadata.settings.revoke_tokens(unix_time_ms);
            let change = Change::Configure { settings: metadata.settings };
            self.log_change(state, &name, metadata.id, change, None);
        }
    }
}
