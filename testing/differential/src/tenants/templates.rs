//! The SQL of the tenants. In a template, ` | ` separates statements, `#` is a small number, `~` is 0 or 1, and
//! `$` is the name of a setting. Few texts result, so most are in the statement cache of another database.

/// In the order that VACUUM keeps.
pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE items(id INTEGER PRIMARY KEY, amount CHECK (amount > 0), note)",
    "CREATE TABLE children(id INTEGER PRIMARY KEY, item_id REFERENCES items ON DELETE CASCADE)",
    "CREATE TABLE tags(name PRIMARY KEY, weight) WITHOUT ROWID",
    "CREATE TABLE links(item_id UNIQUE REFERENCES items DEFERRABLE INITIALLY DEFERRED)",
    "CREATE INDEX items_amount ON items(amount)",
    "CREATE INDEX tags_weight ON tags(weight)",
    "CREATE VIEW families AS SELECT amount, children.id FROM items JOIN children ON item_id = items.id",
    "CREATE TRIGGER add_weight AFTER INSERT ON children BEGIN UPDATE tags SET weight = weight + 1; END",
];

/// Returns a database to `SCHEMA`.
pub(super) const CLEANUP: &str = "DROP TRIGGER IF EXISTS extra_trigger | DROP VIEW IF EXISTS extra_view | \
    DROP INDEX IF EXISTS extra_index | DROP TABLE IF EXISTS extra | ALTER TABLE items DROP COLUMN extra | \
    DROP TABLE IF EXISTS sqlite_stat1 | DROP TABLE IF EXISTS sqlite_stat4";

pub(super) const FULL_READ: &str = "SELECT * FROM items | SELECT * FROM children | SELECT * FROM tags | \
    SELECT * FROM links | SELECT name, sql FROM sqlite_schema | PRAGMA integrity_check";

pub(super) const SETTINGS: &[&str] = &[
    "automatic_index",
    "case_sensitive_like",
    "foreign_keys",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "read_uncommitted",
    "recursive_triggers",
    "reverse_unordered_selects",
    "trusted_schema",
];

pub(super) const WRITES: &[&str] = &[
    "INSERT INTO items VALUES (#, ~, 'note')",
    "INSERT OR REPLACE INTO items(id, amount) VALUES (#, #)",
    "INSERT OR ROLLBACK INTO items VALUES (#, 1, NULL)",
    "INSERT OR FAIL INTO items(id, amount) VALUES (#, 2), (#, ~) RETURNING *",
    "UPDATE items SET amount = ~",
    "UPDATE items SET note = printf('%.*c', # * 300, 'N') WHERE id = #",
    "DELETE FROM items WHERE id >= #",
    "INSERT OR REPLACE INTO children VALUES (#, #)",
    "INSERT INTO tags VALUES (#, 1) ON CONFLICT DO UPDATE SET weight = weight + 1",
    "INSERT OR ROLLBACK INTO tags VALUES (#, #)",
    "DELETE FROM tags",
    "INSERT OR IGNORE INTO links VALUES (#)",
    "DELETE FROM links",
];

pub(super) const QUERIES: &[&str] = &[
    "SELECT * FROM items",
    "SELECT * FROM families",
    "SELECT * FROM tags WHERE name = # OR weight > #",
    "SELECT id FROM items WHERE note LIKE 'n%' OR amount BETWEEN 1 AND #",
];

/// Statements that show the state of a connection.
pub(super) const INSPECTIONS: &[&str] = &[
    "SELECT * FROM extra",
    "SELECT * FROM extra_view",
    "SELECT json(note) FROM items",
    "SELECT value FROM items, json_each(json_array(id, amount))",
    "SELECT count(*) > 0 FROM dbstat WHERE name = 'extra_index'",
    "SELECT name, dflt_value FROM pragma_table_info('items')",
    "SELECT name FROM sqlite_schema",
    "EXPLAIN QUERY PLAN SELECT * FROM items WHERE amount BETWEEN 1 AND 2 AND note > ''",
    "EXPLAIN QUERY PLAN SELECT * FROM families",
    "PRAGMA $",
    "PRAGMA foreign_keys",
    "PRAGMA foreign_key_check(children)",
    "PRAGMA index_list(items)",
    "PRAGMA integrity_check",
    "PRAGMA user_version",
    "PRAGMA secure_delete | PRAGMA analysis_limit",
];

