//! `db migrate`: applies SQL files to many databases.
//!
//! Each database records its versions in the transaction that applies them. Their primary key makes a
//! repeated or concurrent attempt fail, and an assertion one that would skip a file, so the command has no state
//! of its own.

mod checksum;
mod directives;
mod down_sections;
mod files;
mod history;
mod steps;
mod versions;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use flotilla_format::DatabaseName;
use serde::Serialize;
use serde_json::json;

use self::files::{Migration, read_migrations};
use self::history::{History, TABLE_DEFINITION, build_insertion};
use self::steps::{ASSERTION_ERROR_PREFIX, Step};
use super::api::ApiClient;
use super::exit::Failure;
use super::fleet::{Failures, FleetArguments, PermanentError, execute_batch, is_refusal};
use super::output::{format_database_line, print_result};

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
    /// The databases in which an attempt may have committed.
    unconfirmed_names: RefCell<BTreeSet<DatabaseName>>,
}

pub async fn migrate_databases(
    client: &ApiClient,
    arguments: MigrateArguments,
    is_json: bool,
) -> Result<()> {
    let MigrateArguments { directory, trial, trial_only, fleet } = arguments;
    let migrator = Migrator {
        client,
        migrations: read_migrations(&directory)?,
        unconfirmed_names: RefCell::default(),
    };
    let names = fleet.select_databases(client).await?;

    let mut report = Report::default();
    let check = async |name: &DatabaseName| migrator.read_history(name).await;
    let mut histories = fleet.run_on_all("checking", &names, &mut report.failures, check).await;
    report.up_to_date_count = histories.extract_if(.., |_, history| history.is_complete()).count();
    (histories.values().flat_map(|history| history.list_pending(&migrator.migrations)))
        .try_for_each(|migration| get_steps(migration).map(drop))?;

    let names: Vec<_> = histories.keys().cloned().collect();
    let (trial_names, other_names) = names.split_at(trial.min(names.len()));
    let migrate =
        async |name: &DatabaseName| migrator.migrate_database(name, histories[name].clone()).await;
    report.migrated_count =
        fleet.run_on_all("trial", trial_names, &mut report.failures, migrate).await.len();
    if trial_only || report.migrated_count < trial_names.len() {
        report.pending_count = other_names.len();
    } else {
        report.migrated_count +=
            fleet.run_on_all("migrating", other_names, &mut report.failures, migrate).await.len();
    }
    let mut has_unknown_outcome = false;
    for name in migrator.unconfirmed_names.take() {
        if let Some(cause) = report.failures.get_mut(&name) {
            cause.push_str("; an attempt may have committed, so run the command again");
            has_unknown_outcome = true;
        }
    }
    print_result(is_json, &report, format_report)?;
    ensure!(!has_unknown_outcome, Failure::OutcomeUnknown);
    ensure!(report.failures.is_empty(), "{} of the databases failed", report.failures.len());
    Ok(())
}

fn format_report(report: &Report) -> String {
    let Report { migrated_count, up_to_date_count, pending_count, failures } = report;
    let lines: String =
        failures.iter().map(|(name, cause)| format_database_line(name, cause)).collect();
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
    async fn read_history(&self, name: &DatabaseName) -> Result<History> {
        History::read_from_database(self.client, name, &self.migrations).await
    }

    async fn migrate_database(&self, name: &DatabaseName, mut history: History) -> Result<()> {
        while !history.is_complete() {
            let Err(error) = self.apply_migrations(name, &history).await? else { break };
            // An attempt with an unknown outcome, another process or a restore may have changed it.
            let previous = std::mem::replace(&mut history, self.read_history(name).await?);
            self.unconfirmed_names.borrow_mut().remove(name);
            if history == previous {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Applies all pending migrations of `history` or none. The inner error is that of a statement.
    async fn apply_migrations(&self, name: &DatabaseName, history: &History) -> Result<Result<()>> {
        let mut steps =
            Vec::from(["BEGIN IMMEDIATE", TABLE_DEFINITION].map(|sql| (None, json!({"sql": sql}))));
        steps.push((None, history.build_precondition(&self.migrations)));
        for migration in history.list_pending(&self.migrations) {
            let path = &migration.path;
            steps.push((None, build_insertion(migration)));
            for Step { statement_number: number, sql } in get_steps(migration)? {
                steps.push((Some((path, number)), json!({"sql": sql, "want_rows": false})));
            }
        }
        steps.push((None, json!({"sql": "COMMIT"})));
        let (sources, statements): (Vec<_>, _) = steps.into_iter().unzip();
        let was_confirmed = self.unconfirmed_names.borrow_mut().insert(name.clone());
        let result = execute_batch(self.client, name, statements).await;
        if was_confirmed && result.as_ref().is_err_and(is_refusal) {
            self.unconfirmed_names.borrow_mut().remove(name);
        }
        let errors = result?.step_errors;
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
