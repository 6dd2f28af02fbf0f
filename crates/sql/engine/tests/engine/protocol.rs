//! Hrana's requests and their encoding.

use flotilla_engine::Endpoint;
use serde_json::{Value, json};

use crate::support::*;

fn build_integer(integer: i64) -> Value {
    json!({"type": "integer", "value": integer.to_string()})
}

#[test]
fn values_round_trip() {
    let values = json!([
        {"type": "null"},
        build_integer(i64::MIN),
        {"type": "float", "value": 0.1},
        {"type": "text", "value": "a\"\\\n\u{0}é😀"},
        {"type": "text", "value": ""},
        {"type": "blob", "base64": "/w"},
        {"type": "blob", "base64": ""},
    ]);
    let statement = json!({"sql": "SELECT ?, ?, ?, ?, ?, ?, ?", "args": values});
    let response = Client::new().send(json!([{"type": "execute", "stmt": statement}]));
    assert_eq!(response.results[0]["response"]["result"]["rows"], json!([values]));
}

#[test]
fn result_has_columns_and_counters() {
    let response = Client::new().send_statements(&[
        "CREATE TABLE items(id INTEGER PRIMARY KEY, flag BOOLEAN)",
        "WITH source(id) AS (VALUES (7), (8)) INSERT INTO items SELECT id, 1 FROM source;",
        "SELECT flag, 1 AS one FROM items WHERE id = 7 -- comment",
    ]);
    let get_result = |index: usize| &response.results[index]["response"]["result"];
    assert_eq!(
        *get_result(1),
        json!({"cols": [], "rows": [], "affected_row_count": 2, "last_insert_rowid": "8",
            "rows_read": 0, "rows_written": 2, "query_duration_ms": 0.0})
    );
    assert_eq!(
        *get_result(2),
        json!({
            "cols": [{"name": "flag", "decltype": "BOOLEAN"}, {"name": "one", "decltype": null}],
            "rows": [[build_integer(1), build_integer(1)]],
            "affected_row_count": 0,
            "last_insert_rowid": null,
            "rows_read": 1,
            "rows_written": 0,
            "query_duration_ms": 0.0,
        })
    );
}

#[test]
fn rows_read_excludes_the_parsing_of_the_schema() {
    let mut client = Client::with_table();
    for _ in 0..3 {
        let statements = [COUNT, "BEGIN", "CREATE TABLE other(a)", "ROLLBACK", COUNT];
        let results = client.send_statements(&statements).results;
        for index in [0, 4] {
            assert_eq!(results[index]["response"]["result"]["rows_read"], 0, "statement {index}");
        }
    }
}

#[test]
fn rows_written_includes_the_rows_that_replace_deletes() {
    for definition in [
        "(id INTEGER PRIMARY KEY, tag UNIQUE)",
        "(id PRIMARY KEY, tag UNIQUE) WITHOUT ROWID",
        "(id PRIMARY KEY, tag) WITHOUT ROWID",
    ] {
        let mut client = Client::new();
        client.execute(&format!("CREATE TABLE items{definition}"));
        let tag_conflict_count = u64::from(definition.contains("UNIQUE"));
        for (sql, expected_count) in [
            ("REPLACE INTO items VALUES (1, 1), (2, 2), (3, 3)", 3),
            ("REPLACE INTO items VALUES (1, 1)", 2),
            ("REPLACE INTO items VALUES (1, 2)", 2 + tag_conflict_count),
            ("UPDATE OR REPLACE items SET id = 3 WHERE id = 1", 2),
        ] {
            let result = &client.send_statements(&[sql]).results[0]["response"]["result"];
            assert_eq!(result["rows_written"], expected_count, "{definition}: {sql}");
        }
    }
}

