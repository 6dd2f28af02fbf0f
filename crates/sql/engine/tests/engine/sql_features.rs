//! The SQL that this engine adds to the bundled SQLite. The differential test covers the rest.

use flotilla_engine::Volume;

use crate::support::*;

#[test]
fn math_functions_follow_sqlite() {
    let mut client = Client::new();
    for (expressions, expected) in [
        ("ceil(1.2), floor(-1.2), trunc(-1.7), ceiling(5), floor('2.5')", "2.0,-2.0,-1.0,5,2.0"),
        ("ln(1), log(100), log10(1000), log2(8), log(2, 64), exp(0)", "0.0,2.0,3.0,3.0,6.0,1.0"),
        (
            "sqrt(16), pow(2, 10), power('3', 2), mod(-7, 3), degrees(pi())",
            "4.0,1024.0,9.0,-1.0,180.0",
        ),
        ("sin(0), cos(0), atan2(0, 1), acos(1), radians(180) = pi()", "0.0,1.0,0.0,0.0,1"),
        ("round(asinh(1e308), 6), round(acosh(1e308), 6)", "709.889356,709.889356"),
        ("round(atanh(-0.9999999999999999), 6)", "-18.714974"),
        (
            "sqrt(-1), ln(0), log(1, 2), mod(1, 0), sin('x'), ceil(NULL)",
            "null,null,null,null,null,null",
        ),
    ] {
        assert_eq!(client.execute(&format!("SELECT {expressions}")), expected);
    }
    client.execute_all(&["CREATE TABLE items(value)", "CREATE INDEX roots ON items(sqrt(value))"]);
}

#[test]
fn regexp_matches_text_and_numbers() {
    let mut client = Client::new();
    let sql = r"SELECT 'abc' REGEXP '^a.c$', 'é' REGEXP '^\w$', 'abc' REGEXP 'B', 12 REGEXP '\d{2}', NULL REGEXP 'a'";
    assert_eq!(client.execute(sql), "1,1,0,1,null");
    assert_eq!(client.execute(r"SELECT 'a.b@example.com' REGEXP '^[\w.]+@\w+(\.\w{2,10})+$'"), "1");
    assert!(client.execute_error("SELECT 'a' REGEXP '('").contains("unclosed group"));
    assert!(
        client.execute_error("SELECT 'a' REGEXP '((a{100}){100}){100}'").contains("size limit")
    );
}

#[test]
fn functions_match_a_plain_connection_in_every_encoding() {
    ["UTF-8", "UTF-16le", "UTF-16be"].into_iter().for_each(compare_functions);
}

