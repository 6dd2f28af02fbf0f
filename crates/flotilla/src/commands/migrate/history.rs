//! The table in which a database records its migrations.

use anyhow::Result;
use flotilla_format::DatabaseName;
use serde_json::{Value, json};

use super::baseline::{
    OTHER_HISTORY_QUERY, OtherHistory, list_applied_queries, list_recreated_tables,
};
use super::files::Migration;
use super::steps::build_assertion;
use crate::commands::api::ApiClient;
use crate::commands::fleet::{BatchResult, PermanentError, execute_batch};

const RECORDS_QUERY: &str = "SELECT json_group_array(json_array(version, name, checksum) \
    ORDER BY version, name) FROM flotilla_migrations";

#[derive(serde::Deserialize)]
struct Record {
    version: i64,
    name: String,
    checksum: String,
}

/// What a database has, and what it needs. Most databases have equal values.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct History {
    /// The result of `RECORDS_QUERY`.
    records_json: String,
    /// The result of `OTHER_HISTORY_QUERY`.
    other_history_json: Option<String>,
    /// How many of the first migrations are to be recorded without running.
    pub baseline_count: usize,
    /// The indexes of the migrations that are to run.
    pending_indexes: Vec<usize>,
}

/// Runs `queries` until one names something that the database lacks, and returns their first columns.
async fn query_values(
    client: &ApiClient,
    name: &DatabaseName,
    queries: &[&str],
) -> Result<Vec<Vec<String>>> {
    let statements = queries.iter().map(|sql| json!({"sql": sql})).collect();
    let BatchResult { step_results, step_errors } = execute_batch(client, name, statements).await?;
    let error = step_errors.into_iter().flatten().next();
    let is_missing =
        |message: &str| message.contains("no such table") || message.contains("no such column");
    if let Some(error) = error.filter(|error| !is_missing(&error.message)) {
        return Err(error.into());
    }
    let list_values = |result: &Value| {
        let rows = result["rows"].as_array()?.iter();
        Some(rows.filter_map(|row| Some(row[0]["value"].as_str()?.to_owned())).collect())
    };
    Ok(step_results.iter().map_while(list_values).collect())
}

/// Returns the indexes of the `migrations` that lack a record. A file keeps its record if it is renamed.
fn find_pending_indexes(mut records: Vec<Record>, migrations: &[Migration]) -> Result<Vec<usize>> {
    let mut indexes = Vec::from_iter(0..migrations.len());
    indexes.retain(|&index| {
        let Migration { version, checksums, .. } = &migrations[index];
        let is_match =
            |record: &Record| record.version == *version && checksums.contains(&record.checksum);
        let record_index = records.iter().position(is_match);
        record_index.map(|record_index| records.swap_remove(record_index)).is_none()
    });
    let conflicts = indexes.iter().flat_map(|&index| {
        let migration = &migrations[index];
        let records = records.iter().filter(|record| record.version == migration.version);
        records.map(move |record| (migration, record))
    });
    // Of several files with the record's version, the one with its name is the likeliest to have been edited.
    match conflicts.min_by_key(|(migration, record)| migration.path != record.name) {
        Some((Migration { path, checksums, .. }, _)) => Err(PermanentError(format!(
            "{path} has changed since it was applied; its checksum is now {}",
            checksums[0]
        )))?,
        None => Ok(indexes),
    }
}

async fn check_recreated_tables(
    client: &ApiClient,
    name: &DatabaseName,
    first: &Migration,
) -> Result<()> {
    for table in list_recreated_tables(first) {
        let query = format!("SELECT 1 FROM {table} LIMIT 1");
        if !query_values(client, name, &[&query]).await?.concat().is_empty() {
            Err(PermanentError(format!(
                "{} would recreate {table}, which has rows, so it may have run already; \
                 pass the last applied file as --baseline VERSION, or --baseline none",
                first.path
            )))?;
        }
    }
    Ok(())
}

fn build_table_definition(key: &str) -> String {
    format!(
        "CREATE TABLE IF NOT EXISTS flotilla_migrations (version INTEGER, name TEXT NOT NULL, \
         checksum TEXT NOT NULL, applied_at TEXT DEFAULT CURRENT_TIMESTAMP, PRIMARY KEY ({key}))"
    )
}

