//! A small client for one node's client port.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{Client as HttpClient, Error as HttpError};
use hyper_util::rt::TokioExecutor;
use serde_json::{Value, json};

use crate::WAIT_TIMEOUT;

#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub headers: hyper::HeaderMap,
    pub body: Bytes,
}

impl Response {
    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    pub fn parse_json(&self) -> Result<Value> {
        serde_json::from_slice(&self.body).with_context(|| {
            format!("status {}, body is not JSON: {}", self.status, self.get_text())
        })
    }

    /// Fails unless the status is 200.
    pub fn require_success(self) -> Result<Self> {
        ensure!(self.status == 200, "status {}: {}", self.status, self.get_text());
        Ok(self)
    }
}

/// Samples by series, as in `name{label="value"}`.
#[derive(Clone, Debug)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Metrics {
    /// Returns 0 for an absent series, because a counter appears at its first increment.
    pub fn get_value(&self, series: &str) -> f64 {
        self.0.get(series).copied().unwrap_or(0.0)
    }
}

/// Returns whether an error of `Client` means that the request was never sent.
pub fn is_connect_error(error: &anyhow::Error) -> bool {
    error.downcast_ref::<HttpError>().is_some_and(HttpError::is_connect)
}

pub fn build_execute_request(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

/// Returns a pipeline body that executes `statements` on a new stream and closes it.
pub fn build_pipeline(statements: &[&str]) -> Value {
    let requests = statements.iter().map(|sql| build_execute_request(sql));
    json!({"requests": requests.chain([json!({"type": "close"})]).collect::<Vec<_>>()})
}

#[derive(Clone)]
pub struct Client {
    http: HttpClient<HttpConnector, Full<Bytes>>,
    url: String,
    token: Option<String>,
    timeout: Duration,
}

impl Client {
    /// `url` has the form `http://HOST:PORT`.
    pub fn new(url: String, token: Option<&str>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let http = HttpClient::builder(TokioExecutor::new()).build(connector);
        Self { http, url, token: token.map(str::to_owned), timeout: WAIT_TIMEOUT }
    }

    pub fn with_token(&self, token: Option<&str>) -> Self {
        Self { token: token.map(str::to_owned), ..self.clone() }
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Fails only if no complete response arrives within the timeout.
    pub async fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Result<Response> {
        let url = format!("{}{path}", self.url);
        let mut request = hyper::Request::builder().method(method).uri(&url);
        if let Some(token) = &self.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let request = request.body(Full::new(body.into()))?;
        let exchange = async {
            let (head, body) = self.http.request(request).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            anyhow::Ok(Response { status: head.status.as_u16(), headers: head.headers, body })
        };
        let result = tokio::time::timeout(self.timeout, exchange).await;
        result
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| format!("{method} {url}"))
    }

    /// Fails unless the status is 200.
    pub async fn get_json(&self, path: &str) -> Result<Value> {
        self.send_request("GET", path, &[], "").await?.require_success()?.parse_json()
    }

    pub async fn post_json(&self, path: &str, body: &Value) -> Result<Response> {
        self.send_request("POST", path, &[("content-type", "application/json")], body.to_string())
            .await
    }

    pub async fn send_pipeline(&self, database: &str, body: &Value) -> Result<Response> {
        self.post_json(&format!("/db/{database}/v3/pipeline"), body).await
    }

    /// Executes `statements` in one pipeline, and fails if any does. Returns the rows of the last
    /// statement, with integers as JSON numbers and blobs as base64 strings.
    pub async fn execute_sql(
        &self,
        database: &str,
        statements: &[&str],
    ) -> Result<Vec<Vec<Value>>> {
        let response = self.send_pipeline(database, &build_pipeline(statements)).await?;
        let body = response.require_success()?.parse_json()?;
        let mut rows = &Value::Null;
        for (index, sql) in statements.iter().enumerate() {
            let result = &body["results"][index];
            ensure!(result["type"] == "ok", "statement {sql:.200} failed: {result}");
            rows = &result["response"]["result"]["rows"];
        }
        let rows: Vec<Vec<Value>> = serde_json::from_value(rows.clone())?;
        rows.iter().map(|row| row.iter().map(decode_value).collect()).collect()
    }

    /// Returns the first column of the first row.
    pub async fn query_integer(&self, database: &str, sql: &str) -> Result<i64> {
        let rows = self.execute_sql(database, &[sql]).await?;
        let value = rows.first().and_then(|row| row.first()?.as_i64());
        value.with_context(|| format!("{sql} returned {rows:?}, expected an integer"))
    }

    pub async fn create_database(&self, name: &str) -> Result<()> {
        let path = format!("/v1/namespaces/{name}/create");
        self.post_json(&path, &json!({})).await?.require_success().map(drop)
    }

    pub async fn delete_database(&self, name: &str) -> Result<()> {
        let path = format!("/v1/namespaces/{name}");
        self.send_request("DELETE", &path, &[], "").await?.require_success().map(drop)
    }

    pub async fn describe_database(&self, name: &str) -> Result<Value> {
        self.get_json(&format!("/v1/namespaces/{name}")).await
    }

    pub async fn get_status(&self) -> Result<Value> {
        self.get_json("/v1/status").await
    }

    pub async fn check_health(&self) -> Result<()> {
        self.send_request("GET", "/health?strict", &[], "").await?.require_success().map(drop)
    }

    pub async fn get_metrics(&self) -> Result<Metrics> {
        let text =
            self.send_request("GET", "/metrics", &[], "").await?.require_success()?.get_text();
        let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        });
        Ok(Metrics(samples.collect()))
    }
}

fn decode_value(value: &Value) -> Result<Value> {
    Ok(match value["type"].as_str() {
        Some("integer") => value["value"]
            .as_str()
            .context("a Hrana integer must be a string")?
            .parse::<i64>()?
            .into(),
        Some("blob") => value["base64"].clone(),
        _ => value["value"].clone(),
    })
}
