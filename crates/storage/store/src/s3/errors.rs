//! Classifies and describes the errors of `object_store`.

use std::error::Error;

use object_store::RetryError;

use super::validation::InvalidResponse;
use crate::StoreError;

pub(super) fn get_status(error: &object_store::Error) -> Option<u16> {
    find_request_error(error).and_then(RetryError::status).map(|status| status.as_u16())
}

pub(super) fn is_rejection(error: &object_store::Error) -> bool {
    match get_status(error) {
        Some(304 | 409 | 412) => true,
        _ => is_missing_key(error),
    }
}

/// A 404 without this code comes from a missing bucket, or from a server that is not S3.
pub(super) fn is_missing_key(error: &object_store::Error) -> bool {
    get_error_code(error) == Some("NoSuchKey")
}

/// Names the cause. Of a response body it uses only the code and the message, because S3 repeats
/// the signed request there, session token included.
pub(super) fn describe_failure(error: object_store::Error) -> StoreError {
    metrics::counter!("flotilla_store_errors_total").increment(1);
    let Some(status) = find_request_error(&error).and_then(RetryError::status) else {
        let root_cause = list_causes(&error).last().map(ToString::to_string).unwrap_or_default();
        let message = format!("{error}: {root_cause}");
        let is_invalid_response = list_causes(&error).any(<dyn Error>::is::<InvalidResponse>);
        return match is_invalid_response || is_interrupted_exchange(&error) {
            true => StoreError::Failed(message),
            false => StoreError::Misconfigured(message),
        };
    };
    let code = get_error_code(&error);
    let advice = match (status.as_u16(), code) {
        (_, Some("NoSuchBucket")) => "; the bucket does not exist",
        (_, Some("RequestTimeTooSkewed")) => "; synchronize this machine's clock",
        (401 | 403, _) | (_, Some("ExpiredToken" | "InvalidToken")) => {
            "; check the credentials and their permissions"
        }
        (_, Some("AuthorizationHeaderMalformed")) => "; check the region",
        (..500, None) => "; check that the endpoint is an S3 service",
        _ => "",
    };
    let details: String = [code, get_error_field(&error, "Message")]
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
        _ => StoreError::Misconfigured(message),
    }
}

/// Returns whether an established connection broke or timed out.
fn is_interrupted_exchange(error: &object_store::Error) -> bool {
    let transport_error =
        list_causes(error).find_map(|cause| cause.downcast_ref::<reqwest::Error>());
    transport_error.is_some_and(|error| !error.is_connect())
}

fn get_error_code(error: &object_store::Error) -> Option<&str> {
    get_error_field(error, "Code")
}

fn get_error_field<'a>(error: &'a object_store::Error, name: &str) -> Option<&'a str> {
    let (_, rest) = find_request_error(error)?.body()?.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

fn find_request_error(error: &object_store::Error) -> Option<&RetryError> {
    list_causes(error).find_map(|cause| cause.downcast_ref())
}

fn list_causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &(dyn Error + 'static)), |&cause| cause.source())
}
