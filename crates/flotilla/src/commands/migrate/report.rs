//! The result of `db migrate`.

use std::collections::BTreeMap;

use flotilla_format::DatabaseName;
use serde::Serialize;

use super::files::Migration;
use super::history::History;
use crate::commands::fleet::Failures;
use crate::commands::output::format_database_line;

#[derive(Default, Serialize)]
pub struct Report<'a> {
    pub migrated_count: usize,
    /// The databases in which a dry run has succeeded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dry_run_count: Option<usize>,
    pub up_to_date_count: usize,
    /// The databases that lack migrations, and were not tried.
    pub pending_count: usize,
    pub failures: Failures,
    /// Present if the command changes nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plans: Option<BTreeMap<DatabaseName, Plan<'a>>>,
}

/// What a run would do to one database.
#[derive(Serialize)]
pub struct Plan<'a> {
    /// The last of the files that it would only record.
    baseline: Option<&'a str>,
    pending: Vec<&'a str>,
}

impl<'a> Plan<'a> {
    pub fn new(history: &History, migrations: &'a [Migration]) -> Self {
        let get_path = |migration: &'a Migration| &*migration.path;
        Self {
            baseline: migrations[..history.baseline_count].last().map(get_path),
            pending: history.list_pending(migrations).map(get_path).collect(),
        }
    }

    fn format_text(&self) -> String {
        let baseline = self.baseline.map(|path| format!("baseline {path}"));
        let pending =
            (!self.pending.is_empty()).then(|| format!("pending {}", self.pending.join(", ")));
        Vec::from_iter(baseline.into_iter().chain(pending)).join("; ")
    }
}

impl Report<'_> {
    pub fn format_text(&self) -> String {
        let Self {
            migrated_count,
            dry_run_count,
            up_to_date_count,
            pending_count,
            failures,
            plans,
        } = self;
        let plan_lines = plans
            .iter()
            .flatten()
            .map(|(name, plan)| format_database_line(name, &plan.format_text()));
        let failure_lines = failures.iter().map(|(name, cause)| format_database_line(name, cause));
        let lines: String = plan_lines.chain(failure_lines).collect();
        let counts = format!("Up to date: {up_to_date_count}. Failed: {}.", failures.len());
        let untried = format!("Not tried after the trial: {pending_count}.");
        match (dry_run_count, plans) {
            (Some(count), _) => {
                format!("{lines}Migrated and rolled back: {count}. {counts} {untried}")
            }
            (None, Some(_)) => format!("{lines}Pending: {pending_count}. {counts}"),
            (None, None) => format!("{lines}Migrated: {migrated_count}. {counts} {untried}"),
        }
    }
}