fn compare_functions(encoding: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let reference = rusqlite::Connection::open(&file).unwrap();
    reference.execute_batch(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t(a)")).unwrap();
    let mut client = Client::new();
    client.volume.write_file(&std::fs::read(&file).unwrap());
    let operands =
        ["NULL", "12", "1.5", "''", "'é1é'", "'é'", "x'3100'", "'31 32'", r#"'{"a":{"b":1}}'"#];
    for template in [
        "X LIKE Y",
        "X GLOB Y",
        "instr(X, Y)",
        "replace(X, Y, 7)",
        "trim(X, Y)",
        "ltrim(X, Y)",
        "rtrim(X, Y)",
        "unhex(X, Y)",
        "json_array(json_patch(X, Y))",
        "jsonb_patch(X, Y)",
    ] {
        for (first, second) in
            operands.iter().flat_map(|first| operands.map(|second| (first, second)))
        {
            let sql =
                format!("SELECT hex(quote({}))", template.replace('X', first).replace('Y', second));
            match reference.query_row(&sql, [], |row| row.get::<_, String>(0)) {
                Ok(expected) => assert_eq!(client.execute(&sql), expected, "{sql}"),
                Err(error) => {
                    assert_eq!(client.execute_error(&sql), format!("SQLITE_ERROR: {error}"))
                }
            }
        }
    }
}

#[test]
fn time_and_randomness_come_from_the_runtime() {
    let mut client = Client::new();
    assert_eq!(client.execute("SELECT unixepoch()"), "1800000000");
    let sql =
        "SELECT random() != random(), randomblob(16) != randomblob(16), length(randomblob(0))";
    assert_eq!(client.execute(sql), "1,1,1");
}

#[test]
fn incremental_vacuum_shrinks_the_volume() {
    let mut client = Client::new();
    client.execute("PRAGMA auto_vacuum = INCREMENTAL");
    client.create_table();
    client.execute_all(&["INSERT INTO items VALUES (randomblob(1000000))", "DELETE FROM items"]);
    assert!(client.volume.get_latest_snapshot().get_page_count() > 200);
    client.execute("PRAGMA incremental_vacuum");
    assert_eq!(client.volume.get_latest_snapshot().get_page_count(), 3);
}

#[test]
fn utf16_text_is_converted() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(&file).unwrap();
    connection
        .execute_batch("PRAGMA encoding = 'UTF-16le'; CREATE TABLE items AS SELECT 'é'")
        .unwrap();
    let mut client = Client::new();
    client.volume.write_file(&std::fs::read(&file).unwrap());
    client.execute("INSERT INTO items VALUES ('😀')");
    assert_eq!(client.execute("SELECT * FROM items"), "é;😀");
}

fn create_users() -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE teams(id INTEGER PRIMARY KEY)",
        "CREATE TABLE `users` (id INTEGER PRIMARY KEY, -- a, b\n `age` text DEFAULT ('a,)'), name UNIQUE, CHECK (id > 0))",
        "CREATE INDEX users_age ON users(age)",
        "CREATE TRIGGER immutable BEFORE UPDATE ON users BEGIN SELECT RAISE(ABORT, 'immutable'); END",
        "INSERT INTO users VALUES (1, '10', NULL), (2, '9', 'b')",
        "ALTER TABLE users ADD COLUMN role DEFAULT 'old'",
    ]);
    client
}

