//! Every kind of virtual table, with statements that fail while they use it.

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE orders(id INTEGER PRIMARY KEY, body)",
    "CREATE TABLE owners(id INTEGER PRIMARY KEY)",
    "INSERT INTO owners VALUES (0), (1), (2)",
    "CREATE TABLE places(id INTEGER PRIMARY KEY, name UNIQUE, owner_id REFERENCES owners, \
     position F32_BLOB(2) DEFAULT x'0000803f0000803f')",
    "CREATE INDEX places_position ON places(libsql_vector_idx(position))",
    "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high, +label)",
    "CREATE VIRTUAL TABLE cells USING rtree_i32(id, low, high)",
    "CREATE VIRTUAL TABLE text3 USING fts3(body)",
    "CREATE VIRTUAL TABLE text4 USING fts4(body)",
    "CREATE VIRTUAL TABLE text5 USING fts5(body)",
    "CREATE VIRTUAL TABLE names USING fts5(name, content = places, content_rowid = id)",
    "CREATE VIRTUAL TABLE terms4 USING fts4aux(text4)",
    "CREATE VIRTUAL TABLE terms5 USING fts5vocab(text5, row)",
    "CREATE VIRTUAL TABLE tokens USING fts3tokenize(porter)",
    "CREATE TRIGGER index_place AFTER INSERT ON places BEGIN \
       INSERT INTO boxes VALUES (100 + new.id, new.id, new.id, new.name); \
       INSERT INTO names(rowid, name) VALUES (new.id, new.name); END",
    "CREATE TRIGGER unindex_place AFTER DELETE ON places BEGIN \
       DELETE FROM boxes WHERE id = 100 + old.id; \
       INSERT INTO names(names, rowid, name) VALUES ('delete', old.id, old.name); END",
    // An insert writes each writable module, and then fails unless `outcome` is 0.
    "CREATE VIEW entries(id, outcome) AS SELECT NULL, NULL",
    "CREATE TRIGGER add_entry INSTEAD OF INSERT ON entries BEGIN \
       INSERT INTO cells VALUES (NULL, new.id, new.id); \
       INSERT INTO text3 VALUES ('word' || new.id); \
       INSERT INTO text4 VALUES ('word' || new.id); \
       INSERT INTO text5 VALUES ('word' || new.id); \
       SELECT CASE new.outcome WHEN 1 THEN RAISE(ABORT, 'abort') WHEN 2 THEN RAISE(FAIL, 'fail') \
         WHEN 3 THEN RAISE(ROLLBACK, 'rollback') END; END",
];

