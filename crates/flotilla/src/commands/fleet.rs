//! Runs SQL on many databases, with bounded concurrency and retries.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flotilla_format::DatabaseName;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};

use super::api::{ApiClient, ApiError, BrokenConnection, ConnectError};
use super::database::list_databases;
use super::output::start_count;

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
    pub async fn select_databases(&self, client: &ApiClient) -> Result<Vec<DatabaseName>> {
        let prefix = &self.prefix;
        // A wrong URL is reported at once.
        let is_retryable = |error: &anyhow::Error| {
            error.is::<BrokenConnection>() || error.is::<ApiError>() && is_transient(error)
        };
        let list =
            run_with_retries(async || list_databases(client, false).await, is_retryable).await?;
        let databases = list.namespaces.into_iter();
        let names: Vec<_> = databases
            .map(|database| database.name)
            .filter(|name| name.as_str().starts_with(prefix))
            .collect();
        ensure!(prefix.is_empty() || !names.is_empty(), "no database has the prefix {prefix:?}");
        Ok(names)
    }

    /// Returns the results of `operation`, and adds its errors to `failures`.
    pub async fn run_on_all<T>(
        &self,
        message: &'static str,
        names: &[DatabaseName],
        failures: &mut Failures,
        operation: impl AsyncFn(&DatabaseName) -> Result<T>,
    ) -> BTreeMap<DatabaseName, T> {
        let progress = start_count(names.len() as u64, message);
        let run_operation = async |name| {
            (name, run_with_retries(async || operation(name).await, is_transient).await)
        };
        let mut results =
            stream::iter(names).map(run_operation).buffer_unordered(self.concurrency.get());
        let mut outputs = BTreeMap::new();
        while let Some((name, result)) = results.next().await {
            progress.inc(1);
            match result {
                Ok(output) => drop(outputs.insert(name.clone(), output)),
                Err(error) => {
                    let is_disconnected = error.is::<ConnectError>();
                    failures.insert(name.clone(), format!("{error:#}"));
                    // Each of the others would wait for `RETRY_TIMEOUT` too.
                    if is_disconnected {
                        for name in names.iter().filter(|name| !outputs.contains_key(*name)) {
                            failures.entry(name.clone()).or_insert(format!("{error:#}"));
                        }
                        break;
                    }
                }
            }
        }
        outputs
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
