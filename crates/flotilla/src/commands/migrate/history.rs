//! The table in which a database records its migrations.

use std::collections::BTreeMap;

use anyhow::Result;
use flotilla_format::DatabaseName;
use serde_json::{Value, json};

use super::files::Migration;
use super::steps::build_assertion;
use crate::commands::api::ApiClient;
use crate::commands::fleet::{BatchResult, PermanentError, execute_batch};

pub const TABLE_DEFINITION: &str = "CREATE TABLE IF NOT EXISTS flotilla_migrations (version INTEGER \
    PRIMARY KEY, name TEXT NOT NULL, checksum TEXT NOT NULL, applied_at TEXT DEFAULT CURRENT_TIMESTAMP)";

/// What one database has recorded, as its differences from a database that has all migrations.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct History {
    /// By the index of a migration: `None` if it is pending, or else the index of its recorded checksum.
    differences: BTreeMap<usize, Option<usize>>,
}

impl History {
    pub async fn read_from_database(
        client: &ApiClient,
        name: &DatabaseName,
        migrations: &[Migration],
    ) -> Result<Self> {
        let query = json!({"sql": "SELECT version, checksum FROM flotilla_migrations"});
        let BatchResult { step_results, step_errors } =
            execute_batch(client, name, vec![query]).await?;
        let error = step_errors.into_iter().flatten().next();
        if let Some(error) = error.filter(|error| !error.message.contains("no such table")) {
            return Err(error.into());
        }
        let rows = step_results.first().and_then(|result| result["rows"].as_array());
        let recorded: BTreeMap<_, _> = rows
            .into_iter()
            .flatten()
            .map(|row| (row[0]["value"].as_str(), &row[1]["value"]))
            .collect();
        let mut differences = BTreeMap::new();
        for (index, Migration { version, path, checksums, .. }) in migrations.iter().enumerate() {
            let find_checksum = |&checksum: &&Value| {
                checksums.iter().position(|known| checksum == known).ok_or_else(|| {
                    PermanentError(format!(
                        "{path} has changed since it was applied; its checksum is now {}",
                        checksums[0]
                    ))
                })
            };
            let checksum_index =
                recorded.get(&Some(&version.to_string())).map(find_checksum).transpose()?;
            if checksum_index != Some(0) {
                differences.insert(index, checksum_index);
            }
        }
        Ok(Self { differences })
    }

    pub fn list_pending<'a>(
        &self,
        migrations: &'a [Migration],
    ) -> impl Iterator<Item = &'a Migration> {
        let pending = self.differences.iter().filter(|(_, checksum)| checksum.is_none());
        pending.map(|(&index, _)| &migrations[index])
    }

    pub fn is_complete(&self) -> bool {
        self.differences.values().all(Option::is_some)
    }

    /// Returns a statement that fails unless the database still has the migrations that are not pending. It may
    /// have been restored or recreated since the read.
    pub fn build_precondition(&self, migrations: &[Migration]) -> Value {
        let applied = migrations.iter().enumerate().filter_map(|(index, migration)| {
            let checksum_index = self.differences.get(&index).copied().unwrap_or(Some(0))?;
            Some((migration.version, &migration.checksums[checksum_index]))
        });
        let sql = build_assertion(
            "SELECT 'flotilla_migrations has lost version ' || (entry.value ->> 0) \
             FROM json_each(?) AS entry WHERE NOT EXISTS (SELECT 1 FROM flotilla_migrations \
             WHERE version = entry.value ->> 0 AND checksum = entry.value ->> 1)",
        );
        let argument = json!(Vec::from_iter(applied)).to_string();
        json!({"sql": sql, "args": [{"type": "text", "value": argument}]})
    }
}

pub fn build_insertion(Migration { version, path, checksums, .. }: &Migration) -> Value {
    let sql = format!(
        "INSERT INTO flotilla_migrations (version, checksum, name) VALUES ({version}, '{}', ?)",
        checksums[0]
    );
    json!({"sql": sql, "args": [{"type": "text", "value": path}]})
}
