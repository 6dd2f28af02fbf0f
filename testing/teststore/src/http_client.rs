//! The HTTP client for control requests and for requests between processes.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub(crate) struct HttpClient {
    client: Client<HttpConnector, Full<Bytes>>,
}

impl HttpClient {
    pub fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(crate::server::IDLE_TIMEOUT / 2)
            .build(connector);
        Self { client }
    }

    /// Returns the response body, or an error unless the status is 2xx.
    pub async fn post(&self, url: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let exchange = async {
            let request = hyper::Request::post(url).body(Full::from(body))?;
            let response = self.client.request(request).await?;
            let status = response.status();
            let body = response.into_body().collect().await?.to_bytes();
            ensure!(status.is_success(), "status {status}: {}", String::from_utf8_lossy(&body));
            Ok(body)
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, exchange).await;
        result
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| format!("POST {url} failed"))
    }
}
