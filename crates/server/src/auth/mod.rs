//! Decides what a bearer token may do.

pub(crate) mod claims;
mod keys;
mod revocations;
mod secrets;
mod supervision;
#[cfg(test)]
mod tests;

use std::str::FromStr;
use std::time::{Duration, Instant};

use aws_lc_rs::{constant_time, digest};
use axum::http::{HeaderMap, header};
use flotilla_format::{ClusterRecord, DatabaseName};
use flotilla_node::{Credential, DatabaseInfo, ErrorCode};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

pub use claims::Access;
use claims::{Claims, Grant};
pub use keys::ExternalKey;
use keys::TokenKeys;
use revocations::Revocations;
pub use secrets::Secret;

use crate::error::{ApiError, SetupError};

/// Any node gets any request, so the cache holds a token for each database of a large cluster.
const CACHED_TOKEN_COUNT: usize = 500_000;
const MAX_TOKEN_BYTES: usize = 8 << 10;
const INVALID_TOKEN_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The token that is valid for the admin API and for every database.
#[derive(Clone)]
pub struct AdminToken(String);

impl AdminToken {
    pub fn get_text(&self) -> &str {
        &self.0
    }

    fn is_equal_to(&self, token: &str) -> bool {
        constant_time::verify_slices_are_equal(token.as_bytes(), self.0.as_bytes()).is_ok()
    }
}

impl FromStr for AdminToken {
    type Err = SetupError;

    fn from_str(token: &str) -> Result<Self, Self::Err> {
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let message = "the admin token must be 1 or more ASCII characters without whitespace";
            return Err(SetupError(message.to_owned()));
        }
        Ok(Self(token.to_owned()))
    }
}

pub struct Authenticator {
    admin_tokens: Vec<AdminToken>,
    /// Opens no database, and only the routes that report usage and status.
    pub read_only_admin_token: Option<AdminToken>,
    keys: TokenKeys,
    /// The grants of verified tokens, by a digest of the database name and the token.
    grants: Cache<[u8; 16], Grant>,
    pub(crate) revocations: Revocations,
    /// Their count, and the time of the last warning.
    invalid_tokens: Mutex<(u64, Option<Instant>)>,
}

impl Authenticator {
    /// The first of `token_secrets` signs tokens.
    pub fn new(
        admin_tokens: Vec<AdminToken>,
        token_secrets: &[Secret],
        cluster: &ClusterRecord,
        external_keys: Vec<ExternalKey>,
    ) -> Self {
        let secrets: Vec<_> =
            token_secrets.iter().map(|secret| secret.derive_key_material(cluster)).collect();
        let keys = TokenKeys::derive(&secrets, external_keys);
        Self {
            admin_tokens,
            read_only_admin_token: None,
            keys,
            grants: Cache::new(CACHED_TOKEN_COUNT),
            revocations: Revocations::default(),
            invalid_tokens: Mutex::default(),
        }
    }

    /// Checks all but a revocation that the database's owner has not yet reported to this node.
    pub(crate) fn authenticate(
        &self,
        token: &str,
        database: &DatabaseName,
        unix_time: Duration,
    ) -> Result<Credential, ApiError> {
        if self.find_admin_token(token).is_some() {
            return Ok(Credential::Admin);
        }
        let cache_key = compute_cache_key(database, token);
        let grant = match self.grants.get(&cache_key) {
            Some(grant) => grant,
            None => {
                let grant = self.verify_token(token)?.find_grant(database, unix_time)?;
                self.grants.insert(cache_key, grant);
                grant
            }
        };
        let credential = grant.get_credential(unix_time)?;
        self.revocations.check_credential(database, &credential)?;
        Ok(credential)
    }

    pub(crate) fn authenticate_admin(&self, token: &str) -> Result<(), ApiError> {
        if self.find_admin_token(token).is_some() {
            return Ok(());
        }
        self.verify_token(token)?;
        Err(ApiError::new(ErrorCode::Forbidden, "this route requires the admin token"))
    }

    pub(crate) fn issue_token(
        &self,
        database: &DatabaseInfo,
        access: Access,
        unix_time: Duration,
        lifetime: Option<Duration>,
    ) -> String {
        self.keys.sign_claims(&Claims::new(database, access, unix_time, lifetime))
    }

    /// Returns `None` unless the node accepts tokens of an external issuer.
    pub fn get_max_issuer_skew(&self) -> Option<Duration> {
        // Issue times are compared in whole milliseconds, and an equal one is valid.
        self.keys.has_external_keys().then_some(claims::MAX_CLOCK_SKEW + Duration::from_millis(1))
    }

    /// Returns the index of `token` among the admin tokens.
    pub(crate) fn find_admin_token(&self, token: &str) -> Option<usize> {
        self.admin_tokens.iter().position(|expected| expected.is_equal_to(token))
    }

    pub(crate) fn is_read_only_admin(&self, token: &str) -> bool {
        self.read_only_admin_token.as_ref().is_some_and(|expected| expected.is_equal_to(token))
    }

    fn verify_token(&self, token: &str) -> Result<claims::VerifiedClaims, ApiError> {
        if token.is_empty() {
            let message = "the request has no token: send the header Authorization: Bearer TOKEN";
            return Err(ApiError::new(ErrorCode::AuthMissing, message));
        }
        if self.is_read_only_admin(token) {
            let message = "the read-only admin token can only read usage, settings and status";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        if token.len() > MAX_TOKEN_BYTES {
            return Err(build_token_error(format!("it is longer than {MAX_TOKEN_BYTES} bytes")));
        }
        self.keys.verify_token(token).inspect_err(|_| self.log_invalid_token())
    }

    /// Any route accepts the admin token, so each invalid token may be a guess of it.
    fn log_invalid_token(&self) {
        let (total_count, last_log_time) = &mut *self.invalid_tokens.lock();
        *total_count += 1;
        if last_log_time.is_none_or(|time| time.elapsed() >= INVALID_TOKEN_LOG_INTERVAL) {
            *last_log_time = Some(Instant::now());
            tracing::warn!(total_count = *total_count, "refused an invalid token");
        }
    }
}

fn build_token_error(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::AuthInvalid, format!("the token is invalid: {reason}"))
}

fn compute_cache_key(database: &DatabaseName, token: &str) -> [u8; 16] {
    let mut context = digest::Context::new(&digest::SHA256);
    // A database name contains no space, so the concatenation is unambiguous.
    for part in [database.as_str(), " ", token] {
        context.update(part.as_bytes());
    }
    *context.finish().as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes")
}

/// Returns the token of the `Authorization` header, or an empty string. The scheme `Basic` is what
/// tools for sqld's admin API send, with the token unencoded.
pub fn get_bearer_token(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let is_known =
        |scheme: &str| ["bearer", "basic"].iter().any(|s| scheme.eq_ignore_ascii_case(s));
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if is_known(scheme) => token.trim(),
        _ => "",
    }
}
