//! `db migrate`: applies SQL files to many databases.
//!
//! Each database records its versions in the transaction that applies them. Their primary key makes a
//! repeated or concurrent attempt fail, so the command has no state of its own.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flotilla_format::DatabaseName;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::api::{ApiClient, ApiError, ConnectError};
use super::database::list_databases;
use super::migration_files::{Migration, read_migrations};
use super::output::{print_result, start_count};

const TABLE_DEFINITION: &str = "CREATE TABLE IF NOT EXISTS flotilla_migrations (version INTEGER \
    PRIMARY KEY, name TEXT NOT NULL, checksum TEXT NOT NULL, applied_at TEXT DEFAULT CURRENT_TIMESTAMP)";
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

#[derive(clap::Args)]
pub struct MigrateArguments {
    /// Has files whose names start with their version, such as 0001_users.sql
    directory: PathBuf,
    /// Migrate only the databases whose names start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Migrate this many databases first, and stop if one of them fails
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    trial: usize,
    /// Stop after the trial
    #[arg(long)]
    trial_only: bool,
    /// Databases in progress at a time
    #[arg(long, value_name = "COUNT", default_value = "32")]
    concurrency: NonZeroUsize,
}

#[derive(Default, Serialize)]
struct Report {
    migrated_count: usize,
    up_to_date_count: usize,
    /// The databases that were not tried, because the command stopped after the trial.
    pending_count: usize,
    failures: BTreeMap<DatabaseName, String>,
}

#[derive(Deserialize)]
struct BatchResponse {
    result: BatchResult,
}

#[derive(Deserialize)]
struct BatchResult {
    step_results: Vec<Value>,
    step_errors: Vec<Option<ApiError>>,
}

struct Migrator<'a> {
    client: &'a ApiClient,
    migrations: Vec<Migration>,
    concurrency: usize,
}

pub async fn migrate_databases(
    client: &ApiClient,
    arguments: MigrateArguments,
    is_json: bool,
) -> Result<()> {
    let MigrateArguments { directory, prefix, trial, trial_only, concurrency } = arguments;
    let migrations = read_migrations(&directory)?;
    let migrator = Migrator { client, migrations, concurrency: concurrency.get() };
    let databases = list_databases(client).await?.namespaces.into_iter();
    let names: Vec<_> = databases
        .map(|database| database.name)
        .filter(|name| name.as_str().starts_with(&prefix))
        .collect();
    ensure!(prefix.is_empty() || !names.is_empty(), "no database has the prefix {prefix:?}");

    let mut report = Report::default();
    let check = async |name: &DatabaseName| migrator.find_pending_migrations(name).await;
    let mut pending = migrator.run_on_all("checking", &names, &mut report, check).await;
    report.up_to_date_count = pending.extract_if(.., |_, migrations| migrations.is_empty()).count();

    let names: Vec<_> = pending.keys().cloned().collect();
    let (trial_names, other_names) = names.split_at(trial.min(names.len()));
    let migrate = async |name: &DatabaseName| migrator.migrate_database(name, &pending[name]).await;
    report.migrated_count =
        migrator.run_on_all("trial", trial_names, &mut report, migrate).await.len();
    if trial_only || report.migrated_count < trial_names.len() {
        report.pending_count = other_names.len();
    } else {
        report.migrated_count +=
            migrator.run_on_all("migrating", other_names, &mut report, migrate).await.len();
    }
    print_result(is_json, &report, format_report)?;
    ensure!(report.failures.is_empty(), "{} of the databases failed", report.failures.len());
    Ok(())
}

fn format_report(report: &Report) -> String {
    let Report { migrated_count, up_to_date_count, pending_count, failures } = report;
    let lines: String = failures.iter().map(|(name, cause)| format!("{name}: {cause}\n")).collect();
    format!(
        "{lines}Migrated: {migrated_count}. Up to date: {up_to_date_count}. Failed: {}. Not tried \
         after the trial: {pending_count}.",
        failures.len()
    )
}

/// Returns whether the error is that of the network or of an overloaded or failing node.
fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<ApiError>() {
        Some(error) => TRANSIENT_CODES.contains(&error.code.as_str()),
        None => !error.is::<ChangedFile>(),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0} has changed since it was applied")]
struct ChangedFile(String);