#[test]
fn rows_read_includes_the_rows_of_virtual_tables() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE documents USING fts5(body)",
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "INSERT INTO documents SELECT 'word' FROM generate_series(1, 1000)",
        "INSERT INTO boxes SELECT value, 0, 0 FROM generate_series(1, 1000)",
    ]);
    for (sql, expected_range) in [
        ("SELECT count(*) FROM documents('word')", 1000..1100),
        ("SELECT count(*) FROM boxes WHERE low <= 0", 1000..1100),
        ("SELECT count(*) FROM generate_series(1, 1000)", 0..1),
    ] {
        let result = &client.send_statements(&[sql]).results[0]["response"]["result"];
        assert!(expected_range.contains(&result["rows_read"].as_u64().unwrap()), "{sql}: {result}");
    }
}

#[test]
fn result_counts_the_rows_read_and_written() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(id INTEGER PRIMARY KEY, tag, value)",
        "CREATE INDEX items_tag ON items(tag)",
        "CREATE TABLE audit(id)",
        "CREATE TRIGGER record AFTER DELETE ON items BEGIN INSERT INTO audit VALUES (old.id); END",
        "INSERT INTO items SELECT value, value % 2, value FROM json_each('[1,2,3,4,5,6,7,8,9,10]')",
    ]);
    for (sql, expected_counts) in [
        ("SELECT 1", [0, 0]),
        ("SELECT * FROM items WHERE id = 11", [0, 0]),
        ("SELECT * FROM items LIMIT 3", [3, 0]),
        ("SELECT * FROM items WHERE value = 3", [10, 0]),
        ("SELECT * FROM items ORDER BY value DESC", [10, 0]),
        ("SELECT value FROM items WHERE tag = 1", [5, 0]),
        ("SELECT count(*) FROM items", [10, 0]),
        ("SELECT max(id) FROM items", [1, 0]),
        ("UPDATE items SET value = 0 WHERE id = 2", [1, 1]),
        ("DELETE FROM items WHERE id = 2", [1, 2]),
    ] {
        let result = &client.send_statements(&[sql]).results[0]["response"]["result"];
        assert_eq!(
            [&result["rows_read"], &result["rows_written"]],
            expected_counts.map(Value::from).each_ref(),
            "{sql}"
        );
    }
}

#[test]
fn arguments_bind_by_position_and_name() {
    let execute = |sql: &str, arguments: &[i64], named_arguments: &[(&str, i64)]| {
        let arguments: Value = arguments.iter().copied().map(build_integer).collect();
        let named_arguments: Value = named_arguments
            .iter()
            .map(|(name, value)| json!({"name": name, "value": build_integer(*value)}))
            .collect();
        let statement = json!({"sql": sql, "args": arguments, "named_args": named_arguments});
        Client::new().send(json!([{"type": "execute", "stmt": statement}])).results.remove(0)
    };
    assert_eq!(format_rows(&execute("SELECT ?3, ?1", &[1, 2, 3], &[])), "3,1");
    let named_arguments = [("a", 1), ("@b", 2), ("c", 3)];
    assert_eq!(format_rows(&execute("SELECT :a, @b, $c, :a", &[], &named_arguments)), "1,2,3,1");
    assert_eq!(format_rows(&execute("SELECT ?, :a", &[1, 2], &[("a", 3)])), "1,3");
    for result in [
        execute("SELECT ?", &[], &[]),
        execute("SELECT ?", &[1, 2], &[]),
        execute("SELECT :a", &[], &[("b", 1)]),
        execute("SELECT :a", &[1], &[("b", 1)]),
    ] {
        assert_starts_with(format_error(&result), "ARGS_INVALID");
    }
}

#[test]
fn execute_requires_one_statement() {
    let mut client = Client::with_table();
    assert_starts_with(client.execute_error(" ; -- nothing"), "SQL_NO_STATEMENT");
    assert_starts_with(client.execute_error("INSERT INTO items VALUES (1); SELECT 1"), "SQL_MANY");
    assert_starts_with(client.execute_error("DELETE FROM items\0 WHERE 0"), "SQLITE_ERROR");
    assert_eq!(
        client.execute_error("SELECT * FROM missing"),
        "SQLITE_ERROR: no such table: missing"
    );
    assert_eq!(client.volume.get_transaction_id(), 1);
}

