//! The HTTP client of the commands.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use flotilla_server::responses::Namespace;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::exit::Failure;
use super::output::start_spinner;
use crate::node::ADMIN_TOKEN_VARIABLE;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Twice the time for which a node holds a request by default. Transfers and `post_json` have no timeout here.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// The first probe opens the connection of all later ones, before the node can reach its limit on connections.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(44);

#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct ApiArguments {
    /// Client port of any node
    #[arg(long, global = true, env = "FLOTILLA_URL", default_value = "http://127.0.0.1:8080")]
    #[arg(value_parser = parse_url)]
    pub url: Url,

    /// Admin token; `shell` and `db export` also accept a database's token
    #[arg(long, global = true, env = ADMIN_TOKEN_VARIABLE, hide_env_values = true)]
    token: Option<String>,

    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

pub fn parse_url(text: &str) -> Result<Url> {
    let expectation = "expected a URL such as http://HOST:PORT";
    let mut url = Url::parse(text).context(expectation)?;
    ensure!(matches!(url.scheme(), "http" | "https"), expectation);
    ensure!(!url.path().starts_with("/db/"), "{expectation}, without /db/NAME/");
    url.set_path(&format!("{}/", url.path().trim_end_matches('/')));
    Ok(url)
}

/// An error response of a node.
#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{message} ({code})")]
pub struct ApiError {
    pub message: String,
    pub code: String,
}

pub struct ApiClient {
    http: reqwest::Client,
    url: Url,
    /// Set whenever the connection accepts a further part of an upload.
    pub has_upload_progressed: Arc<AtomicBool>,
}

impl ApiClient {
    pub fn new(arguments: &ApiArguments) -> Result<Self> {
        let token = arguments.token.as_deref().map(str::trim).filter(|token| !token.is_empty());
        let token = token
            .with_context(|| format!("no token: set {ADMIN_TOKEN_VARIABLE} or pass --token"))?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .context("the token has an invalid character")?;
        authorization.set_sensitive(true);
        let mut builder = reqwest::Client::builder();
        if arguments.url.scheme() == "http" {
            // Loading the system's certificates takes longer than most commands.
            builder = builder.tls_certs_only([]);
        }
        let http = builder
            .default_headers(HeaderMap::from_iter([(AUTHORIZATION, authorization)]))
            .connect_timeout(CONNECT_TIMEOUT)
            // It would also end an upload that a node does not read, because the import waits or builds an index.
            .tcp_user_timeout(None)
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Self { http, url: arguments.url.clone(), has_upload_progressed: Arc::default() })
    }

    pub fn get_url(&self, path: &str) -> String {
        format!("{}{path}", self.url)
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_transfer_request(method, path).timeout(REQUEST_TIMEOUT)
    }

    /// Sends a request for a copy inside the cluster, and shows `activity` until its result arrives.
    pub async fn post_transfer(
        &self,
        path: &str,
        body: &Value,
        activity: &'static str,
    ) -> Result<Namespace> {
        let _spinner = start_spinner(activity);
        self.fetch_transfer_result(self.build_transfer_request(Method::POST, path).json(body)).await
    }

    pub fn build_transfer_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.get_url(path))
    }

    /// Fails if the node stops answering during `step`, which may itself take an hour. The kernel of a paused
    /// node keeps its connections alive.
    pub async fn run_while_responsive<T>(&self, step: impl Future<Output = T>) -> Result<T> {
        let wait_until_unresponsive = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                // The timeout on connecting counts too, since a paused node's accept queue can be full.
                let probe = self.http.get(self.get_url("version")).timeout(PROBE_TIMEOUT).send();
                self.has_upload_progressed.store(false, Relaxed);
                // An upload may have taken the node's last connection.
                if probe.await.is_err_and(|error| error.is_timeout())
                    && !self.has_upload_progressed.load(Relaxed)
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            output = step => Ok(output),
            () = wait_until_unresponsive => Err(anyhow!("{} has not answered a probe before its timeout", self.url)),
        }
    }

    /// Sends an import or a fork, which may still take effect after its node has stopped answering.
    pub async fn fetch_transfer_result<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T> {
        self.run_while_responsive(self.fetch_json(request))
            .await
            .context(Failure::OutcomeUnknown)?
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.fetch_json(self.build_request(Method::GET, path)).await
    }

    /// It has no timeout of its own, since a database's statements may run for any time. The node enforces one.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &serde_json::Value,
    ) -> Result<T> {
        let response = self.fetch_json(self.build_transfer_request(Method::POST, path).json(body));
        self.run_while_responsive(response).await.unwrap_or_else(|error| {
            let error = BrokenConnection { url: self.url.to_string(), cause: error.to_string() };
            Err(error).context(Failure::OutcomeUnknown)
        })
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let request = request.build()?;
        let is_write = request.method() != Method::GET;
        let body = self.execute_request(request).await?.bytes().await;
        let body = body.map_err(|error| self.describe_network_error(error, is_write))?;
        serde_json::from_slice(&body)
            .with_context(|| format!("the response of {} is not that of a node", self.url))
    }

    /// Returns the response if its status is a success.
    pub async fn execute_request(&self, request: reqwest::Request) -> Result<Response> {
        let is_write = request.method() != Method::GET;
        let response = self.http.execute(request).await;
        let response = response.map_err(|error| self.describe_network_error(error, is_write))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        // A response that is not a node's own may come from a proxy that had forwarded the request.
        let (is_unknown, error) = match response.json::<ApiError>().await {
            Ok(error) => (error.code == "OUTCOME_UNKNOWN", error.into()),
            Err(_) => (status.is_server_error(), anyhow!("{} responded with {status}", self.url)),
        };
        Err(if is_write && is_unknown { error.context(Failure::OutcomeUnknown) } else { error })
    }

    fn describe_network_error(&self, error: reqwest::Error, is_write: bool) -> anyhow::Error {
        let is_unsent = error.is_connect();
        let cause = anyhow::Error::from(error).root_cause().to_string();
        if is_unsent {
            return anyhow::Error::new(ConnectError { url: self.url.to_string(), cause });
        }
        let error = anyhow::Error::new(BrokenConnection { url: self.url.to_string(), cause });
        if is_write { error.context(Failure::OutcomeUnknown) } else { error }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the connection to {url} failed: {cause}")]
pub struct BrokenConnection {
    url: String,
    cause: String,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "cannot connect to {url}: {cause}; set FLOTILLA_URL or pass --url, or SSL_CERT_FILE for a private certificate"
)]
pub struct ConnectError {
    url: String,
    cause: String,
}
