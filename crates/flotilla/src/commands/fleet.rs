//! Runs SQL on many databases, with bounded concurrency and retries.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flotilla_format::DatabaseName;
use flotilla_server::responses::NamespaceList;
use futures::stream::{FuturesUnordered, StreamExt};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::api::{ApiClient, ApiError, BrokenConnection, ConnectError};
use super::database::LIST_PAGE_SIZE;
use super::output::{start_count, start_spinner};
use super::spool::Spool;

/// How long an operation on one database is repeated after transient errors.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const TRANSIENT_CODES: &[&str] = &[
    "NOT_READY",
    "OUTCOME_UNKNOWN",
    "OUT_OF_MEMORY",
    "OVERLOADED",
    "QUEUE_TIMEOUT",
    "RATE_LIMITED",
    "TOO_MANY_REQUESTS",
    "UNAVAILABLE",
];

pub type Failures = BTreeMap<DatabaseName, String>;

/// An error of the command itself, which a retry would repeat.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PermanentError(pub String);

#[derive(clap::Args)]
pub struct FleetArguments {
    /// Select only the databases whose names start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Databases in progress at a time
    #[arg(long, value_name = "COUNT", default_value = "32")]
    concurrency: NonZeroUsize,
}

#[derive(Deserialize)]
struct BatchResponse {
    result: BatchResult,
}

#[derive(Deserialize)]
pub struct BatchResult {
    pub step_results: Vec<Value>,
    pub step_errors: Vec<Option<ApiError>>,
}

impl FleetArguments {
    pub async fn select_databases(&self, client: &ApiClient) -> Result<Spool<DatabaseName>> {
        let prefix = &self.prefix;
        // A wrong URL is reported at once.
        let is_retryable = |error: &anyhow::Error| {
            error.is::<BrokenConnection>() || error.is::<ApiError>() && is_transient(error)
        };
        let (mut names, mut after, progress) = (Spool::new(), None, start_spinner("listing"));
        loop {
            let fetch_page = async || {
                let request = client.build_request(Method::GET, "v1/namespaces");
                let request =
                    request.query(&[("limit", LIST_PAGE_SIZE)]).query(&[("after", &after)]);
                client.fetch_json(request.query(&[("prefix", prefix)])).await
            };
            let page: NamespaceList = run_with_retries(fetch_page, is_retryable).await?;
            page.namespaces.iter().try_for_each(|database| names.push_item(&database.name))?;
            progress.set_message(format!("listing: {} databases,", names.get_count()));
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        ensure!(
            prefix.is_empty() || names.get_count() > 0,
            "no database has the prefix {prefix:?}"
        );
        Ok(names)
    }

    /// Runs `operation` on each database of `inputs`, passes its results to `consume`, and adds its errors to
    /// `failures`. Returns the number of results.
    pub async fn run_on_all<I, T>(
        &self,
        message: &'static str,
        mut inputs: impl ExactSizeIterator<Item = Result<(DatabaseName, I)>>,
        failures: &mut Failures,
        operation: impl AsyncFn(&DatabaseName, &I) -> Result<T>,
        mut consume: impl FnMut(DatabaseName, T) -> Result<()>,
    ) -> Result<usize> {
        let progress = start_count(inputs.len() as u64, message);
        let run_operation = async |(name, input)| {
            let result =
                run_with_retries(async || operation(&name, &input).await, is_transient).await;
            (name, result)
        };
        let (mut operations, mut running_names) = (FuturesUnordered::new(), BTreeSet::new());
        let mut success_count = 0;
        loop {
            for input in inputs.by_ref().take(self.concurrency.get() - operations.len()) {
                let (name, input) = input?;
                running_names.insert(name.clone());
                operations.push(run_operation((name, input)));
            }
            let Some((name, result)) = operations.next().await else { return Ok(success_count) };
            progress.inc(1);
            running_names.remove(&name);
            let error = match result {
                Ok(output) => {
                    success_count += 1;
                    consume(name, output)?;
                    continue;
                }
                Err(error) => error,
            };
            failures.insert(name, format!("{error:#}"));
            // Each of the others would wait for `RETRY_TIMEOUT` too.
            if error.is::<ConnectError>() {
                let other_names = inputs.map(|input| input.map(|(name, _)| name));
                for name in running_names.into_iter().map(Ok).chain(other_names) {
                    failures.insert(name?, format!("{error:#}"));
                }
                return Ok(success_count);
            }
        }
    }
}

async fn run_with_retries<T>(
    operation: impl AsyncFn() -> Result<T>,
    is_retryable: impl Fn(&anyhow::Error) -> bool,
) -> Result<T> {
    let (start_time, mut delay) = (Instant::now(), MIN_RETRY_DELAY);
    loop {
        match operation().await {
            Err(error) if is_retryable(&error) && start_time.elapsed() < RETRY_TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// Returns whether the error is that of the network or of an overloaded or failing node.
fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<ApiError>() {
        // The message names the node unless the database has passed its own limit.
        Some(error) if error.code == "SQLITE_NOMEM" => error.message.contains("the node"),
        Some(error) => TRANSIENT_CODES.contains(&error.code.as_str()),
        None => !error.is::<PermanentError>(),
    }
}

/// Returns whether the request that failed with `error` has had no effect.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    error.is::<ConnectError>()
        || error.downcast_ref::<ApiError>().is_some_and(|error| error.code != "OUTCOME_UNKNOWN")
}

/// Runs `statements` up to the first that fails. The end of the request rolls back an open transaction.
pub async fn execute_batch(
    client: &ApiClient,
    name: &DatabaseName,
    statements: Vec<Value>,
) -> Result<BatchResult> {
    let build_step = |(index, statement): (usize, Value)| {
        let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
        json!({"stmt": statement, "condition": condition})
    };
    let steps: Vec<_> = statements.into_iter().enumerate().map(build_step).collect();
    let (path, body) = (format!("db/{name}/v1/batch"), json!({"batch": {"steps": steps}}));
    Ok(client.post_json::<BatchResponse>(&path, &body).await?.result)
}