impl Migrator<'_> {
    /// Returns the results of `operation`, and adds its errors to `report`.
    async fn run_on_all<T>(
        &self,
        message: &'static str,
        names: &[DatabaseName],
        report: &mut Report,
        operation: impl AsyncFn(&DatabaseName) -> Result<T>,
    ) -> BTreeMap<DatabaseName, T> {
        let progress = start_count(names.len() as u64, message);
        let run_with_retries = async |name| {
            let (start_time, mut delay) = (Instant::now(), MIN_RETRY_DELAY);
            loop {
                match operation(name).await {
                    Err(error) if is_transient(&error) && start_time.elapsed() < RETRY_TIMEOUT => {}
                    result => return (name, result),
                }
                tokio::time::sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        };
        let mut results =
            stream::iter(names).map(run_with_retries).buffer_unordered(self.concurrency);
        let mut outputs = BTreeMap::new();
        while let Some((name, result)) = results.next().await {
            progress.inc(1);
            match result {
                Ok(output) => drop(outputs.insert(name.clone(), output)),
                Err(error) => {
                    let is_disconnected = error.is::<ConnectError>();
                    report.failures.insert(name.clone(), format!("{error:#}"));
                    // Each of the others would wait for `RETRY_TIMEOUT` too.
                    if is_disconnected {
                        for name in names.iter().filter(|name| !outputs.contains_key(name)) {
                            report.failures.entry(name.clone()).or_insert(format!("{error:#}"));
                        }
                        break;
                    }
                }
            }
        }
        outputs
    }

    /// Runs `statements` up to the first that fails. The end of the request rolls back an open transaction.
    async fn execute_batch(
        &self,
        name: &DatabaseName,
        statements: Vec<Value>,
    ) -> Result<BatchResult> {
        let build_step = |(index, statement): (usize, Value)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"stmt": statement, "condition": condition})
        };
        let steps: Vec<_> = statements.into_iter().enumerate().map(build_step).collect();
        let (path, body) = (format!("db/{name}/v1/batch"), json!({"batch": {"steps": steps}}));
        Ok(self.client.post_json::<BatchResponse>(&path, &body).await?.result)
    }

    async fn find_pending_migrations(&self, name: &DatabaseName) -> Result<Vec<&Migration>> {
        let query = json!({"sql": "SELECT version, checksum FROM flotilla_migrations"});
        let BatchResult { step_results, step_errors } =
            self.execute_batch(name, vec![query]).await?;
        let error = step_errors.into_iter().flatten().next();
        if let Some(error) = error.filter(|error| !error.message.contains("no such table")) {
            return Err(error.into());
        }
        let rows = step_results.first().and_then(|result| result["rows"].as_array());
        let checksums: BTreeMap<_, _> = rows
            .into_iter()
            .flatten()
            .map(|row| (row[0]["value"].as_str(), &row[1]["value"]))
            .collect();
        let mut pending = Vec::new();
        for migration in &self.migrations {
            match checksums.get(&Some(&migration.version.to_string())) {
                Some(&checksum) if *checksum == migration.checksum => {}
                Some(_) => return Err(ChangedFile(migration.file_name.clone()).into()),
                None => pending.push(migration),
            }
        }
        Ok(pending)
    }

    async fn migrate_database(&self, name: &DatabaseName, pending: &[&Migration]) -> Result<()> {
        let mut pending = pending.to_vec();
        while !pending.is_empty() {
            let Err(error) = self.apply_migrations(name, &pending).await? else { break };
            // An attempt with an unknown outcome, or another process, may have applied some.
            let remaining = self.find_pending_migrations(name).await?;
            if remaining.len() >= pending.len() {
                return Err(error);
            }
            pending = remaining;
        }
        Ok(())
    }

    /// Applies all of `migrations` or none. The inner error is that of a statement.
    async fn apply_migrations(
        &self,
        name: &DatabaseName,
        migrations: &[&Migration],
    ) -> Result<Result<()>> {
        let mut steps =
            Vec::from(["BEGIN IMMEDIATE", TABLE_DEFINITION].map(|sql| (None, json!({"sql": sql}))));
        for &migration in migrations {
            let Migration { version, file_name, checksum, statements } = migration;
            let sql = format!(
                "INSERT INTO flotilla_migrations (version, checksum, name) VALUES ({version}, '{checksum}', ?)"
            );
            steps.push((None, json!({"sql": sql, "args": [{"type": "text", "value": file_name}]})));
            for (sql, number) in statements.iter().zip(1..) {
                steps.push((Some((file_name, number)), json!({"sql": sql, "want_rows": false})));
            }
        }
        steps.push((None, json!({"sql": "COMMIT"})));
        let (sources, statements): (Vec<_>, _) = steps.into_iter().unzip();
        let errors = self.execute_batch(name, statements).await?.step_errors;
        let failure =
            errors.into_iter().zip(sources).find_map(|(error, source)| Some((error?, source)));
        Ok(match failure {
            Some((error, Some((file_name, number)))) => {
                Err(error).context(format!("{file_name}, statement {number}"))
            }
            Some((error, None)) => Err(error.into()),
            None => Ok(()),
        })
    }
}
