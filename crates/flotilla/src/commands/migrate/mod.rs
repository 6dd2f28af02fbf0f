//! `db migrate`: applies SQL files to many databases.
//!
//! Each database records its versions in the transaction that applies them. That transaction fails if the records
//! have changed since they were read, so an attempt can be repeated, and the command has no state of its own.

mod baseline;
mod checksum;
mod directives;
mod down_sections;
mod files;
mod history;
mod order;
mod report;
mod steps;
mod versions;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use flotilla_format::DatabaseName;
use serde_json::json;

use self::baseline::count_baseline_migrations;
use self::files::{Migration, read_migrations};
use self::history::{History, build_insertion};
use self::report::{Plan, Report};
use self::steps::{ASSERTION_ERROR_PREFIX, Step};
use super::api::ApiClient;
use super::exit::Failure;
use super::fleet::{FleetArguments, PermanentError, execute_batch, is_refusal};
use super::output::print_result;
use super::spool::Spool;

/// Fails if a `COMMIT` would, on a deferred key or a dropped parent. `RELEASE` first makes the node correct its count
/// of violations.
const COMMIT_CHECK: [&str; 4] = [
    "SAVEPOINT flotilla_commit_check",
    "RELEASE flotilla_commit_check",
    "PRAGMA foreign_keys = VERIFY",
    "PRAGMA dropped_parent_check",
];

#[derive(clap::Args)]
pub struct MigrateArguments {
    /// Has files whose names start with their version, such as 0001_users.sql
    directory: PathBuf,
    /// The last migration, by version or name, of the databases that have tables but that this command has never
    /// migrated, or `none`. The files up to it are recorded there, and do not run
    #[arg(long, value_name = "VERSION")]
    baseline: Option<String>,
    /// Only list the migrations that each database lacks
    #[arg(long, conflicts_with_all = ["dry_run", "trial", "trial_only"])]
    status: bool,
    /// List and run the migrations, but roll them back
    #[arg(long)]
    dry_run: bool,
    /// Migrate this many databases first, and stop if one of them fails
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    trial: usize,
    /// Stop after the trial
    #[arg(long)]
    trial_only: bool,
    #[command(flatten)]
    fleet: FleetArguments,
}

struct Migrator<'a> {
    client: &'a ApiClient,
    migrations: Vec<Migration>,
    baseline_count: Option<usize>,
    is_dry_run: bool,
    /// The databases in which an attempt may have committed.
    unconfirmed_names: RefCell<BTreeSet<DatabaseName>>,
}

