//! `db check`: runs SQLite's integrity and foreign key checks on many databases.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use flotilla_format::DatabaseName;
use serde::Serialize;
use serde_json::json;

use super::api::ApiClient;
use super::exit::Failure;
use super::fleet::{Failures, FleetArguments, execute_batch};
use super::output::{format_database_line, print_result};

const MAX_PROBLEMS_PER_CHECK: usize = 10;

#[derive(Default, Serialize)]
struct Report {
    intact_count: usize,
    problems: BTreeMap<DatabaseName, Vec<String>>,
    /// The databases that could not be checked.
    failures: Failures,
}

/// Returns a query for one text for each violation in `source`, which has the pragma's columns.
pub fn build_foreign_key_query(source: &str) -> String {
    format!(
        "SELECT ifnull('row ' || rowid, 'a row') || ' of ' || \"table\" || ' has no parent in ' || parent \
         FROM {source}"
    )
}

/// Returns a query for one text for each problem in `source`, which has the pragma's only column.
pub fn build_integrity_query(source: &str) -> String {
    format!(
        "WITH report (line) AS (SELECT * FROM {source}) SELECT line FROM report WHERE line != 'ok'"
    )
}

pub async fn check_databases(
    client: &ApiClient,
    fleet: FleetArguments,
    is_json: bool,
) -> Result<()> {
    let (names, mut report) = (fleet.select_databases(client).await?, Report::default());
    let check = async |name: &DatabaseName| find_problems(client, name).await;
    report.problems = fleet.run_on_all("checking", &names, &mut report.failures, check).await;
    report.intact_count = report.problems.extract_if(.., |_, problems| problems.is_empty()).count();
    print_result(is_json, &report, format_report)?;
    ensure!(report.problems.is_empty(), Failure::DatabasesDamaged(report.problems.len()));
    ensure!(
        report.failures.is_empty(),
        "{} of the databases could not be checked",
        report.failures.len()
    );
    Ok(())
}

async fn find_problems(client: &ApiClient, name: &DatabaseName) -> Result<Vec<String>> {
    let foreign_key_query = build_foreign_key_query("pragma_foreign_key_check");
    let statements = [
        format!("PRAGMA integrity_check({MAX_PROBLEMS_PER_CHECK})"),
        format!("{foreign_key_query} LIMIT {MAX_PROBLEMS_PER_CHECK}"),
    ];
    let result =
        execute_batch(client, name, statements.map(|sql| json!({"sql": sql})).into()).await?;
    let rows = result.step_results.iter().filter_map(|result| result["rows"].as_array()).flatten();
    let lines = rows.filter_map(|row| row[0]["value"].as_str()).flat_map(str::lines);
    let mut problems: Vec<_> = lines.filter(|line| *line != "ok").map(str::to_owned).collect();
    if let Some(error) = result.step_errors.into_iter().flatten().next() {
        ensure!(error.code == "SQLITE_CORRUPT" || !problems.is_empty(), error);
        problems.push(error.to_string());
    }
    Ok(problems)
}

fn format_report(Report { intact_count, problems, failures }: &Report) -> String {
    let entries =
        problems.iter().flat_map(|(name, lines)| lines.iter().map(move |line| (name, line)));
    let lines: String =
        entries.chain(failures).map(|(name, line)| format_database_line(name, line)).collect();
    format!(
        "{lines}Intact: {intact_count}. Damaged: {}. Not checked: {}.",
        problems.len(),
        failures.len()
    )
}
