//! The HTTP layer below `object_store`. It counts every request, and streams the bodies of paced uploads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use http::Method;
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use parking_lot::Mutex;
use tower::util::AndThenLayer;

use super::dns::CachingResolver;
use super::validation::ExpectedBody;
use crate::ConnectionCheck;

pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// It includes the time for which a saturated link holds back the body.
const PACED_REQUEST_TIMEOUT: Duration = Duration::from_secs(180);
/// S3 closes connections that are idle for 5 s or more, which would fail the next request.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_IDLE_CONNECTION_COUNT: usize = 256;

/// A request extension with the same bytes as the request's body, to be sent in its place.
#[derive(Clone)]
pub(super) struct PacedBody(Arc<Mutex<Option<BoxStream<'static, Bytes>>>>);

impl PacedBody {
    pub fn new(chunks: BoxStream<'static, Bytes>) -> Self {
        Self(Arc::new(Mutex::new(Some(chunks))))
    }
}

/// For the providers of credentials.
pub(super) fn create_client_options(
    ca_bundle: Option<&[u8]>,
) -> object_store::Result<ClientOptions> {
    let options = ClientOptions::new()
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout(REQUEST_TIMEOUT)
        .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .with_pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT);
    let certificates = object_store::Certificate::from_pem_bundle(ca_bundle.unwrap_or_default())?;
    Ok(certificates.into_iter().fold(options, ClientOptions::with_root_certificate))
}

/// Gives successive S3 clients the same connections.
#[derive(Clone, Debug)]
pub(super) struct SharedConnector(pub HttpClient);

impl HttpConnector for SharedConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

/// The client sets TCP_NODELAY, and uses HTTP/1, with a connection for each request in flight.
pub(super) fn create_http_client(
    uses_tls: bool,
    ca_bundle: Option<&[u8]>,
    resolver: CachingResolver,
    check: Option<ConnectionCheck>,
) -> Result<HttpClient, reqwest::Error> {
    let create_builder = |timeout| {
        let certificates = reqwest::Certificate::from_pem_bundle(ca_bundle.unwrap_or_default())?;
        let mut builder = reqwest::Client::builder()
            .user_agent(concat!("flotilla/", env!("CARGO_PKG_VERSION")))
            .dns_resolver(resolver.clone())
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(timeout)
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
            .https_only(uses_tls)
            .no_gzip()
            .no_brotli()
            .no_zstd()
            .no_deflate()
            .http1_only();
        if let Some(check) = check.clone() {
            // Meanwhile the request takes any other connection that becomes free.
            builder = builder.connector_layer(AndThenLayer::new(move |connection| async move {
                check().await?;
                Ok::<_, tower::BoxError>(connection)
            }));
        }
        Ok::<_, reqwest::Error>(match uses_tls {
            true => builder.tls_certs_merge(certificates),
            false => builder.tls_certs_only(certificates),
        })
    };
    Ok(HttpClient::new(S3HttpService {
        plain_client: HttpClient::new(create_builder(REQUEST_TIMEOUT)?.build()?),
        paced_client: create_builder(PACED_REQUEST_TIMEOUT)?.build()?,
    }))
}

#[derive(Debug)]
struct S3HttpService {
    plain_client: HttpClient,
    paced_client: reqwest::Client,
}

fn get_operation(request: &HttpRequest) -> &'static str {
    match (request.method(), request.uri().query()) {
        (&Method::PUT, _) => "put",
        (&Method::GET, None) => "get",
        (&Method::GET, Some("session" | "session=")) => "session",
        (&Method::GET, Some(_)) => "list",
        _ => "delete",
    }
}

impl S3HttpService {
    async fn send_plain_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let expected_body = ExpectedBody::from_request(&request);
        let response = self.plain_client.execute(request).await?;
        let Some(expected_body) = expected_body.filter(|_| response.status().is_success()) else {
            return Ok(response);
        };
        let (parts, body) = response.into_parts();
        let bytes = body.bytes().await?;
        expected_body
            .check_body(&bytes)
            .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
        Ok(HttpResponse::from_parts(parts, bytes.into()))
    }
}

#[async_trait]
impl HttpService for S3HttpService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        metrics::counter!("flotilla_store_requests_total", "operation" => get_operation(&request))
            .increment(1);
        let paced_body = request.extensions().get::<PacedBody>();
        let Some(chunks) = paced_body.and_then(|body| body.0.lock().take()) else {
            return self.send_plain_request(request).await;
        };
        let (parts, _) = request.into_parts();
        let body = reqwest::Body::wrap_stream(chunks.map(Ok::<_, Infallible>));
        let request = self.paced_client.request(parts.method, parts.uri.to_string());
        let request = request.headers(parts.headers).body(body);
        let convert_error =
            |error: reqwest::Error| HttpError::new(HttpErrorKind::Unknown, error.without_url());
        let response: http::Response<_> = request.send().await.map_err(convert_error)?.into();
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}
