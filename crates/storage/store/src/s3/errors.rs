//! Classifies and describes failed requests.

use std::error::Error;
use std::fmt::Display;
use std::io;

use bytes::Bytes;
use http::{Response, StatusCode};
use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

use crate::StoreError;

/// A 404 without this code comes from a missing bucket, or from a server that is not S3.
pub(super) fn is_missing_key(response: &Response<Bytes>) -> bool {
    response.status() == StatusCode::NOT_FOUND
        && find_field(&String::from_utf8_lossy(response.body()), "Code") == Some("NoSuchKey")
}

pub(super) fn is_rejection(response: &Response<Bytes>) -> bool {
    matches!(response.status().as_u16(), 304 | 409 | 412) || is_missing_key(response)
}

pub(super) fn check_status(response: &Response<Bytes>) -> Result<(), StoreError> {
    match response.status().is_success() {
        true => Ok(()),
        false => Err(describe_status(response.status(), &String::from_utf8_lossy(response.body()))),
    }
}

/// Of `body` it uses only the code and the message, because S3 repeats the signed request there, session token included.
fn describe_status(status: StatusCode, body: &str) -> StoreError {
    metrics::counter!("flotilla_store_errors_total").increment(1);
    let code = find_field(body, "Code");
    let advice = match (status.as_u16(), code) {
        (_, Some("NoSuchBucket")) => "; the bucket does not exist",
        (_, Some("RequestTimeTooSkewed")) => "; synchronize this machine's clock",
        (401 | 403, _) | (_, Some("ExpiredToken" | "InvalidToken")) => {
            "; check the credentials and their permissions"
        }
        (301 | 307, _) | (_, Some("AuthorizationHeaderMalformed")) => "; check the region",
        (..500, None) => "; check that the endpoint is an S3 service",
        _ => "",
    };
    let details: String = [code, find_field(body, "Message")]
        .iter()
        .flatten()
        .map(|detail| format!(": {detail:.200}"))
        .collect();
    let message = format!("status {status}{details}{advice}");
    match (status.as_u16(), code) {
        // The longer codes are MinIO's.
        (429, _) | (503, Some("SlowDown" | "SlowDownRead" | "SlowDownWrite")) => {
            metrics::counter!("flotilla_store_throttled_requests_total").increment(1);
            StoreError::Throttled(message)
        }
        (408 | 409 | 500 | 502.., _) | (_, Some("RequestTimeout")) => StoreError::Failed(message),
        (404, Some("NoSuchBucket")) => StoreError::BucketMissing(message),
        _ => StoreError::Misconfigured(message),
    }
}

pub(super) fn describe_invalid_response(cause: impl Display) -> StoreError {
    metrics::counter!("flotilla_store_errors_total").increment(1);
    StoreError::Failed(format!(
        "the store sent a successful status with an invalid response: {cause}"
    ))
}

pub(super) fn describe_transport_error(context: &str, error: &(dyn Error + 'static)) -> String {
    format!("{context}: {}", list_causes(error).last().unwrap_or(error))
}

pub(super) fn describe_connection_error(error: &(dyn Error + 'static)) -> StoreError {
    let message = describe_transport_error("cannot connect", error);
    // The failure of a `ConnectionCheck` on an overloaded store is no misconfiguration.
    if error.downcast_ref::<StoreError>().is_some_and(StoreError::is_transient) {
        return StoreError::Failed(message);
    }
    // `source` skips an `io::Error` that another one wraps, as the TLS connector does.
    let io_errors = std::iter::successors(
        list_causes(error).find_map(<dyn Error>::downcast_ref::<io::Error>),
        |error| error.get_ref()?.downcast_ref(),
    );
    match io_errors.last().map(io::Error::kind) {
        // A proxy, a `ConnectionCheck` or the TLS handshake has refused the connection.
        None | Some(io::ErrorKind::InvalidData) => StoreError::Misconfigured(message),
        Some(io::ErrorKind::TimedOut) => StoreError::Unanswered(message),
        Some(_) => StoreError::Unreachable(message),
    }
}

pub(super) fn describe_credential_error(error: object_store::Error) -> StoreError {
    let request_error = list_causes(&error).find_map(<dyn Error>::downcast_ref::<RetryError>);
    if let Some((status, body)) = request_error.and_then(|e| Some((e.status()?, e.body()))) {
        return describe_status(status, body.unwrap_or_default());
    }
    let message = describe_transport_error(&error.to_string(), &error);
    match list_causes(&error).find_map(<dyn Error>::downcast_ref::<HttpError>) {
        Some(error) if error.kind() != HttpErrorKind::Connect => StoreError::Failed(message),
        _ => StoreError::Misconfigured(message),
    }
}

fn find_field<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = body.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

fn list_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&cause| cause.source())
}