impl History {
    /// `baseline_count` applies only to a database that has tables, but not `flotilla_migrations`.
    pub async fn read_from_database(
        client: &ApiClient,
        name: &DatabaseName,
        migrations: &[Migration],
        baseline_count: Option<usize>,
    ) -> Result<Self> {
        let results = query_values(client, name, &[OTHER_HISTORY_QUERY, RECORDS_QUERY]).await?;
        let mut values = results.into_iter().map(|mut values| values.pop());
        let (other_history_json, records_json) = (values.next().flatten(), values.next().flatten());
        let baseline_count = match (&records_json, &other_history_json) {
            (None, Some(sources)) => {
                let sources: Vec<_> = serde_json::from_str(sources)?;
                let mut lists = [Vec::new(), Vec::new()];
                for (list, queries) in lists.iter_mut().zip(list_applied_queries(&sources)) {
                    for query in queries {
                        list.extend(query_values(client, name, &[query]).await?.concat());
                    }
                }
                let [entries, cumulative_entries] = lists;
                let applied_count = (OtherHistory { sources, entries, cumulative_entries })
                    .count_applied_migrations(baseline_count, migrations)
                    .map_err(|error| PermanentError(error.to_string()))?;
                if baseline_count.is_none() {
                    check_recreated_tables(client, name, &migrations[0]).await?;
                }
                applied_count
            }
            _ => 0,
        };
        let records_json = records_json.unwrap_or_else(|| "[]".to_owned());
        let records = serde_json::from_str(&records_json).map_err(|error| {
            PermanentError(format!("flotilla_migrations has an invalid row: {error}"))
        })?;
        let pending_indexes = find_pending_indexes(records, migrations)?.split_off(baseline_count);
        Ok(Self { records_json, other_history_json, baseline_count, pending_indexes })
    }

    pub fn list_pending<'a>(
        &self,
        migrations: &'a [Migration],
    ) -> impl Iterator<Item = &'a Migration> {
        self.pending_indexes.iter().map(|&index| &migrations[index])
    }

    pub fn is_complete(&self) -> bool {
        self.pending_indexes.is_empty() && self.baseline_count == 0
    }

    /// Returns the statements that precede the pending migrations in their transaction. They fail if another
    /// run, an earlier attempt or a restore has changed the database since the read.
    pub fn build_preparation(&self, migrations: &[Migration]) -> Vec<Value> {
        let precondition = build_assertion(&format!(
            "SELECT 'the recorded migrations have changed' \
             WHERE ({RECORDS_QUERY}) != ?1 OR ?1 = '[]' AND ({OTHER_HISTORY_QUERY}) IS NOT ?2"
        ));
        let arguments = [Some(&self.records_json), self.other_history_json.as_ref()].map(|text| {
            text.map_or(json!({"type": "null"}), |text| json!({"type": "text", "value": text}))
        });
        let mut statements = vec![
            json!({"sql": build_table_definition("version")}),
            json!({"sql": precondition, "args": arguments}),
        ];
        let baseline = &migrations[..self.baseline_count];
        let shares_version = |migration: &Migration| {
            migrations.iter().filter(|other| other.version == migration.version).count() > 1
        };
        if baseline.iter().chain(self.list_pending(migrations)).any(shares_version) {
            let conversion = [
                "CREATE TEMP TABLE flotilla_records AS SELECT version, name, checksum, applied_at FROM flotilla_migrations",
                "DROP TABLE flotilla_migrations",
                &build_table_definition("version, name"),
                "INSERT INTO flotilla_migrations SELECT * FROM temp.flotilla_records",
                "DROP TABLE temp.flotilla_records",
            ];
            statements.extend(conversion.map(|sql| json!({"sql": sql})));
        }
        statements.extend(baseline.iter().map(build_insertion));
        statements
    }
}

pub fn build_insertion(Migration { version, path, checksums, .. }: &Migration) -> Value {
    let sql = format!(
        "INSERT INTO flotilla_migrations (version, checksum, name) VALUES ({version}, '{}', ?)",
        checksums[0]
    );
    json!({"sql": sql, "args": [{"type": "text", "value": path}]})
}
