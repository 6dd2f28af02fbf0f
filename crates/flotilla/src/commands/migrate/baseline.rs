//! Decides which migrations a database has that another tool has migrated.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use flotilla_sqlite::lexer::{Lexer, Token};

use super::files::Migration;
use super::versions::parse_version;

/// Selects the signs of another tool as a JSON array: its tables, or a `user_version`. It is NULL
/// for a database without tables of its own, which needs every migration.
pub const OTHER_HISTORY_QUERY: &str = r"WITH tables AS (
      SELECT lower(name) AS name, name LIKE '%migration%' OR name LIKE '%schema_history'
        OR name LIKE '%schema%version%' OR name LIKE '%db_version%'
        OR lower(name) IN ('alembic_version', 'atlas_schema_revisions', 'databasechangelog',
          'schema_info', 'sequelizemeta', 'versioninfo') AS is_history
      FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite\_%' ESCAPE '\'
        AND name != 'flotilla_migrations')
    SELECT (SELECT json_group_array(name) FROM (SELECT name FROM tables WHERE is_history
        UNION SELECT 'PRAGMA user_version' FROM pragma_user_version WHERE user_version != 0))
    FROM (SELECT count(*) FILTER (WHERE NOT is_history) AS table_count FROM tables) WHERE table_count > 0";

/// For the tables of known tools, the query for the names or versions that they have applied.
const APPLIED_QUERIES: &[(&str, &str)] = &[
    ("__diesel_schema_migrations", "SELECT version FROM __diesel_schema_migrations"),
    (
        "_prisma_migrations",
        "SELECT migration_name FROM _prisma_migrations WHERE finished_at NOT NULL AND rolled_back_at IS NULL",
    ),
    ("_sqlx_migrations", "SELECT version FROM _sqlx_migrations WHERE success"),
    ("d1_migrations", "SELECT name FROM d1_migrations"),
    ("flyway_schema_history", "SELECT version FROM flyway_schema_history WHERE success"),
    (
        "goose_db_version",
        "SELECT version_id FROM (SELECT version_id, is_applied, max(id) FROM goose_db_version GROUP BY 1) WHERE is_applied",
    ),
    ("gorp_migrations", "SELECT id FROM gorp_migrations"),
    // golang-migrate marks a version that has failed as dirty. The tables of other tools lack that column, and get the outer one.
    (
        "schema_migrations",
        "SELECT version FROM schema_migrations WHERE NOT EXISTS \
         (SELECT 1 FROM (SELECT 0 AS dirty) WHERE EXISTS (SELECT 1 FROM schema_migrations WHERE dirty))",
    ),
];

/// Like `APPLIED_QUERIES`, for the versions that stand for all earlier ones too. Only golang-migrate has `dirty`.
const CUMULATIVE_QUERIES: &[(&str, &str)] = &[
    (
        "flyway_schema_history",
        "SELECT version FROM flyway_schema_history WHERE success AND type LIKE '%BASELINE'",
    ),
    ("schema_migrations", "SELECT version FROM schema_migrations WHERE NOT dirty"),
];

/// What another tool has left in a database.
pub struct OtherHistory {
    /// Its tables, or `PRAGMA user_version`.
    pub sources: Vec<String>,
    /// The names or versions that known tools have recorded as applied.
    pub entries: Vec<String>,
    /// Those of `entries` that stand for all earlier versions too.
    pub cumulative_entries: Vec<String>,
}

/// Returns the queries for `OtherHistory::entries`, and those for its `cumulative_entries`.
pub fn list_applied_queries(sources: &[String]) -> [Vec<&'static str>; 2] {
    let is_present = |table: &str| sources.iter().any(|source| source == table);
    [APPLIED_QUERIES, CUMULATIVE_QUERIES].map(|queries| {
        queries.iter().filter(|(table, _)| is_present(table)).map(|(_, sql)| *sql).collect()
    })
}