pub async fn migrate_databases(
    client: &ApiClient,
    arguments: MigrateArguments,
    is_json: bool,
) -> Result<()> {
    let MigrateArguments { directory, baseline, status, dry_run, trial, trial_only, fleet } =
        arguments;
    let migrations = read_migrations(&directory)?;
    let baseline_count =
        baseline.map(|baseline| count_baseline_migrations(&baseline, &migrations)).transpose()?;
    let migrator = Migrator {
        client,
        migrations,
        baseline_count,
        is_dry_run: dry_run,
        unconfirmed_names: RefCell::default(),
    };
    let names = fleet.select_databases(client).await?;

    let plans = (status || dry_run).then(BTreeMap::new);
    let mut report = Report { plans, ..Report::default() };
    // There can be millions of databases, so each has only the index of its history among the distinct ones.
    let mut histories = Vec::<History>::new();
    let mut history_indexes = BTreeMap::<History, usize>::new();
    let (mut trial_inputs, mut other_inputs) = (BTreeMap::new(), Spool::new());
    let record_history = |name: DatabaseName, history: History| {
        if history.is_complete() {
            report.up_to_date_count += 1;
            return Ok(());
        }
        if let Some(plans) = &mut report.plans {
            plans.insert(name.clone(), Plan::new(&history, &migrator.migrations));
        }
        let index = history_indexes.entry(history).or_insert_with_key(|history| {
            histories.push(history.clone());
            histories.len() - 1
        });
        trial_inputs.insert(name, *index);
        let is_full = status || trial_inputs.len() > trial;
        let surplus = is_full.then(|| trial_inputs.pop_last()).flatten();
        surplus.map_or(Ok(()), |input| other_inputs.push_item(&input))
    };
    let inputs = names.read_items()?.map(|name| Ok((name?, ())));
    let check = async |name: &DatabaseName, _: &()| migrator.read_history(name).await;
    fleet.run_on_all("checking", inputs, &mut report.failures, check, record_history).await?;
    (histories.iter().flat_map(|history| history.list_pending(&migrator.migrations)))
        .try_for_each(|migration| get_steps(migration).map(drop))?;

    let migrate = async |name: &DatabaseName, index: &usize| {
        migrator.migrate_database(name, histories[*index].clone()).await
    };
    let (failures, trial_count) = (&mut report.failures, trial_inputs.len());
    let inputs = trial_inputs.into_iter().map(Ok);
    let mut success_count =
        fleet.run_on_all("trial", inputs, failures, migrate, |_, ()| Ok(())).await?;
    if status || trial_only || success_count < trial_count {
        report.pending_count = other_inputs.get_count();
    } else {
        let inputs = other_inputs.read_items()?;
        success_count +=
            fleet.run_on_all("migrating", inputs, failures, migrate, |_, ()| Ok(())).await?;
    }
    match dry_run {
        true => report.dry_run_count = Some(success_count),
        false => report.migrated_count = success_count,
    }
    let mut has_unknown_outcome = false;
    for name in migrator.unconfirmed_names.take() {
        if let Some(cause) = report.failures.get_mut(&name) {
            cause.push_str("; an attempt may have committed, so run the command again");
            has_unknown_outcome = true;
        }
    }
    print_result(is_json, &report, Report::format_text)?;
    ensure!(!has_unknown_outcome, Failure::OutcomeUnknown);
    ensure!(report.failures.is_empty(), "{} of the databases failed", report.failures.len());
    Ok(())
}

fn get_steps(migration: &Migration) -> Result<&[Step], PermanentError> {
    let Migration { path, steps, .. } = migration;
    steps.as_deref().map_err(|error| PermanentError(format!("cannot use {path}: {error:#}")))
}

impl Migrator<'_> {
    async fn read_history(&self, name: &DatabaseName) -> Result<History> {
        History::read_from_database(self.client, name, &self.migrations, self.baseline_count).await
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
        self.unconfirmed_names.borrow_mut().remove(name);
        Ok(())
    }

    /// Applies all pending migrations of `history` or none. The inner error is that of a statement.
    async fn apply_migrations(&self, name: &DatabaseName, history: &History) -> Result<Result<()>> {
        let mut steps = vec![(None, json!({"sql": "BEGIN IMMEDIATE"}))];
        let preparation = history.build_preparation(&self.migrations);
        steps.extend(preparation.into_iter().map(|statement| (None, statement)));
        let mut pending = history.list_pending(&self.migrations).peekable();
        while let Some(migration) = pending.next() {
            let path = &migration.path;
            steps.push((None, build_insertion(migration)));
            for Step { statement_number: number, sql } in get_steps(migration)? {
                steps.push((Some((path, Some(number))), json!({"sql": sql, "want_rows": false})));
            }
            // Otherwise a later file could give its orphans other parents, in those databases that lack both.
            if pending.peek().is_some() || self.is_dry_run {
                steps.extend(COMMIT_CHECK.map(|sql| (Some((path, None)), json!({"sql": sql}))));
            }
        }
        steps.push((None, json!({"sql": if self.is_dry_run { "ROLLBACK" } else { "COMMIT" }})));
        let (sources, statements): (Vec<_>, _) = steps.into_iter().unzip();
        let was_confirmed =
            !self.is_dry_run && self.unconfirmed_names.borrow_mut().insert(name.clone());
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
                Err(error).context(match number {
                    Some(number) => format!("{path}, statement {number}"),
                    None => format!("{path}, at its end"),
                })
            }
            Some((error, None)) => Err(error.into()),
            None => Ok(()),
        })
    }
}