#[test]
fn alter_column_converts_rows_and_keeps_old_defaults() {
    let mut client = create_users();
    client
        .execute(r#"ALTER TABLE `users` ALTER COLUMN "age" TO "age" integer NOT NULL DEFAULT 18;"#);
    client.execute_all(&["BEGIN", "alter table main.USERS alter role to role DEFAULT 'new'"]);
    client.execute_all(&["INSERT INTO users(id) VALUES (3)", "COMMIT"]);
    for _ in 0..2 {
        assert_eq!(
            client.execute("SELECT age, role FROM users ORDER BY age"),
            "9,old;10,old;18,new"
        );
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
        assert!(client.execute_error("UPDATE users SET age = 1").contains("immutable"));
        client.execute_error("DELETE FROM sqlite_master");
        client.simulate_takeover();
    }
}

#[test]
fn alter_column_refuses_parameters_and_unknown_collations() {
    let mut client = Client::with_table();
    for (clause, expected_error) in [
        ("COLLATE missing", "no such collation sequence: missing"),
        ("DEFAULT (?)", "parameter"),
        ("DEFAULT (1 + $name)", "parameter"),
    ] {
        let error =
            client.execute_error(&format!("ALTER TABLE items ALTER value TO value {clause}"));
        assert!(error.contains(expected_error), "{error}");
    }
    client.execute("ALTER TABLE items ALTER value TO value COLLATE \"nocase\" DEFAULT ('?')");
}

#[test]
fn alter_column_converts_whole_floats_as_floats() {
    for (new_type, expected) in [("", "1.0;2.5"), ("TEXT", "'1.0';'2.5'"), ("INT", "1;2.5")] {
        let mut client = Client::new();
        client.execute_all(&["CREATE TABLE t(a REAL UNIQUE)", "INSERT INTO t VALUES (1), (2.5)"]);
        client.execute(&format!("ALTER TABLE t ALTER a TO a {new_type} UNIQUE"));
        assert_eq!(client.execute("SELECT quote(a) FROM t"), expected);
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    }
}

#[test]
fn alter_column_leaves_no_unconverted_key_without_rowid() {
    for (old_type, new_type) in [("TEXT", "INT"), ("INT", "TEXT")] {
        let mut client = Client::new();
        client.execute(&format!("CREATE TABLE t(a {old_type} PRIMARY KEY, b) WITHOUT ROWID"));
        client.execute("INSERT INTO t VALUES (9, 'nine'), (10, 'ten')");
        client.execute(&format!("ALTER TABLE t ALTER a TO a BIG{old_type} PRIMARY KEY"));
        let alteration = format!("ALTER TABLE t ALTER a TO a {new_type} PRIMARY KEY");
        assert!(client.execute_error(&alteration).contains("WITHOUT ROWID"));
        assert_eq!(client.execute("SELECT b FROM t WHERE a = 9"), "nine");
    }
}

#[test]
fn alter_column_rounds_no_key_without_rowid() {
    const ALTERATION: &str = "ALTER TABLE t ALTER a TO a REAL PRIMARY KEY";
    let mut client = Client::new();
    client.execute("CREATE TABLE t(a BIGINT PRIMARY KEY) WITHOUT ROWID");
    client.execute("INSERT INTO t VALUES (1 << 53), ((1 << 53) + 1)");
    assert!(client.execute_error(ALTERATION).contains("WITHOUT ROWID"));
    client.execute_all(&["DELETE FROM t WHERE a > 1 << 53", ALTERATION]);
}

#[test]
fn alter_column_changes_no_text_of_a_full_text_index() {
    const ALTERATION: &str = "ALTER TABLE items ALTER code TO code INTEGER UNIQUE";
    const INDEX_ITEMS: &str = "CREATE TRIGGER index_item AFTER INSERT ON items
        BEGIN INSERT INTO search VALUES (new.code); END";
    const INDEX_CHILDREN: &str = "CREATE TRIGGER index_child AFTER INSERT ON children
        BEGIN INSERT INTO search VALUES (new.item); END";
    for (options, trigger) in
        [(", content = items", "SELECT 1"), ("", INDEX_ITEMS), ("", INDEX_CHILDREN)]
    {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE items(code TEXT UNIQUE, other TEXT)",
            "CREATE TABLE children(item REFERENCES items(code) ON UPDATE CASCADE)",
            &format!("CREATE VIRTUAL TABLE search USING fts5(code{options})"),
            trigger,
            "INSERT INTO items VALUES ('007', '007'), ('8', '8')",
            "INSERT INTO children VALUES ('007')",
        ]);
        assert!(client.execute_error(ALTERATION).contains("virtual table search"), "{trigger}");
        assert_eq!(client.execute("SELECT code FROM items ORDER BY 1"), "007;8");
        client.execute("ALTER TABLE items ALTER other TO other INTEGER");
        client.execute_all(&["UPDATE items SET code = '7' WHERE other = 7", ALTERATION]);
    }
}

#[test]
fn alter_column_changes_no_text_that_a_full_text_index_reads_indirectly() {
    const CREATE_INDEX: &str = "CREATE VIRTUAL TABLE search USING fts5(text, content = '')";
    let create_trigger =
        |body: &str| format!("CREATE TRIGGER copy AFTER INSERT ON items BEGIN {body}; END");
    for setup in [
        &["CREATE VIRTUAL TABLE search USING fts4(content=items)"][..],
        &["CREATE VIRTUAL TABLE search USING fts5(label, content = items)"],
        &["CREATE VIRTUAL TABLE search USING fts5(text, content = outer_view, content_rowid = id)"],
        &[
            "CREATE TEMP VIEW temporary_view AS SELECT * FROM outer_view",
            "CREATE VIRTUAL TABLE temp.search USING fts5(text, content = temporary_view, content_rowid = id)",
        ],
        &[CREATE_INDEX, &create_trigger("INSERT INTO search VALUES (new.label)")],
        &[CREATE_INDEX, &create_trigger("INSERT INTO search SELECT text FROM outer_view")],
        &[
            CREATE_INDEX,
            "CREATE VIEW input AS SELECT NULL AS text",
            "CREATE TRIGGER forward INSTEAD OF INSERT ON input BEGIN INSERT INTO search VALUES (new.text); END",
            &create_trigger("INSERT INTO input VALUES (new.code)"),
        ],
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE items(code TEXT, label AS ('order ' || code))",
            "CREATE TABLE unrelated(code TEXT)",
            "CREATE VIEW outer_view AS SELECT * FROM inner_view",
            "CREATE VIEW inner_view AS SELECT rowid AS id, code AS text FROM items",
        ]);
        client.execute_all(setup);
        client.execute_all(&[
            "INSERT INTO items VALUES ('007')",
            "INSERT INTO unrelated VALUES ('007')",
        ]);
        let alteration = "ALTER TABLE items ALTER code TO code INTEGER";
        assert!(client.execute_error(alteration).contains("virtual table search"), "{setup:?}");
        client.execute("ALTER TABLE unrelated ALTER code TO code INTEGER");
        client.execute_all(&["UPDATE items SET code = '7'", alteration]);
    }
}