/// Returns the tables that `migration` drops without reading them, and creates again. A file that starts a schema
/// in this way shows that it has run, in a database without any history.
pub fn list_recreated_tables(migration: &Migration) -> Vec<&str> {
    let steps = migration.steps.iter().flatten();
    let tokens: Vec<_> = steps.flat_map(|step| Lexer::new(&step.sql)).collect();
    let is_recreated = |index: &usize| {
        let is_name =
            |token: &Token| token.get_name().eq_ignore_ascii_case(&tokens[*index].get_name());
        let is_creation = |[keyword, name, parenthesis]: &[Token; 3]| {
            keyword.is_any(&["TABLE", "EXISTS"]) && is_name(name) && parenthesis.is("(")
        };
        let mut keywords = tokens[index - 4..*index].iter().zip(["DROP", "TABLE", "IF", "EXISTS"]);
        keywords.all(|(token, keyword)| token.is(keyword))
            && !tokens[..*index].iter().any(is_name)
            && tokens[*index..].array_windows().any(is_creation)
    };
    (4..tokens.len()).filter(is_recreated).map(|index| tokens[index].text).collect()
}

/// Returns whether `entry` is the path of `migration`, its name without the suffix, or its version.
fn is_named_by(migration: &Migration, entry: &str) -> bool {
    let name_rest = migration.path.strip_prefix(entry).filter(|_| !entry.is_empty());
    name_rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '/']))
        || entry.bytes().all(|byte| byte.is_ascii_digit())
            && parse_version(entry).is_ok_and(|version| version == migration.version)
}

/// Returns how many of `migrations` the argument of `--baseline` declares as applied.
pub fn count_baseline_migrations(baseline: &str, migrations: &[Migration]) -> Result<usize> {
    match migrations.iter().rposition(|migration| is_named_by(migration, baseline)) {
        Some(index) => Ok(index + 1),
        None if baseline.eq_ignore_ascii_case("none") => Ok(0),
        None => bail!(
            "--baseline is {baseline}, expected the version or the name of a migration, or none"
        ),
    }
}

impl OtherHistory {
    /// Returns how many of `migrations` the database has, unless that is unknown or contradicts its history.
    pub fn count_applied_migrations(
        &self,
        baseline_count: Option<usize>,
        migrations: &[Migration],
    ) -> Result<usize> {
        let is_listed = |index: &usize| {
            self.entries.iter().any(|entry| is_named_by(&migrations[*index], entry))
        };
        let listed: BTreeSet<_> = (0..migrations.len()).filter(is_listed).collect();
        let sources = self.sources.join(" and ");
        // An entry that has only the version of a file may be that file under an earlier name.
        let is_ambiguous = self.entries.iter().any(|entry| {
            let version = parse_version(&entry.to_ascii_lowercase()).ok();
            !migrations.iter().any(|migration| is_named_by(migration, entry))
                && migrations.iter().any(|migration| Some(migration.version) == version)
        });
        let (Some(&last_index), false) = (listed.last(), is_ambiguous) else {
            ensure!(
                baseline_count.is_some() || self.sources.is_empty(),
                "another tool has recorded migrations in {sources}, so the files may have run already; \
                 pass the last applied one as --baseline VERSION, or --baseline none"
            );
            return Ok(baseline_count.unwrap_or(0));
        };
        let cumulative_version =
            self.cumulative_entries.iter().filter_map(|entry| parse_version(entry).ok()).max();
        let is_missing = |index: &usize| {
            !listed.contains(index) && Some(migrations[*index].version) > cumulative_version
        };
        if let Some(index) = (0..last_index).find(is_missing) {
            bail!(
                "{sources} lists {} but not the earlier {}, which no --baseline describes; apply or record it there first",
                migrations[last_index].path,
                migrations[index].path
            );
        }
        let last_path = &migrations[last_index].path;
        ensure!(
            baseline_count == Some(last_index + 1),
            "another tool has applied the files up to {last_path}, according to {sources}; pass --baseline {last_path}"
        );
        Ok(last_index + 1)
    }
}