pub(super) const TRANSACTION_CONTROL: &[&str] = &[
    "BEGIN",
    "BEGIN IMMEDIATE",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT point",
    "RELEASE point",
    "ROLLBACK TO point",
];

/// Groups of statements that leave state in a connection.
pub(super) const FEATURES: &[&[&str]] = &[
    &["PRAGMA $ = ~"],
    &["PRAGMA $ = ~", "EXPLAIN PRAGMA $ = ~"],
    &["PRAGMA foreign_keys = ~", "PRAGMA user_version = #", "PRAGMA cache_size = #"],
    &["EXPLAIN DELETE FROM items", "EXPLAIN DROP TABLE tags", "EXPLAIN ANALYZE", "EXPLAIN VACUUM"],
    &["VACUUM", "REINDEX"],
    &[
        "CREATE TRIGGER extra_trigger AFTER INSERT ON items BEGIN DELETE FROM items; END",
        "CREATE TRIGGER extra_trigger BEFORE DELETE ON tags BEGIN SELECT RAISE(ROLLBACK, 'refused'); END",
        "DROP TRIGGER extra_trigger",
    ],
    &[
        "CREATE INDEX extra_index ON items(note)",
        "CREATE UNIQUE INDEX extra_index ON items(amount)",
        "CREATE INDEX extra_index ON items(note COLLATE missing)",
        "DROP INDEX extra_index",
    ],
    &[
        "CREATE TABLE extra AS SELECT json(note) FROM items",
        "CREATE TABLE IF NOT EXISTS items(id)",
        "CREATE VIEW extra_view AS SELECT * FROM extra",
        "SAVEPOINT undo | ALTER TABLE tags RENAME TO extra | ROLLBACK TO undo | RELEASE undo",
        "DROP TABLE extra",
    ],
    &[
        "ALTER TABLE items ADD COLUMN extra DEFAULT 'added' CHECK (~)",
        "ALTER TABLE items DROP COLUMN extra",
    ],
    // Plain SQLite has no ALTER COLUMN, so each is rolled back.
    &[
        "BEGIN | ALTER TABLE items ALTER COLUMN note TO note DEFAULT 'altered' | ROLLBACK",
        "SAVEPOINT undo | ALTER TABLE items ALTER COLUMN note TO note NOT NULL | ROLLBACK TO undo | RELEASE undo",
    ],
    &[
        "ANALYZE",
        "ANALYZE sqlite_schema",
        "INSERT INTO sqlite_stat1 VALUES ('items', 'items_amount', '1000 1 unordered') | ANALYZE sqlite_schema",
        "DELETE FROM sqlite_stat1 | ANALYZE sqlite_schema",
        "DROP TABLE sqlite_stat1 | DROP TABLE sqlite_stat4",
    ],
    &[
        "CREATE VIRTUAL TABLE extra USING fts5(body)",
        "CREATE VIRTUAL TABLE extra USING fts4(body)",
        "CREATE VIRTUAL TABLE extra USING fts5(body, tokenize = missing)",
        "INSERT OR REPLACE INTO extra(rowid, body) VALUES (#, 'word#')",
        "SELECT rowid FROM extra WHERE body MATCH 'word#'",
    ],
    &[
        "CREATE VIRTUAL TABLE extra USING rtree(id, low, high)",
        "CREATE VIRTUAL TABLE extra USING rtree(id)",
        "INSERT INTO extra VALUES (#, #, #)",
    ],
];

/// After each of these, the stream keeps its connection.
pub(super) const STREAM_STATE: &[&str] = &[
    "CREATE TEMP TABLE links(item_id)",
    "CREATE TEMP TRIGGER temporary_trigger AFTER INSERT ON main.items BEGIN DELETE FROM children; END",
    "PRAGMA secure_delete = 1",
    "PRAGMA analysis_limit = 1",
    "BEGIN | PRAGMA defer_foreign_keys = 1",
];

/// `ENDLESS` stands for `ENDLESS_QUERY`.
pub(super) const TIMEOUTS: &[&str] = &[
    "SELECT (ENDLESS)",
    "INSERT INTO tags VALUES ('first', 1), ('second', (ENDLESS))",
    "CREATE TABLE unfinished AS ENDLESS",
    "UPDATE sqlite_sequence SET seq = (ENDLESS)",
];

pub(super) const ENDLESS_QUERY: &str = "WITH RECURSIVE numbers(n) AS \
    (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT max(n) FROM numbers";
