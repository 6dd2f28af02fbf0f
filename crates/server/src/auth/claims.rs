//! The claims of a token, in sqld's format, and what they grant.

use std::time::Duration;

use flotilla_format::DatabaseName;
use flotilla_node::{Credential, DatabaseInfo, ErrorCode, TokenScope};
use serde::{Deserialize, Serialize, Serializer};

use super::build_token_error;
use crate::error::ApiError;

/// How far an external issuer's clock may be ahead. A later `iat` would outlast a revocation.
pub(super) const MAX_CLOCK_SKEW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    #[serde(rename = "ro")]
    ReadOnly,
    #[serde(rename = "rw")]
    ReadWrite,
}

/// Times are seconds since the Unix epoch, and may have a fraction.
#[derive(Default, Serialize, Deserialize)]
pub struct Claims {
    #[serde(rename = "id")]
    database: Option<String>,
    #[serde(rename = "a")]
    access: Option<Access>,
    #[serde(rename = "p", skip_serializing)]
    permissions: Option<Permissions>,
    #[serde(rename = "iat", serialize_with = "serialize_seconds")]
    issue_time: Option<f64>,
    #[serde(rename = "nbf", skip_serializing)]
    start_time: Option<f64>,
    #[serde(rename = "exp", skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "serialize_seconds")]
    expiry_time: Option<f64>,
    #[serde(rename = "dbid")]
    database_id: Option<String>,
    #[serde(rename = "gen")]
    token_generation: Option<u64>,
}

/// Some JWT libraries read only integers.
fn serialize_seconds<S: Serializer>(time: &Option<f64>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(|seconds| seconds as u64).serialize(serializer)
}

#[derive(Deserialize)]
struct Permissions {
    ro: Option<DatabaseList>,
    rw: Option<DatabaseList>,
}

#[derive(Deserialize)]
struct DatabaseList {
    ns: Option<Vec<String>>,
}

/// Claims with a valid signature, by its key.
pub enum VerifiedClaims {
    Cluster(Claims),
    External(Claims),
}

/// What one token may do with one database.
#[derive(Clone, Copy)]
pub struct Grant {
    access: Access,
    scope: TokenScope,
    expiry_time: f64,
}

impl Claims {
    pub fn new(
        database: &DatabaseInfo,
        access: Access,
        unix_time: Duration,
        lifetime: Option<Duration>,
    ) -> Self {
        Self {
            database: Some(database.name.to_string()),
            access: Some(access),
            issue_time: Some(unix_time.as_secs_f64()),
            expiry_time: lifetime.map(|time| unix_time.saturating_add(time).as_secs_f64().ceil()),
            database_id: Some(database.id.to_string()),
            token_generation: Some(database.token_generation),
            ..Self::default()
        }
    }

    fn find_access(&self, database: &DatabaseName) -> Option<Access> {
        let Some(permissions) = &self.permissions else {
            return self.access.filter(|_| self.database.as_deref() == Some(database.as_str()));
        };
        let lists = [(Access::ReadWrite, &permissions.rw), (Access::ReadOnly, &permissions.ro)];
        lists.into_iter().find_map(|(access, list)| {
            let names = list.as_ref()?.ns.as_ref()?;
            names.iter().any(|name| name == database.as_str()).then_some(access)
        })
    }

    fn get_exact_scope(&self) -> Result<TokenScope, ApiError> {
        let database_id = self.database_id.as_deref().and_then(|id| id.parse().ok());
        let (database_id, token_generation) = database_id
            .zip(self.token_generation)
            .ok_or_else(|| build_token_error("the claims dbid and gen are required"))?;
        Ok(TokenScope::Exact { database_id, token_generation })
    }

    fn get_issue_time_scope(&self, unix_time: Duration) -> Result<TokenScope, ApiError> {
        let issue_time =
            self.issue_time.ok_or_else(|| build_token_error("the claim iat is required"))?;
        if issue_time > (unix_time + MAX_CLOCK_SKEW).as_secs_f64() {
            return Err(build_token_error(format!("iat {issue_time} is in the future")));
        }
        Ok(TokenScope::IssuedAt { unix_time_ms: (issue_time * 1000.0) as u64 })
    }
}

impl VerifiedClaims {
    pub fn find_grant(
        &self,
        database: &DatabaseName,
        unix_time: Duration,
    ) -> Result<Grant, ApiError> {
        let (claims, scope) = match self {
            Self::Cluster(claims) => (claims, claims.get_exact_scope()?),
            Self::External(claims) => (claims, claims.get_issue_time_scope(unix_time)?),
        };
        let latest_time = (unix_time + MAX_CLOCK_SKEW).as_secs_f64();
        if let Some(start_time) = claims.start_time.filter(|time| *time > latest_time) {
            return Err(build_token_error(format!("nbf {start_time} is in the future")));
        }
        let access = claims.find_access(database).ok_or_else(|| {
            let message = format!("the token grants no access to database {database}");
            ApiError::new(ErrorCode::Forbidden, message)
        })?;
        Ok(Grant { access, scope, expiry_time: claims.expiry_time.unwrap_or(f64::INFINITY) })
    }
}

impl Grant {
    pub fn get_credential(&self, unix_time: Duration) -> Result<Credential, ApiError> {
        check_expiry(self.expiry_time, unix_time)?;
        Ok(Credential::Token {
            is_read_only: self.access == Access::ReadOnly,
            scope: self.scope,
            expiry_time_ms: (self.expiry_time * 1000.0).ceil() as u64,
        })
    }
}

pub fn check_expiry(expiry_time: f64, unix_time: Duration) -> Result<(), ApiError> {
    if unix_time.as_secs_f64() >= expiry_time {
        let message = format!("the token expired at Unix time {expiry_time}");
        return Err(ApiError::new(ErrorCode::AuthExpired, message));
    }
    Ok(())
}
