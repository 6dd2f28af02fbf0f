//! Sends the body of a request that has the extension `PacedBody` in timed chunks.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use tokio::time::Instant;

use crate::s3::{CONNECT_TIMEOUT, IDLE_CONNECTION_TIMEOUT, REQUEST_TIMEOUT};

const CHUNK_BYTES: usize = 56 << 10;

#[derive(Clone)]
pub(crate) struct PacedBody {
    pub duration: Duration,
}

#[derive(Debug)]
pub(crate) struct PacingConnector;

impl HttpConnector for PacingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let paced_client = reqwest::Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REQUEST_TIMEOUT)
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .http1_only()
            .build()
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(PacingService {
            plain_client: ReqwestConnector::default().connect(options)?,
            paced_client,
        }))
    }
}

#[derive(Debug)]
struct PacingService {
    plain_client: HttpClient,
    paced_client: reqwest::Client,
}

#[async_trait]
impl HttpService for PacingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(&PacedBody { duration }) = request.extensions().get() else {
            return self.plain_client.execute(request).await;
        };
        let (parts, body) = request.into_parts();
        let bytes: Bytes = body.collect().await?.to_bytes();
        let start_time = Instant::now();
        let chunks = stream::iter((0..bytes.len()).step_by(CHUNK_BYTES)).then(move |start| {
            let chunk = bytes.slice(start..bytes.len().min(start + CHUNK_BYTES));
            let send_time = start_time + duration.mul_f64(start as f64 / bytes.len() as f64);
            async move {
                tokio::time::sleep_until(send_time).await;
                Ok::<_, Infallible>(chunk)
            }
        });
        let request = self.paced_client.request(parts.method, parts.uri.to_string());
        let request = request.headers(parts.headers).body(reqwest::Body::wrap_stream(chunks));
        let convert_error =
            |error: reqwest::Error| HttpError::new(HttpErrorKind::Unknown, error.without_url());
        let response: http::Response<_> = request.send().await.map_err(convert_error)?.into();
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}
