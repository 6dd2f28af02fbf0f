//! `db check`: runs SQLite's integrity and foreign key checks on many databases.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use flotilla_format::DatabaseName;
use flotilla_transfer::{LIST_VIRTUAL_TABLES, describe_missing_module};
use serde::Serialize;
use serde_json::{Value, json};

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
    let inputs = names.read_items()?.map(|name| Ok((name?, ())));
    let check = async |name: &DatabaseName, _: &()| find_problems(client, name).await;
    let record_problems = |name, problems: Vec<_>| {
        report.problems.extend((!problems.is_empty()).then_some((name, problems)));
        Ok(())
    };
    let checked_count =
        fleet.run_on_all("checking", inputs, &mut report.failures, check, record_problems).await?;
    report.intact_count = checked_count - report.problems.len();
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
        LIST_VIRTUAL_TABLES.to_owned(),
        format!("PRAGMA integrity_check({MAX_PROBLEMS_PER_CHECK})"),
        format!("{foreign_key_query} LIMIT {MAX_PROBLEMS_PER_CHECK}"),
    ];
    let result =
        execute_batch(client, name, statements.map(|sql| json!({"sql": sql})).into()).await?;
    let mut steps = result.step_results.iter().map(list_texts);
    let mut problems: Vec<_> =
        steps.next().into_iter().flatten().filter_map(describe_missing_module).collect();
    problems.extend(
        steps.flatten().flat_map(str::lines).filter(|line| *line != "ok").map(str::to_owned),
    );
    if let Some(error) = result.step_errors.into_iter().flatten().next() {
        ensure!(error.code == "SQLITE_CORRUPT" || !problems.is_empty(), error);
        problems.push(error.to_string());
    }
    Ok(problems)
}

/// Returns a problem of a unique index on an expression or with a condition. An import cannot rebuild such an index if
/// its rows conflict, as they can after `PRAGMA case_sensitive_like` or `ADD COLUMN` in another version of SQLite.
pub async fn find_inconsistent_index(
    client: &ApiClient,
    name: &DatabaseName,
) -> Result<Option<String>> {
    const QUERY: &str = "WITH tables AS MATERIALIZED (
            SELECT DISTINCT master.name FROM sqlite_schema AS master, pragma_index_list(master.name) AS list,
                pragma_index_info(list.name) AS info
            WHERE type = 'table' AND list.\"unique\" AND (partial OR info.cid = -2 OR info.cid IN (
                SELECT cid FROM pragma_table_xinfo(master.name) WHERE hidden = 2)))
        SELECT integrity_check FROM tables, pragma_integrity_check(name) WHERE integrity_check GLOB '* index *' LIMIT 1";
    let result = execute_batch(client, name, vec![json!({"sql": QUERY})]).await?;
    Ok(result.step_results.iter().flat_map(list_texts).next().map(str::to_owned))
}

/// Returns the first column of a statement's result.
fn list_texts(result: &Value) -> impl Iterator<Item = &str> {
    result["rows"].as_array().into_iter().flatten().filter_map(|row| row[0]["value"].as_str())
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
