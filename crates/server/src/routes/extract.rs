//! Handler arguments that check a part of the request.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use flotilla_format::DatabaseName;
use flotilla_node::ErrorCode;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::auth::get_bearer_token;
use crate::body::read_json_body;
use crate::connection::set_authenticated;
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
        set_authenticated(true);
        Ok(Self)
    }
}

/// Like `Admin`, and also accepts the read-only admin token.
pub struct ReadOnlyAdmin;

impl FromRequestParts<Arc<ServerState>> for ReadOnlyAdmin {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ServerState>,
    ) -> Result<Self, ApiError> {
        if !state.config.authenticator.is_read_only_admin(get_bearer_token(&parts.headers)) {
            Admin::from_request_parts(parts, state).await?;
        }
        set_authenticated(true);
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
            Err(rejection) => Err(ApiError::new(ErrorCode::NameInvalid, rejection.body_text())),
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

/// The body and the query string of an admin request. Each admin route takes this, also if it has no
/// option, so that none ignores one. `B` and `Q` must deny unknown fields.
pub struct Options<B = NoOptions, Q = NoOptions> {
    pub body: B,
    pub query: Q,
}

impl<B: DeserializeOwned, Q: DeserializeOwned + Send, S: Send + Sync> FromRequest<S>
    for Options<B, Q>
{
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let QueryOptions(query) = QueryOptions::from_request_parts(&mut parts, state).await?;
        let json: Box<RawValue> = read_json_body(body).await?;
        let body = parse_object(json.get()).map_err(|cause| {
            ApiError::from_invalid_request(format!("the request body is invalid: {cause}"))
        })?;
        Ok(Self { body, query })
    }
}

fn parse_object<T: DeserializeOwned>(json: &str) -> Result<T, String> {
    // Tools for sqld send `null` to routes without options. serde would read an array as a struct.
    let json = if json == "null" { "{}" } else { json };
    if !json.starts_with('{') {
        return Err("expected a JSON object".to_owned());
    }
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json))
        .map_err(|error| error.to_string())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoOptions {}

/// An option of sqld that Flotilla lacks. Only the values that turn it off are accepted.
#[derive(Default)]
pub struct Disabled;

impl<'de> Deserialize<'de> for Disabled {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Value::deserialize(deserializer)? {
            Value::Null | Value::Bool(false) => Ok(Self),
            _ => Err(D::Error::custom("this option is not supported, so it must be null or false")),
        }
    }
}