fn build_conditional_batch() -> Value {
    json!({"steps": [
        {"stmt": {"sql": "SELECT 1 AS one"}},
        {"stmt": {"sql": "SELECT missing"}, "condition": {"type": "ok", "step": 0}},
        {"stmt": {"sql": "SELECT 3"}, "condition": {"type": "ok", "step": 1}},
        {"stmt": {"sql": "SELECT 4 AS four", "want_rows": false}, "condition": {"type": "and", "conds": [
            {"type": "error", "step": 1},
            {"type": "is_autocommit"},
            {"type": "not", "cond": {"type": "or", "conds": [{"type": "ok", "step": 2}, {"type": "error", "step": 2}]}},
        ]}},
    ]})
}

#[test]
fn batch_follows_conditions() {
    let response =
        Client::new().send(json!([{"type": "batch", "batch": build_conditional_batch()}]));
    let build_result = |name, rows| {
        let columns = json!([{"name": name, "decltype": null}]);
        json!({"cols": columns, "rows": rows, "affected_row_count": 0, "last_insert_rowid": null,
            "rows_read": 0, "rows_written": 0, "query_duration_ms": 0.0})
    };
    let error = json!({"message": "no such column: missing", "code": "SQLITE_ERROR"});
    assert_eq!(
        response.results[0]["response"]["result"],
        json!({
            "step_results": [build_result("one", json!([[build_integer(1)]])), null, null, build_result("four", json!([]))],
            "step_errors": [null, error, null, null],
        })
    );
}

#[test]
fn cursor_returns_baton_and_entries() {
    let body = json!({"baton": null, "batch": build_conditional_batch()}).to_string();
    let outcome = wait_for(Client::new().start_body(Endpoint::Cursor, body)).unwrap();
    let body = outcome.response.unwrap();
    let lines = str::from_utf8(&body).unwrap().lines();
    let entries: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(entries[0]["baton"].is_string());
    let step_end = json!({"type": "step_end", "affected_row_count": 0, "last_insert_rowid": null});
    let error = json!({"message": "no such column: missing", "code": "SQLITE_ERROR"});
    assert_eq!(
        entries[1..],
        [
            json!({"type": "step_begin", "step": 0, "cols": [{"name": "one", "decltype": null}]}),
            json!({"type": "row", "row": [build_integer(1)]}),
            step_end.clone(),
            json!({"type": "step_error", "step": 1, "error": error}),
            json!({"type": "step_begin", "step": 3, "cols": [{"name": "four", "decltype": null}]}),
            step_end,
        ]
    );
}

#[test]
fn sequence_stops_at_first_error() {
    let mut client = Client::with_table();
    let sql = "CREATE TABLE log(value);
        CREATE TRIGGER copy AFTER INSERT ON items BEGIN
            INSERT INTO log VALUES (CASE WHEN 1 THEN ';' END); SELECT 1; END;
        INSERT INTO items VALUES (1); SELECT missing; INSERT INTO items VALUES (2)";
    let response = client.send(json!([{"type": "sequence", "sql": sql}]));
    assert_eq!(format_error(&response.results[0]), "SQLITE_ERROR: no such column: missing");
    assert_eq!(client.execute("SELECT * FROM items, log"), "1,;");
}

#[test]
fn describe_has_no_effect() {
    let mut client = Client::with_table();
    let response = client.send(json!([
        {"type": "describe", "sql": "INSERT INTO items VALUES (? + :a) RETURNING value"},
        {"type": "describe", "sql": "PRAGMA foreign_keys = OFF"},
    ]));
    assert_eq!(
        response.results[0]["response"]["result"],
        json!({
            "params": [{"name": null}, {"name": ":a"}],
            "cols": [{"name": "value", "decltype": null}],
            "is_explain": false,
            "is_readonly": false,
        })
    );
    assert_eq!(response.results[1]["type"], "ok");
    assert_eq!(client.execute("SELECT count(*), foreign_keys FROM pragma_foreign_keys LEFT JOIN items WHERE value IS NULL"), "1,1");
}