pub(super) const WRITES: &[&str] = &[
    "INSERT INTO orders(body) VALUES (printf('%.*c', # * 3000, 'x'))",
    "INSERT INTO orders(body) VALUES (printf('%.*c', # * 3000, 'y'))",
    "DELETE FROM orders WHERE id % 4 = #",
    "INSERT INTO places(name, owner_id) VALUES ('name#', #)",
    "INSERT INTO places(name) VALUES ('name##'), ('name#')",
    "INSERT OR ROLLBACK INTO places(name) VALUES ('name##'), ('name#')",
    "UPDATE places SET position = vector32('[#, 1]') WHERE id % 2 = ~",
    "UPDATE places SET position = vector32(iif(id % 4 = #, '[1]', '[1, #]'))",
    "DELETE FROM places WHERE id % 4 = #",
    "INSERT INTO entries VALUES (#, #)",
    "INSERT INTO entries VALUES (#, 0), (#, #)",
    "INSERT INTO boxes VALUES (#, #, #, 'first'), (##, #, #, 'second')",
    "INSERT OR FAIL INTO boxes VALUES (##, #, #, 'first'), (#, #, #, 'second')",
    "INSERT OR ROLLBACK INTO cells VALUES (##, #, #), (#, #, #)",
    "UPDATE cells SET low = # WHERE id % 2 = ~",
    "DELETE FROM boxes WHERE id < 100 AND low <= #",
    "INSERT INTO text3(rowid, body) VALUES (##, 'word# word#'), (#, 'word#')",
    "INSERT OR ROLLBACK INTO text4(rowid, body) VALUES (##, 'word# word#'), (#, 'word#')",
    "INSERT INTO text5(rowid, body) VALUES (##, 'word# word#'), (#, 'word#')",
    "INSERT OR ROLLBACK INTO text5(rowid, body) VALUES (##, 'word# word#'), (#, 'word#')",
    "UPDATE text4 SET body = json(iif(rowid % 4 = #, '{', '#')) WHERE text4 MATCH 'word#'",
    "UPDATE text5 SET body = json(iif(rowid % 4 = #, '{', '#')) WHERE text5 MATCH 'word#'",
    "DELETE FROM text3 WHERE text3 MATCH 'word#' | DELETE FROM text5 WHERE text5 MATCH 'word#'",
    "INSERT INTO text4(text4) VALUES ('optimize') | INSERT INTO text5(text5) VALUES ('optimize')",
    "INSERT INTO text5(text5, rank) VALUES ('rank', 'bm25(1#)')",
    "INSERT INTO text5(text5, rank) VALUES ('secure-delete', ~)",
    "INSERT INTO text3(text3) VALUES ('unknown') | INSERT INTO text5(text5) VALUES ('unknown')",
    "INSERT INTO owners SELECT id FROM boxes WHERE id < 3 ORDER BY id",
    "INSERT INTO owners SELECT id % 3 FROM vector_top_k('places_position', '[1, #]', 2)",
    "SAVEPOINT undo | INSERT INTO entries VALUES (#, 0) | ROLLBACK TO undo | RELEASE undo",
];

pub(super) const QUERIES: &[&str] = &[
    "SELECT id, length(body), substr(body, -1) FROM orders",
    "SELECT count(*), max(id) FROM orders",
    "SELECT * FROM places",
    "SELECT * FROM boxes WHERE high >= # ORDER BY id",
    "SELECT * FROM cells WHERE low <= # ORDER BY id",
    "SELECT rowid, snippet(text3) FROM text3 WHERE text3 MATCH 'word#'",
    "SELECT rowid, matchinfo(text4, 'nx') FROM text4 WHERE text4 MATCH 'word#'",
    "SELECT rowid, printf('%.6g', rank) FROM text5('word#') ORDER BY rowid",
    "SELECT rowid, name FROM names('name#*') ORDER BY rowid",
    "SELECT * FROM terms4 | SELECT * FROM terms5",
    "SELECT id FROM vector_top_k('places_position', '[1, #]', 100) ORDER BY id",
    // Each fails while a cursor is open.
    "SELECT json(id || '{') FROM boxes | SELECT json(id || '{') FROM cells WHERE low <= #",
    "SELECT json(body) FROM text3 WHERE text3 MATCH 'word#' | SELECT json(term) FROM terms4",
    "SELECT json(body) FROM text5('word#') ORDER BY rank | SELECT json(term) FROM terms5",
    "SELECT * FROM text4 WHERE text4 MATCH '(' | SELECT * FROM text5('(')",
    "SELECT json(token) FROM tokens WHERE input = 'words'",
    "SELECT json(id || '{') FROM vector_top_k('places_position', '[1, #]', 2)",
    "SELECT json(name) FROM dbstat | SELECT json(name) FROM pragma_table_info('places')",
    "SELECT json(value || '{') FROM orders, json_each('[1]'), cells",
    "SELECT json(value || '{') FROM generate_series(1, 2), boxes",
];

/// Each returns `ok`.
pub(super) const INTEGRITY_CHECKS: &[&str] =
    &["PRAGMA integrity_check", "SELECT * FROM pragma_integrity_check"];

/// After each, a stream keeps its connection.
pub(super) const STREAM_STATE: &[&str] =
    &["PRAGMA secure_delete = 1", "CREATE TEMP TABLE notes(body)"];
