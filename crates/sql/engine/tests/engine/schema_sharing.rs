//! Databases with equal schemas share connections, and none can observe another.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::types::Value;

use crate::support::volume::MemoryVolume;
use crate::support::*;

const SCHEMA: &[&str] = &[
    "CREATE TABLE filler(content)",
    "CREATE TABLE parents(id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE)",
    "CREATE TABLE children(id INTEGER PRIMARY KEY, parent_id REFERENCES parents ON DELETE CASCADE)",
    "CREATE INDEX children_parent ON children(parent_id)",
    "CREATE TABLE tags(name PRIMARY KEY, weight) WITHOUT ROWID",
    "CREATE INDEX tags_weight ON tags(weight)",
    "CREATE TABLE archive(name PRIMARY KEY, weight) WITHOUT ROWID",
    "CREATE TABLE audit(entry)",
    "CREATE TRIGGER add_child AFTER INSERT ON parents BEGIN INSERT INTO children VALUES (NULL, new.id); END",
    "CREATE TRIGGER add_entry AFTER INSERT ON children BEGIN INSERT INTO audit VALUES (new.id); END",
    "CREATE VIEW families AS SELECT name, children.id FROM parents JOIN children ON parent_id = parents.id",
];

/// Each `?` becomes one of few numbers, so that most texts are in the statement cache.
const STATEMENTS: &[&str] = &[
    "INSERT INTO parents(name) VALUES (?)",
    "DELETE FROM parents WHERE name = ?",
    "INSERT INTO tags VALUES (?, 1) ON CONFLICT DO UPDATE SET weight = weight + 1",
    "DELETE FROM tags",
    "INSERT INTO archive SELECT * FROM tags",
    "DELETE FROM archive WHERE name >= ?",
    "SELECT * FROM families ORDER BY 1, 2",
    "SELECT count(*) FROM audit",
    "SELECT * FROM tags WHERE name = ? OR weight = ? ORDER BY 1",
    "SELECT * FROM archive",
    "SELECT * FROM sqlite_sequence",
    "SELECT name, rootpage FROM sqlite_master",
    "SELECT * FROM pragma_integrity_check",
    "SELECT * FROM pragma_foreign_key_check",
    "SELECT count(*) FROM dbstat WHERE name = 'audit'",
    "PRAGMA schema_version",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
];

/// Changes that move root pages, or leave the shared schema and return to it.
const SCHEMA_CHANGES: &[&str] = &[
    "VACUUM",
    "CREATE TABLE extra(value)",
    "DROP TABLE extra",
    "CREATE UNIQUE INDEX extra_index ON audit(entry > ?)",
    "DROP INDEX extra_index",
];

/// A database, and a plain SQLite connection that gets the same statements.
struct Tenant {
    client: Client,
    reference: rusqlite::Connection,
}

impl Tenant {
    fn compare_statement(&mut self, sql: &str) {
        let format_value = |value| match value {
            Value::Integer(integer) => integer.to_string(),
            Value::Text(text) => text,
            _ => "null".to_owned(),
        };
        let expected_rows = self.reference.prepare(sql).and_then(|mut statement| {
            let column_count = statement.column_count();
            let rows = statement.query_map([], |row| {
                let values = (0..column_count).map(|index| format_value(row.get_unwrap(index)));
                Ok(values.collect::<Vec<_>>().join(","))
            });
            rows?.collect::<Result<Vec<_>, _>>()
        });
        match expected_rows {
            Ok(rows) => assert_eq!(self.client.execute(sql), rows.join(";"), "{sql}"),
            Err(_) => drop(self.client.execute_error(sql)),
        }
    }
}

#[test]
fn databases_with_different_root_pages_match_plain_sqlite() {
    compare_tenants(&Client::without_retention());
    compare_tenants(&Client::new());
}

fn compare_tenants(first_client: &Client) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut tenants: Vec<_> = (0..8)
        .map(|index| {
            let reference = rusqlite::Connection::open_in_memory().unwrap();
            let mut tenant = Tenant { client: first_client.open_database(index), reference };
            if index >= 6 {
                tenant.compare_statement("PRAGMA auto_vacuum = FULL");
            }
            for sql in SCHEMA {
                tenant.compare_statement(sql);
                let size = if index < 2 { 0 } else { rng.random_range(0..10_000) };
                tenant.compare_statement(&format!("INSERT INTO filler VALUES (zeroblob({size}))"));
            }
            tenant
        })
        .collect();
    for _ in 0..6000 {
        let templates = if rng.random_ratio(1, 40) { SCHEMA_CHANGES } else { STATEMENTS };
        let sql =
            templates.choose(&mut rng).unwrap().replace('?', &rng.random_range(0..4).to_string());
        tenants[rng.random_range(0..8)].compare_statement(&sql);
    }
}

/// Returns clients of databases that differ only in what `build_statements` makes of their index.
fn create_databases<const COUNT: usize>(
    build_statements: impl Fn(usize) -> Vec<String>,
) -> [Client; COUNT] {
    let first_client = Client::without_retention();
    std::array::from_fn(|index| {
        let client = first_client.open_database(index as u128);
        build_statements(index).iter().for_each(|sql| drop(client.open_stream().execute(sql)));
        client
    })
}

#[test]
fn equal_schemas_are_parsed_once() {
    let mut client = Client::new();
    let columns = (0..50).map(|index| format!("column_{index}")).collect::<Vec<_>>().join(",");
    for index in 0..100 {
        client.execute(&format!("CREATE TABLE table_{index}({columns})"));
    }
    let file = client.volume.read_file();
    client.simulate_takeover();
    let mut memory_bytes = Vec::new();
    for database_id in 2..50 {
        let mut tenant = client.open_database(database_id);
        tenant.volume.write_file(&file);
        tenant.execute("SELECT count(*) FROM table_7");
        memory_bytes.push(client.engine.get_memory_bytes());
    }
    assert!(memory_bytes[47] < 2 * memory_bytes[0], "{memory_bytes:?}");
}