#[test]
fn alter_column_converts_values_that_no_full_text_index_reads() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(title TEXT, x INTEGER)",
        "CREATE VIRTUAL TABLE bounds USING rtree(id, min_x, max_x)",
        "CREATE VIRTUAL TABLE search USING fts5(title, content = items)",
        "CREATE VIRTUAL TABLE contentless USING fts4(title, content='')",
        "CREATE TRIGGER copy AFTER INSERT ON items BEGIN INSERT INTO bounds VALUES (new.rowid, new.x, new.x); END",
        "INSERT INTO items VALUES ('a', 5)",
        "ALTER TABLE items ALTER x TO x REAL",
    ]);
    assert_eq!(client.execute("SELECT quote(x) FROM items"), "5.0");
}

#[test]
fn alter_column_distinguishes_columns_from_the_keywords_of_a_trigger() {
    for (value, is_success_expected) in [
        ("new.title", true),
        ("new.rowid * 2", true),
        ("new.end", false),
        ("(SELECT end FROM items)", false),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE items(title TEXT, end INTEGER)",
            "CREATE VIRTUAL TABLE search USING fts5(text)",
            &format!("CREATE TRIGGER copy AFTER INSERT ON items BEGIN INSERT INTO search VALUES ({value}); END"),
            "INSERT INTO items VALUES ('a', 5)",
        ]);
        let results = client.send_statements(&["ALTER TABLE items ALTER end TO end REAL"]).results;
        assert_eq!(results[0]["type"] == "ok", is_success_expected, "{value}");
    }
}

/// Each scan of the full-text table returns another text, so an alteration that compares two scans fails.
fn create_client_with_random_content() -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE settings(value TEXT)",
        "CREATE VIEW random_view AS SELECT 1 AS id, random() AS text",
        "CREATE VIRTUAL TABLE search USING fts5(text, content = random_view, content_rowid = id)",
    ]);
    client
}

#[test]
fn alter_column_of_an_empty_table_scans_no_full_text_table() {
    create_client_with_random_content()
        .execute("ALTER TABLE settings ALTER value TO value TEXT NOT NULL");
}

#[test]
fn alter_column_scans_no_unrelated_full_text_table() {
    let mut client = create_client_with_random_content();
    client.execute("INSERT INTO settings VALUES ('a')");
    let response =
        client.send_statements(&["ALTER TABLE settings ALTER value TO value TEXT NOT NULL"]);
    assert_eq!(response.results[0]["type"], "ok");
}

#[test]
fn alter_column_resets_no_reference_to_a_converted_key() {
    const ALTERATION: &str = "ALTER TABLE parent ALTER id TO id INT UNIQUE";
    for (action, expected) in [("CASCADE", "1"), ("SET NULL", "'1'"), ("SET DEFAULT", "'1'")] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE parent(id TEXT UNIQUE)",
            &format!("CREATE TABLE child(id REFERENCES parent(id) ON UPDATE {action})"),
            "INSERT INTO parent VALUES ('1')",
            "INSERT INTO child VALUES ('1')",
            "ALTER TABLE parent ALTER id TO id TEXT UNIQUE NOT NULL",
        ]);
        if action != "CASCADE" {
            assert!(client.execute_error(ALTERATION).contains(action));
            client.execute("PRAGMA foreign_keys = OFF");
        }
        client.execute(ALTERATION);
        assert_eq!(client.execute("SELECT quote(id) FROM child"), expected);
    }
}

