//! The revocations that owners have reported to this node. A revocation is final, so the node can
//! refuse such a token itself, before it buffers a request.

use std::sync::Arc;

use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, NodeError, TokenScope};
use quick_cache::sync::Cache;

use crate::error::ApiError;

const CACHED_DATABASE_COUNT: usize = 50_000;
/// One scope for each deleted database of a name, and two for the current one.
const MAX_SCOPES_PER_DATABASE: usize = 16;

pub struct Revocations(Cache<DatabaseName, Arc<[TokenScope]>>);

impl Default for Revocations {
    fn default() -> Self {
        Self(Cache::new(CACHED_DATABASE_COUNT))
    }
}

impl Revocations {
    pub fn check_credential(
        &self,
        database: &DatabaseName,
        credential: &Credential,
    ) -> Result<(), ApiError> {
        if let Credential::Token { scope, .. } = credential
            && let Some(revoked_scopes) = self.0.get(database)
            && revoked_scopes.iter().any(|revoked| implies_revocation(revoked, scope))
        {
            let message =
                "the token is revoked, or was issued for an earlier database of this name";
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        }
        Ok(())
    }

    /// Notes the owner's `error` for a request with `credential`. Returns whether it is a revocation.
    pub fn record_error(
        &self,
        database: &DatabaseName,
        credential: &Credential,
        error: &NodeError,
    ) -> bool {
        let (Credential::Token { scope, .. }, ErrorCode::Unauthorized) = (credential, error.code)
        else {
            return false;
        };
        // A concurrent update may be lost, which costs one more request to the owner.
        let earlier_scopes = self.0.get(database).unwrap_or_default();
        let other_scopes = earlier_scopes.iter().filter(|other| !implies_revocation(scope, other));
        let scopes = [scope].into_iter().chain(other_scopes).take(MAX_SCOPES_PER_DATABASE);
        self.0.insert(database.clone(), scopes.copied().collect());
        true
    }
}

/// Returns whether `other` is revoked if `revoked` is.
fn implies_revocation(revoked: &TokenScope, other: &TokenScope) -> bool {
    use TokenScope::{Exact, IssuedAt};
    match (*revoked, *other) {
        (
            Exact { database_id: revoked_id, token_generation: revoked_generation },
            Exact { database_id, token_generation },
        ) => database_id == revoked_id && token_generation <= revoked_generation,
        (IssuedAt { unix_time_ms: revoked_time_ms }, IssuedAt { unix_time_ms }) => {
            unix_time_ms <= revoked_time_ms
        }
        _ => false,
    }
}
