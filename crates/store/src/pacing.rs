//! Spreads the bytes of bulk uploads over time, so that they build no queue in front of log uploads.

use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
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
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::s3::{CONNECT_TIMEOUT, IDLE_CONNECTION_TIMEOUT, REQUEST_TIMEOUT};

const CHUNK_BYTES: usize = 56 << 10;

#[derive(Debug)]
pub(crate) struct PacingConnector {
    pub bytes_per_second: NonZeroU64,
}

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
            bytes_per_second: self.bytes_per_second,
            next_send_time: Arc::new(Mutex::new(Instant::now())),
        }))
    }
}

#[derive(Debug)]
struct PacingService {
    plain_client: HttpClient,
    paced_client: reqwest::Client,
    bytes_per_second: NonZeroU64,
    /// Shared by all uploads.
    next_send_time: Arc<Mutex<Instant>>,
}

#[async_trait]
impl HttpService for PacingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() <= CHUNK_BYTES {
            return self.plain_client.execute(request).await;
        }
        let (parts, body) = request.into_parts();
        let bytes: Bytes = body.collect().await?.to_bytes();
        let (next_send_time, rate) =
            (self.next_send_time.clone(), self.bytes_per_second.get() as f64);
        let chunks = stream::iter((0..bytes.len()).step_by(CHUNK_BYTES)).then(move |start| {
            let chunk = bytes.slice(start..bytes.len().min(start + CHUNK_BYTES));
            let mut next_send_time = next_send_time.lock();
            // Timers are late by up to 2 ms, which must not lower the rate.
            let send_time = (*next_send_time).max(Instant::now() - Duration::from_millis(2));
            *next_send_time = send_time + Duration::from_secs_f64(chunk.len() as f64 / rate);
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