#[test]
fn alter_column_orphans_no_reference() {
    for (index, expected_error) in [
        ("parent(id)", "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed"),
        (
            "parent(id COLLATE NOCASE)",
            "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed: table child would have a foreign key",
        ),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE parent(id TEXT COLLATE NOCASE)",
            &format!("CREATE UNIQUE INDEX parent_id ON {index}"),
            "CREATE TABLE child(id REFERENCES Parent(id))",
            "INSERT INTO parent VALUES ('a')",
            "INSERT INTO child VALUES ('A')",
        ]);
        let error = client.execute_error("ALTER TABLE parent ALTER id TO id TEXT");
        assert_starts_with(error, expected_error);
        assert_eq!(client.execute("PRAGMA foreign_key_check"), "");
        assert_eq!(client.execute("SELECT id FROM parent WHERE id = 'A'"), "a");

        let orphan = "INSERT INTO child VALUES ('b')";
        client.open_stream().execute_all(&["PRAGMA foreign_keys = OFF", orphan]);
        client.execute("ALTER TABLE parent ALTER id TO id TEXT COLLATE NOCASE NOT NULL");
    }
}

#[test]
fn invalid_alter_column_changes_nothing() {
    let mut client = create_users();
    let schema = client.execute("SELECT * FROM sqlite_master, pragma_table_info('users')");
    for is_in_transaction in [false, true] {
        if is_in_transaction {
            client.execute("BEGIN");
        }
        for (alteration, expected_text) in [
            ("missing TO missing TEXT", "no such column"),
            ("name TO name UNIQUE NOT NULL", "NOT NULL constraint failed"),
            ("age TO age CHECK (age < 0)", "CHECK constraint failed"),
            ("age TO age CHECK (id > 1)", "CHECK constraint failed"),
            ("age TO age CHECK (0)", "CHECK constraint failed"),
            ("age TO age REFERENCES teams(id)", "FOREIGN KEY constraint failed"),
            ("role TO title TEXT", "cannot change"),
            ("age TO age UNIQUE", "cannot change"),
            ("name TO name TEXT", "invalid column definition"),
            ("id TO id INTEGER", "cannot change"),
            ("id TO id INTEGER PRIMARY KEY AUTOINCREMENT", "invalid column definition"),
            ("age TO age AS (1)", "cannot change"),
            ("age TO age DEFAULT", "invalid column definition"),
            ("age TO age COLLATE missing", "no such collation"),
            ("age TO age TEXT, other TEXT", "syntax error"),
        ] {
            let error =
                client.execute_error(&format!("ALTER TABLE users ALTER COLUMN {alteration}"));
            assert!(error.contains(expected_text), "{alteration}: {error}");
            assert_eq!(
                client.execute("SELECT * FROM sqlite_master, pragma_table_info('users')"),
                schema
            );
        }
    }
    client.execute("COMMIT");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn emulated_statement_without_its_semicolon_is_a_syntax_error() {
    let mut client = Client::new();
    client.execute("CREATE TABLE items(value)");
    for statement in [
        "PRAGMA journal_mode",
        "PRAGMA journal_mode =",
        "PRAGMA journal_mode = WAL",
        "PRAGMA journal_mode = 'WAL;",
        "PRAGMA main.journal_mode(WAL)",
        "BEGIN READONLY",
        "ALTER TABLE items ALTER value TO value TEXT",
    ] {
        for next_statement in [INSERT, "COMMIT", "SELECT 1, 2"] {
            let error = client.execute_error(&format!("{statement}\n{next_statement}"));
            assert!(
                error.contains("syntax error") || error.contains("unrecognized token"),
                "{error}"
            );
        }
    }
    assert!(client.execute_error("PRAGMA other.journal_mode").contains("unknown database"));
    for argument in ["", "= 'delete'", "(OFF)", "= -1.5", "== unknown"] {
        assert_eq!(client.execute(&format!("PRAGMA main.journal_mode {argument}")), "wal");
    }
}

#[test]
fn rollback_without_its_semicolon_ends_no_aborted_transaction() {
    let mut client = Client::with_table();
    for rollback in ["ROLLBACK", "ROLLBACK TRANSACTION", "ROLLBACK TRANSACTION name"] {
        client.execute_all(&["BEGIN", INSERT]);
        client.simulate_takeover();
        for next_statement in [INSERT, "COMMIT"] {
            let error = client.execute_error(&format!("{rollback}\n{next_statement}"));
            assert_starts_with(error, "STREAM_EXPIRED");
        }
        client.execute(rollback);
    }
}

#[test]
fn alter_column_protects_the_full_text_index_of_a_child() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE parent(id TEXT UNIQUE)",
        "CREATE TABLE [Child's rows](id REFERENCES PARENT(id) ON UPDATE CASCADE)",
        "CREATE VIRTUAL TABLE search USING fts5(id, content = 'child''s rows')",
        "INSERT INTO parent VALUES ('007')",
        "INSERT INTO [Child's rows] VALUES ('007')",
    ]);
    let error = client.execute_error("ALTER TABLE parent ALTER id TO id INT UNIQUE");
    assert!(error.contains("virtual table search"), "{error}");
}

