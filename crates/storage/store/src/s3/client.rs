//! Builds, signs, sends and counts the requests to one bucket. `journal/store-client.md` explains why no library does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{HOST, USER_AGENT};
use http::request::Builder;
use http::{HeaderValue, Method, Request, Response};
use http_body_util::{BodyExt, Full};
use jiff::Timestamp;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use url::{Position, Url};

use super::connection::RequestBody;
use super::pool::ConnectionPool;
use super::signing::Signer;
use crate::StoreError;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The characters that a signature requires in encoded form.
const PARAMETER_SET: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const PATH_SET: &AsciiSet = &PARAMETER_SET.remove(b'/');

pub(super) struct Endpoint {
    host: HeaderValue,
    /// Empty if the host names the bucket.
    bucket_path: String,
}

impl Endpoint {
    pub fn new(bucket_url: &Url) -> Self {
        let host = &bucket_url[Position::BeforeHost..Position::AfterPort];
        Self {
            host: HeaderValue::from_str(host).expect("the host of a URL is ASCII"),
            bucket_path: bucket_url.path().trim_end_matches('/').to_owned(),
        }
    }

    /// Without `full_key`, the request is for the bucket.
    pub fn create_request(&self, method: Method, full_key: Option<&str>, query: &str) -> Builder {
        let mut target = String::with_capacity(128) + &self.bucket_path;
        if full_key.is_some() || target.is_empty() {
            target.push('/');
        }
        target.extend(utf8_percent_encode(full_key.unwrap_or_default(), PATH_SET));
        if !query.is_empty() {
            target.extend(["?", query]);
        }
        Request::builder().method(method).uri(target).header(HOST, self.host.clone())
    }
}

/// `parameters` must be sorted by name.
pub(super) fn format_query<'a>(parameters: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let format_pair =
        |(name, value)| format!("{name}={}", utf8_percent_encode(value, PARAMETER_SET));
    Vec::from_iter(parameters.into_iter().map(format_pair)).join("&")
}

pub(super) fn create_body(bytes: Bytes) -> RequestBody {
    Full::new(bytes).boxed_unsync()
}

pub(super) struct BucketClient {
    pub endpoint: Endpoint,
    pub pool: Arc<ConnectionPool>,
}

impl BucketClient {
    /// Makes one attempt, and returns a response of any status.
    pub async fn send_request(
        &self,
        signer: &Signer,
        builder: Builder,
        body: RequestBody,
        timeout: Duration,
    ) -> Result<Response<Bytes>, StoreError> {
        let mut request =
            builder.body(body).map_err(|error| StoreError::Failed(error.to_string()))?;
        count_request(&request);
        signer.sign_request(&mut request, Timestamp::now());
        let user_agent = concat!("flotilla/", env!("CARGO_PKG_VERSION"));
        request.headers_mut().insert(USER_AGENT, HeaderValue::from_static(user_agent));
        let result = tokio::time::timeout(timeout, self.pool.send_request(request)).await;
        let result = result.unwrap_or_else(|_| {
            Err(StoreError::Unanswered(format!("timed out after {timeout:?}")))
        });
        result.inspect_err(|_| metrics::counter!("flotilla_store_errors_total").increment(1))
    }
}

/// A literal label needs no allocation.
fn count_request(request: &Request<RequestBody>) {
    let counter = match (request.method(), request.uri().query()) {
        (&Method::PUT, _) => {
            metrics::counter!("flotilla_store_requests_total", "operation" => "put")
        }
        (&Method::GET, None) => {
            metrics::counter!("flotilla_store_requests_total", "operation" => "get")
        }
        (&Method::GET, Some("session")) => {
            metrics::counter!("flotilla_store_requests_total", "operation" => "session")
        }
        (&Method::GET, Some(_)) => {
            metrics::counter!("flotilla_store_requests_total", "operation" => "list")
        }
        _ => metrics::counter!("flotilla_store_requests_total", "operation" => "delete"),
    };
    counter.increment(1);
}