#[test]
fn migrations_leave_no_idle_connections() {
    let client = Client::new();
    (0..100).for_each(|id| client.open_database(id).create_table());
    let memory_bytes = client.engine.get_memory_bytes();
    assert!(memory_bytes < 16 << 10, "{memory_bytes}");
}

/// The databases have the same change counter, by which SQLite validates its page cache.
#[test]
fn pages_and_counters_stay_with_their_database() {
    let mut clients: [_; 2] = create_databases(|index| {
        vec!["CREATE TABLE items(value)".into(), format!("INSERT INTO items VALUES ({index})")]
    });
    for round in 0..4 {
        for (index, client) in clients.iter_mut().enumerate() {
            let sql =
                "SELECT min(value), count(*), last_insert_rowid(), total_changes() FROM items";
            assert_eq!(client.open_stream().execute(sql), format!("{index},{},0,0", round + 1));
            client.execute("INSERT INTO items VALUES (9)");
        }
    }
}

#[test]
fn statistics_stay_with_their_database() {
    const PLAN: &str = "EXPLAIN QUERY PLAN SELECT * FROM items WHERE a = 1 AND b = 1";
    for cleanup in [&[][..], &["DROP TABLE sqlite_stat1", "DROP TABLE sqlite_stat4"]] {
        let mut clients: [_; 3] = create_databases(|index| {
            let columns = ["value, 1", "1, value", "1, 1"][index];
            vec![
                "CREATE TABLE items(a, b, c)".into(),
                "CREATE INDEX items_a ON items(a)".into(),
                "CREATE INDEX items_b ON items(b)".into(),
                format!(
                    "INSERT INTO items SELECT {columns}, 0 FROM json_each('[1,2,3,4,5,6,7,8]')"
                ),
            ]
        });
        let default_plan = clients[2].execute(PLAN);
        for (client, index_name) in clients.iter_mut().zip(["items_a", "items_b"]) {
            client.execute("ANALYZE");
            assert!(client.execute(PLAN).contains(index_name));
        }
        assert!(clients[0].execute(PLAN).contains("items_a"));
        for index in 0..2 {
            clients[index].execute_all(cleanup);
            clients[index].execute(PLAN);
            assert_eq!(clients[2].execute(PLAN), default_plan);
        }
    }
}

#[test]
fn virtual_tables_stay_with_their_database() {
    let mut clients: [_; 2] = create_databases(|index| {
        vec![
            "CREATE VIRTUAL TABLE search USING fts5(body)".into(),
            format!("INSERT INTO search(search, rank) VALUES ('rank', 'bm25({index})')"),
            format!("INSERT INTO search VALUES ('word tenant{index}')"),
        ]
    });
    for _ in 0..2 {
        for (index, client) in clients.iter_mut().enumerate() {
            let rows = client.execute("SELECT body, rank < 0 FROM search('word')");
            assert_eq!(rows, format!("word tenant{index},{index}"));
        }
    }
}

#[test]
fn temporary_objects_and_pragmas_stay_with_their_stream() {
    let [mut first, second] = create_databases(|_| vec!["CREATE TABLE items(value)".into()]);
    for sql in [
        "PRAGMA case_sensitive_like = ON",
        "PRAGMA query_only = ON",
        "CREATE TEMP TABLE items(secret)",
        "CREATE TEMP TRIGGER refuse BEFORE INSERT ON main.items BEGIN SELECT RAISE(ABORT, 'no'); END",
    ] {
        first = first.open_stream();
        first.execute_all(&[sql, "SELECT 'a' LIKE 'A'"]);
        first.send(serde_json::json!([{"type": "close"}]));
        assert_eq!(second.open_stream().execute("SELECT 'a' LIKE 'A'"), "1");
        assert_eq!(
            second.open_stream().execute("INSERT INTO items VALUES (1) RETURNING value"),
            "1"
        );
    }
}

#[test]
fn page_sizes_do_not_share_connections() {
    let first_client = Client::without_retention();
    let mut clients = [512, 4096].map(|size| Client {
        volume: MemoryVolume::new(size.into(), size),
        ..first_client.clone()
    });
    for sql in ["CREATE TABLE items(value)", INSERT, INSERT] {
        clients.iter_mut().for_each(|client| drop(client.execute(sql)));
    }
    assert_eq!(clients.map(|mut client| client.execute("PRAGMA page_size")), ["512", "4096"]);
}

/// The minimum of many durations does not depend on the machine's load.
#[test]
fn compilation_time_does_not_depend_on_another_database() {
    let clients = create_databases::<2>(|_| vec!["CREATE TABLE t(a UNIQUE, b UNIQUE)".to_owned()]);
    let joins: String =
        (1..60).map(|index| format!(" JOIN t t{index} ON t{index}.a = t0.b")).collect();
    let measure_query = |client: &Client, number: u32| {
        let start_time = std::time::Instant::now();
        client.open_stream().execute(&format!("SELECT {number} FROM t t0{joins}"));
        start_time.elapsed()
    };
    let (right_guesses, wrong_guesses): (Vec<_>, Vec<_>) = (0..10)
        .map(|number| {
            measure_query(&clients[0], number);
            (measure_query(&clients[1], number), measure_query(&clients[1], number + 1000))
        })
        .unzip();
    let [right_time, wrong_time] =
        [right_guesses, wrong_guesses].map(|times| times.into_iter().min().unwrap());
    assert!(
        right_time * 2 > wrong_time,
        "timing shows the SQL texts of another database: {right_time:?} and {wrong_time:?}"
    );
}