/// A cubic search for dependent views takes minutes here.
#[test]
fn alter_column_finishes_beside_many_views() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(code TEXT)",
        "CREATE TABLE sales(code TEXT)",
        "CREATE VIRTUAL TABLE search USING fts5(text)",
        "INSERT INTO items VALUES ('007')",
    ]);
    for table in ["sales", "items"] {
        let views = Vec::from_iter((0..1000).map(|index| format!("CREATE VIEW {table}{index} AS SELECT code, count(*) AS total FROM {table} WHERE rowid = {index} GROUP BY code")));
        client.execute_all(&Vec::from_iter(views.iter().map(String::as_str)));
    }
    client.execute("ALTER TABLE items ALTER code TO code INTEGER");
}

#[test]
fn alter_column_of_a_temporary_table_converts_no_main_table() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE addresses AS SELECT '00501' AS zip",
        "CREATE TEMP TABLE Addresses AS SELECT * FROM main.addresses",
    ]);
    let error = client.execute_error("ALTER TABLE addresses ALTER zip TO zip INTEGER");
    assert!(error.contains("only tables of the main schema"), "{error}");
    assert_eq!(client.execute("SELECT zip FROM main.addresses"), "00501");
    client.execute("ALTER TABLE main.addresses ALTER zip TO zip INTEGER");
}

#[test]
fn added_autoincrement_reuses_no_id() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE others(id INTEGER PRIMARY KEY AUTOINCREMENT)",
        "CREATE TABLE Users(id INTEGER PRIMARY KEY)",
    ]);
    let alteration = "ALTER TABLE users ALTER id TO id INTEGER PRIMARY KEY";
    for id in [5, 9] {
        client.execute_all(&[
            alteration,
            &format!("INSERT INTO users VALUES ({id})"),
            &format!("{alteration} AUTOINCREMENT"),
            "DELETE FROM users",
            &format!("{alteration} AUTOINCREMENT NOT NULL"),
        ]);
        assert_eq!(
            client.execute("INSERT INTO users DEFAULT VALUES RETURNING id - 1"),
            id.to_string()
        );
    }
}

