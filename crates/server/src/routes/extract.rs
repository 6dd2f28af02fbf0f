//! Handler arguments that check a part of the request.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use flotilla_format::DatabaseName;
use serde::de::DeserializeOwned;

use crate::auth::get_bearer_token;
use crate::error::ApiError;
use crate::state::ServerState;

/// Requires the admin token. As a handler's first argument, it is checked before the others.
pub struct Admin;

impl FromRequestParts<Arc<ServerState>> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ServerState>,
    ) -> Result<Self, ApiError> {
        state.config.authenticator.authenticate_admin(get_bearer_token(&parts.headers))?;
        Ok(Self)
    }
}

/// The database name in the path, or a tuple of several.
pub struct NamePath<T = DatabaseName>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for NamePath<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(names)) => Ok(Self(names)),
            Err(rejection) => Err(ApiError::new(400, "NAME_INVALID", rejection.body_text())),
        }
    }
}

/// The parameters in the query string.
pub struct QueryOptions<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for QueryOptions<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        match Query::try_from_uri(&parts.uri) {
            Ok(Query(options)) => Ok(Self(options)),
            Err(rejection) => Err(ApiError::from_invalid_request(rejection.body_text())),
        }
    }
}