#[test]
fn stored_sql_belongs_to_its_stream() {
    let mut client = Client::with_table();
    let store = json!({"type": "store_sql", "sql_id": 1, "sql": "INSERT INTO items VALUES (1)"});
    let execute = json!({"type": "execute", "stmt": {"sql_id": 1}});
    let response = client.send(json!([store, execute, store]));
    assert_starts_with(format_error(&response.results[2]), "SQL_ID_IN_USE");
    let response = client.open_stream().send(json!([execute]));
    assert_starts_with(format_error(&response.results[0]), "SQL_NOT_FOUND");
    let response = client.send(json!([execute, {"type": "close_sql", "sql_id": 1}, execute]));
    assert_starts_with(format_error(&response.results[2]), "SQL_NOT_FOUND");
    assert_eq!(client.execute("SELECT count(*) FROM items"), "2");
}

#[test]
fn cursor_runs_no_step_if_its_sql_cannot_be_stored() {
    let mut client = Client::with_table();
    let text = json!({"sql_id": 1, "sql": "SELECT 1"});
    let body = json!({"stored_sql": [text, text], "batch": {"steps": [{"stmt": {"sql": INSERT}}]}});
    let outcome = wait_for(client.start_body(Endpoint::Cursor, body.to_string())).unwrap();
    assert!(str::from_utf8(&outcome.response.unwrap()).unwrap().contains("SQL_ID_IN_USE"));
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn close_rolls_back_and_ends_the_stream() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", "INSERT INTO items VALUES (1)"]);
    let get_autocommit = json!({"type": "get_autocommit"});
    let response = client.send(json!([get_autocommit, {"type": "close"}, get_autocommit]));
    assert_eq!(
        response.results[0]["response"],
        json!({"type": "get_autocommit", "is_autocommit": false})
    );
    assert_starts_with(format_error(&response.results[2]), "STREAM_CLOSED");
    assert_eq!(response.baton, Value::Null);
    assert_eq!(client.execute("INSERT INTO items VALUES (2) RETURNING rowid"), "1");
}

#[test]
fn malformed_request_runs_nothing() {
    let client = Client::with_table();
    let deep_condition =
        format!("{}{}", r#"{"type":"not","cond":"#.repeat(100_000), "}".repeat(100_000));
    let build_batch = |condition: &str| {
        format!(
            r#"{{"type":"batch","batch":{{"steps":[{{"stmt":{{"sql":""}},"condition":{condition}}}]}}}}"#
        )
    };
    for request in [
        "{",
        r#"{"type":"unknown"}"#,
        r#"{"type":"execute","stmt":{}}"#,
        r#"{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"integer","value":"1.5"}]}}"#,
        r#"{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"blob","base64":"*"}]}}"#,
        &build_batch(r#"{"type":"ok","step":0}"#),
        &build_batch(&deep_condition),
    ] {
        let insert = r#"{"type":"execute","stmt":{"sql":"INSERT INTO items VALUES (1)"}}"#;
        let body = format!(r#"{{"requests":[{insert},{request}]}}"#);
        let result = wait_for(client.start_body(Endpoint::Pipeline, body));
        let result = result.and_then(|outcome| outcome.response);
        assert_eq!(get_refusal(result), "BAD_REQUEST");
    }
    assert_eq!(client.volume.get_transaction_id(), 1);
}

#[test]
fn constraint_violation_has_its_extended_code() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(id INTEGER PRIMARY KEY, name NOT NULL UNIQUE, parent_id REFERENCES items)",
        "INSERT INTO items VALUES (1, 'a', NULL)",
    ]);
    for (values, kind) in [
        ("1, 'b', 1", "PRIMARYKEY"),
        ("2, 'a', 1", "UNIQUE"),
        ("2, NULL, 1", "NOTNULL"),
        ("2, 'b', 7", "FOREIGNKEY"),
    ] {
        let results =
            client.send_statements(&[&format!("INSERT INTO items VALUES ({values})")]).results;
        assert_eq!(results[0]["error"]["code"], "SQLITE_CONSTRAINT");
        assert_eq!(results[0]["error"]["extended_code"], format!("SQLITE_CONSTRAINT_{kind}"));
    }
}
