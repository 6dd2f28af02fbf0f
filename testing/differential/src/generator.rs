//! Random statements whose results do not depend on the query plan. The generator does not track the
//! schema, so some statements fail, and their errors are compared too.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const TABLES: [&str; 3] = ["alpha", "beta", "gamma"];
const WORDS: [&str; 8] = ["log", "page", "shard", "epoch", "seal", "slot", "layer", "node"];
const MAX_ID: u32 = 400;

const AUXILIARY_SCHEMA: [&str; 5] = [
    "CREATE VIRTUAL TABLE documents USING fts5(body)",
    "CREATE VIRTUAL TABLE ranges USING rtree(id, low, high)",
    "CREATE TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT, entry)",
    "CREATE TABLE parents(id INTEGER PRIMARY KEY)",
    "CREATE TABLE children(id INTEGER PRIMARY KEY,
         parent_id REFERENCES parents ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
];

pub(crate) struct Generator {
    rng: StdRng,
    has_schema: bool,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), has_schema: false }
    }

    /// Returns the statements of one request.
    pub fn generate_statements(&mut self, is_in_transaction: bool) -> Vec<String> {
        if !std::mem::replace(&mut self.has_schema, true) {
            let mut statements = vec![self.generate_auto_vacuum()];
            statements.extend(AUXILIARY_SCHEMA.map(String::from));
            statements.extend(TABLES.map(|table| self.generate_create_table(table)));
            return statements;
        }
        match self.rng.random_range(0..100) {
            // The mode is connection state until VACUUM applies it, so the two share a request.
            0..2 if !is_in_transaction => vec![self.generate_auto_vacuum(), "VACUUM".to_owned()],
            2..5 => {
                let table = self.choose(&TABLES);
                vec![format!("DROP TABLE {table}"), self.generate_create_table(table)]
            }
            5..10 => vec![
                "SAVEPOINT large".to_owned(),
                self.generate_bulk_insert(),
                self.generate_change(),
                "ROLLBACK TO large".to_owned(),
                "RELEASE large".to_owned(),
            ],
            10..20 if is_in_transaction => {
                vec![self.choose(&["COMMIT", "COMMIT", "ROLLBACK"]).into()]
            }
            _ => (0..self.rng.random_range(1..6)).map(|_| self.generate_statement()).collect(),
        }
    }

    fn generate_statement(&mut self) -> String {
        match self.rng.random_range(0..100) {
            0..35 => self.generate_change(),
            35..40 => self.generate_bulk_insert(),
            40..55 => self.generate_auxiliary_change(),
            55..77 => self.generate_query(),
            77..85 => self.generate_schema_change(),
            85..89 => self.generate_maintenance(),
            _ => self
                .choose(&[
                    "BEGIN",
                    "BEGIN IMMEDIATE",
                    "COMMIT",
                    "END",
                    "ROLLBACK",
                    "SAVEPOINT point",
                    "RELEASE point",
                    "ROLLBACK TO point",
                ])
                .to_owned(),
        }
    }

    fn generate_auto_vacuum(&mut self) -> String {
        format!("PRAGMA auto_vacuum = {}", self.choose(&["NONE", "FULL", "INCREMENTAL"]))
    }

    fn generate_create_table(&mut self, table: &str) -> String {
        let options = self.choose(&["", "", "WITHOUT ROWID"]);
        format!(
            "CREATE TABLE {table}(id INTEGER PRIMARY KEY, number INTEGER CHECK (number % 97 != 13), \
             label TEXT, payload) {options}"
        )
    }

    fn generate_change(&mut self) -> String {
        let (table, filter) = (self.choose(&TABLES), self.generate_filter());
        let (id, number) = (self.generate_id(), self.rng.random_range(-1000..1000));
        let (word, payload) = (self.choose(&WORDS), self.generate_payload());
        let row = format!(
            "{table}(id, number, label, payload) VALUES ({id}, {number}, '{word}', {payload})"
        );
        match self.rng.random_range(0..8) {
            0..3 => {
                let resolution = self.choose(&["ABORT", "REPLACE", "IGNORE", "ROLLBACK"]);
                format!("INSERT OR {resolution} INTO {row}")
            }
            3 => format!(
                "INSERT INTO {row} ON CONFLICT DO UPDATE SET number = number + 1 RETURNING *"
            ),
            4 => format!("UPDATE {table} SET number = number + {number} WHERE {filter}"),
            5 | 6 => {
                format!("UPDATE {table} SET payload = {payload}, label = '{word}' WHERE {filter}")
            }
            _ => format!("DELETE FROM {table} WHERE {filter}"),
        }
    }

    /// Often writes more pages than SQLite's cache holds, which it then spills before the commit.
    fn generate_bulk_insert(&mut self) -> String {
        let (table, word, first_id) =
            (self.choose(&TABLES), self.choose(&WORDS), self.generate_id());
        let (last_id, size) =
            (first_id + self.rng.random_range(1..150), self.rng.random_range(1..3000));
        format!(
            "INSERT OR REPLACE INTO {table}(id, number, label, payload) WITH RECURSIVE ids(id) AS \
             (SELECT {first_id} UNION ALL SELECT id + 1 FROM ids WHERE id < {last_id}) \
             SELECT id, id * 97, '{word}' || id, printf('%.*c', {size}, char(65 + id % 26)) FROM ids"
        )
    }

    fn generate_auxiliary_change(&mut self) -> String {
        let (id, parent_id) = (self.generate_id(), self.rng.random_range(0..4));
        let words: Vec<_> =
            (0..self.rng.random_range(1..200)).map(|_| self.choose(&WORDS)).collect();
        let body = words.join(" ");
        match self.rng.random_range(0..12) {
            0..4 => {
                format!("INSERT OR REPLACE INTO documents(rowid, body) VALUES ({id}, '{body}')")
            }
            4 => format!("DELETE FROM documents WHERE rowid BETWEEN {id} AND {id} + 20"),
            5 | 6 => {
                format!("INSERT OR REPLACE INTO ranges VALUES ({id}, {id}, {id} + {})", words.len())
            }
            7..10 => format!("INSERT OR IGNORE INTO parents VALUES ({parent_id})"),
            10 => format!("INSERT INTO children(parent_id) VALUES ({parent_id})"),
            _ => format!("DELETE FROM parents WHERE id = {parent_id}"),
        }
    }

    fn generate_query(&mut self) -> String {
        let (table, other_table) = (self.choose(&TABLES), self.choose(&TABLES));
        let (filter, word, id) = (self.generate_filter(), self.choose(&WORDS), self.generate_id());
        match self.rng.random_range(0..9) {
            0 => format!("SELECT * FROM {table} WHERE {filter} ORDER BY id"),
            // This text repeats, so it runs from the statement cache across schema changes.
            1 => format!("SELECT * FROM {table} ORDER BY id LIMIT 3"),
            2 => format!(
                "SELECT label, count(*), sum(length(payload)) FROM {table} GROUP BY 1 ORDER BY 1"
            ),
            3 => format!("SELECT id FROM {table} ORDER BY payload DESC, id LIMIT 20"),
            4 => {
                format!("SELECT count(*) FROM {table} AS x JOIN {other_table} AS y USING (number)")
            }
            5 => format!("SELECT rowid FROM documents('\"{word} {word}\"') ORDER BY rowid"),
            6 => format!("SELECT id FROM ranges WHERE low <= {id} AND high >= {id} ORDER BY id"),
            7 => format!("SELECT json_group_array(number ORDER BY id) FROM {table} WHERE {filter}"),
            _ => "SELECT * FROM pragma_user_version, pragma_auto_vacuum".to_owned(),
        }
    }

    fn generate_schema_change(&mut self) -> String {
        let (table, column) = (self.choose(&TABLES), self.choose(&["number", "label", "payload"]));
        match self.rng.random_range(0..7) {
            0 | 1 => format!("CREATE INDEX {table}_{column} ON {table}({column})"),
            2 => format!("DROP INDEX IF EXISTS {table}_{column}"),
            3 => format!("ALTER TABLE {table} ADD COLUMN extra DEFAULT {}", self.generate_id()),
            4 => format!("ALTER TABLE {table} DROP COLUMN extra"),
            5 => format!(
                "CREATE TRIGGER {table}_audit AFTER INSERT ON {table} WHEN new.id % 10 = 0 \
                 BEGIN INSERT INTO audit(entry) VALUES (new.label); END"
            ),
            _ => format!("DROP TRIGGER IF EXISTS {table}_audit"),
        }
    }

    fn generate_maintenance(&mut self) -> String {
        match self.rng.random_range(0..6) {
            0 => "VACUUM".to_owned(),
            1 => "ANALYZE".to_owned(),
            2 => "REINDEX".to_owned(),
            3 => "PRAGMA quick_check".to_owned(),
            4 => "INSERT INTO documents(documents) VALUES ('optimize')".to_owned(),
            _ => format!("PRAGMA user_version = {}", self.generate_id()),
        }
    }

    fn generate_filter(&mut self) -> String {
        let first_id = self.generate_id();
        format!("id BETWEEN {first_id} AND {}", first_id + self.choose(&[0, 5, 60]))
    }

    fn generate_payload(&mut self) -> String {
        match self.rng.random_range(0..6) {
            0 => "NULL".to_owned(),
            1 => self.rng.random::<i64>().to_string(),
            2 => format!("{} / 7.0", self.generate_id()),
            3 => format!("x'{:032x}'", self.rng.random::<u128>()),
            4 => format!("zeroblob({})", self.rng.random_range(0..10_000)),
            _ => format!("printf('%.*c', {}, 'é')", self.rng.random_range(0..5000)),
        }
    }

    fn generate_id(&mut self) -> u32 {
        self.rng.random_range(1..=MAX_ID)
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("options is not empty")
    }
}

pub(crate) fn build_full_read() -> Vec<String> {
    let tables = TABLES.iter().chain(&["ranges", "audit", "parents", "children"]);
    let other_statements = [
        "SELECT rowid, body FROM documents ORDER BY rowid",
        "SELECT type, name, sql FROM sqlite_master ORDER BY name",
        "PRAGMA integrity_check",
    ];
    let queries = tables.map(|table| format!("SELECT * FROM {table} ORDER BY id"));
    queries.chain(other_statements.map(String::from)).collect()
}
