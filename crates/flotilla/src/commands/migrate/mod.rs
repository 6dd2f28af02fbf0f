//! `db migrate`: applies SQL files to many databases.
//!
//! Each database records its versions in the transaction that applies them. Their primary key makes a
//! repeated or concurrent attempt fail, so the command has no state of its own.

mod checksum;
mod directives;
mod files;
mod steps;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use flotilla_format::DatabaseName;
use serde::Serialize;
use serde_json::json;

use self::files::{Migration, read_migrations};
use self::steps::{ASSERTION_ERROR_PREFIX, Step};
use super::api::ApiClient;
use super::fleet::{BatchResult, Failures, FleetArguments, PermanentError, execute_batch};
use super::output::print_result;

const TABLE_DEFINITION: &str = "CREATE TABLE IF NOT EXISTS flotilla_migrations (version INTEGER \
    PRIMARY KEY, name TEXT NOT NULL, checksum TEXT NOT NULL, applied_at TEXT DEFAULT CURRENT_TIMESTAMP)";
#[derive(clap::Args)]
pub struct MigrateArguments {
    /// Has files whose names start with their version, such as 0001_users.sql
    directory: PathBuf,
    /// Migrate this many databases first, and stop if one of them fails
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    trial: usize,
    /// Stop after the trial
    #[arg(long)]
    trial_only: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

#[derive(Default, Serialize)]
struct Report {
    migrated_count: usize,
    up_to_date_count: usize,
    /// The databases that were not tried, because the command stopped after the trial.
    pending_count: usize,
    failures: Failures,
}

struct Migrator<'a> {
    client: &'a ApiClient,
    migrations: Vec<Migration>,
}

pub async fn migrate_databases(
    client: &ApiClient,
    arguments: MigrateArguments,
    is_json: bool,
) -> Result<()> {
    let MigrateArguments { directory, trial, trial_only, fleet } = arguments;
    let migrator = Migrator { client, migrations: read_migrations(&directory)? };
    let names = fleet.select_databases(client).await?;

    let mut report = Report::default();
    let check = async |name: &DatabaseName| migrator.find_pending_migrations(name).await;
    let mut pending = fleet.run_on_all("checking", &names, &mut report.failures, check).await;
    report.up_to_date_count = pending.extract_if(.., |_, migrations| migrations.is_empty()).count();
    pending.values().flatten().try_for_each(|migration| get_steps(migration).map(drop))?;

    let names: Vec<_> = pending.keys().cloned().collect();
    let (trial_names, other_names) = names.split_at(trial.min(names.len()));
    let migrate = async |name: &DatabaseName| migrator.migrate_database(name, &pending[name]).await;
    report.migrated_count =
        fleet.run_on_all("trial", trial_names, &mut report.failures, migrate).await.len();
    if trial_only || report.migrated_count < trial_names.len() {
        report.pending_count = other_names.len();
    } else {
        report.migrated_count +=
            fleet.run_on_all("migrating", other_names, &mut report.failures, migrate).await.len();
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

fn get_steps(migration: &Migration) -> Result<&[Step], PermanentError> {
    let Migration { path, steps, .. } = migration;
    steps.as_deref().map_err(|error| PermanentError(format!("cannot use {path}: {error:#}")))
}

impl Migrator<'_> {
    async fn find_pending_migrations(&self, name: &DatabaseName) -> Result<Vec<&Migration>> {
        let query = json!({"sql": "SELECT version, checksum FROM flotilla_migrations"});
        let BatchResult { step_results, step_errors } =
            execute_batch(self.client, name, vec![query]).await?;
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
                Some(&checksum) if migration.checksums.iter().any(|known| checksum == known) => {}
                Some(_) => {
                    let (path, checksum) = (&migration.path, &migration.checksums[0]);
                    let message = format!(
                        "{path} has changed since it was applied; its checksum is now {checksum}"
                    );
                    return Err(PermanentError(message).into());
                }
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
            let (Migration { version, path, .. }, checksum) = (migration, &migration.checksums[0]);
            let sql = format!(
                "INSERT INTO flotilla_migrations (version, checksum, name) VALUES ({version}, '{checksum}', ?)"
            );
            steps.push((None, json!({"sql": sql, "args": [{"type": "text", "value": path}]})));
            for Step { statement_number: number, sql } in get_steps(migration)? {
                steps.push((Some((path, number)), json!({"sql": sql, "want_rows": false})));
            }
        }
        steps.push((None, json!({"sql": "COMMIT"})));
        let (sources, statements): (Vec<_>, _) = steps.into_iter().unzip();
        let errors = execute_batch(self.client, name, statements).await?.step_errors;
        let failure =
            errors.into_iter().zip(sources).find_map(|(error, source)| Some((error?, source)));
        Ok(match failure {
            Some((mut error, Some((path, number)))) => {
                if let Some(problem) = error.message.strip_prefix(ASSERTION_ERROR_PREFIX) {
                    error.message = problem.trim_end_matches('\'').to_owned();
                }
                Err(error).context(format!("{path}, statement {number}"))
            }
            Some((error, None)) => Err(error.into()),
            None => Ok(()),
        })
    }
}