#[test]
fn alter_column_keeps_the_full_text_writes_of_a_temporary_trigger_in_order() {
    for module in ["fts4", "fts5"] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE posts(id INTEGER PRIMARY KEY, title, score)",
            &format!("CREATE VIRTUAL TABLE search USING {module}(title)"),
            "INSERT INTO posts VALUES (1, 'old', 1)",
            "INSERT INTO search(rowid, title) VALUES (1, 'old')",
            "CREATE TEMP TRIGGER synchronize AFTER UPDATE ON posts
             BEGIN UPDATE search SET title = new.title WHERE rowid = new.id; END",
            "BEGIN",
            "ALTER TABLE posts ALTER COLUMN score TO score TEXT",
            "UPDATE posts SET title = 'new'",
            "COMMIT",
        ]);
        let mut reader = client.open_stream();
        assert_eq!(reader.execute("SELECT count(*) FROM search('old')"), "0", "{module}");
        assert_eq!(reader.execute("PRAGMA integrity_check"), "ok", "{module}");
    }
}

#[test]
fn alter_column_changes_no_stored_column_whose_inputs_are_unchanged() {
    for definition in ["TEXT NOT NULL", "VARCHAR(50)"] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE posts(score, tags TEXT, document AS (json_object('tags', tags)) STORED)",
            "INSERT INTO posts VALUES (1, json_array('a'))",
            "ALTER TABLE posts ALTER COLUMN score TO score TEXT",
        ]);
        let alteration = format!("ALTER TABLE posts ALTER COLUMN tags TO tags {definition}");
        let error = client.execute_error(&alteration);
        assert_starts_with(
            error,
            "SQLITE_ERROR: ALTER COLUMN would change the stored column document",
        );
        assert_eq!(client.execute("SELECT document ->> '$.tags[0]' FROM posts"), "a");
        client.execute_all(&["UPDATE posts SET tags = tags", &alteration]);
    }
}

#[test]
fn alter_column_keeps_the_type_of_a_stored_value() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(score TEXT, copy AS (json_object('k', score) ->> 'k') STORED)",
        "INSERT INTO posts VALUES (json('1'))",
    ]);
    let error = client.execute_error("ALTER TABLE posts ALTER score TO score TEXT NOT NULL");
    assert_starts_with(error, "SQLITE_ERROR: ALTER COLUMN would change the stored column copy");
    assert_eq!(client.execute("SELECT typeof(copy) FROM posts"), "integer");
}

#[test]
fn alter_column_keeps_the_stored_column_of_a_child() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(id TEXT PRIMARY KEY)",
        "CREATE TABLE posts(user_id TEXT REFERENCES users ON UPDATE CASCADE, tags TEXT,
                            document AS (json_array(user_id, tags)) STORED)",
        "INSERT INTO users VALUES ('1')",
        "INSERT INTO posts VALUES ('1', json('[1]'))",
    ]);
    let error = client.execute_error("ALTER TABLE users ALTER id TO id INT PRIMARY KEY");
    assert!(error.contains("the stored column posts.document"), "{error}");
    assert_eq!(client.execute("SELECT document FROM posts"), r#"["1",[1]]"#);
}

#[test]
fn alter_column_fires_no_temporary_trigger() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(title TEXT, version INT, next_version AS (version + 1) STORED)",
        "INSERT INTO posts VALUES ('a', 1)",
        "CREATE TEMP TRIGGER count_updates AFTER UPDATE OF title ON posts
         BEGIN UPDATE posts SET version = version + 1; END",
    ]);
    client.execute("ALTER TABLE posts ALTER title TO title TEXT NOT NULL");
    assert_eq!(client.execute("SELECT next_version FROM posts"), "2");
    client.execute("UPDATE posts SET title = 'b'");
    assert_eq!(client.execute("SELECT next_version FROM posts"), "3");
}

#[test]
fn alter_column_that_widens_a_key_scans_its_children_once() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(id VARCHAR(36) PRIMARY KEY)",
        "CREATE TABLE orders(user_id VARCHAR(36) REFERENCES users)",
        "INSERT INTO users SELECT 'u' || value FROM generate_series(1, 1000)",
        "INSERT INTO orders SELECT id FROM users",
    ]);
    let initial_count = client.platform.get_yield_count();
    client.execute("ALTER TABLE users ALTER id TO id VARCHAR(64) PRIMARY KEY");
    let yield_count = client.platform.get_yield_count() - initial_count;
    // A scan for each parent makes about 190,000.
    assert!(yield_count < 10_000, "{yield_count} progress checks");
}
