//! JSON functions in indexes and generated columns (journal/bugs/json-in-schema-expressions.md).

use crate::support::*;

#[test]
fn virtual_column_is_json_with_and_without_an_index() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, list AS (json_array(n)))", INSERT]);
    let sql = "SELECT json_object('list', list) FROM items WHERE list > ''";
    let expected_rows = client.execute(sql);
    client.execute("CREATE INDEX by_list ON items(list)");
    assert_eq!(client.execute(sql), expected_rows);
}

#[test]
fn index_on_jsonb_finds_an_edited_document() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE documents(body TEXT)",
        "CREATE INDEX by_body ON documents(jsonb(body))",
        "INSERT INTO documents VALUES (json_array(printf('%200d', 1)))",
        "UPDATE documents SET body = json_insert(body, '$[#]', 'added')",
    ]);
    let result = client.execute("PRAGMA integrity_check");
    assert_eq!(result, "ok");
}

#[test]
fn schema_expression_sees_no_subtype_of_a_new_value() {
    let results = ["TEXT", "REAL"].map(|column_type| {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE documents(body {column_type})"),
            "CREATE INDEX by_list ON documents(json_array(body))",
            "INSERT INTO documents VALUES (json_array(7))",
        ]);
        client.execute("PRAGMA integrity_check")
    });
    assert_eq!(results, ["ok", "ok"]);
}

#[test]
fn update_of_another_column_keeps_a_stored_json_column() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(tags TEXT, note, summary AS (json_object('tags', tags)) STORED)",
        "INSERT INTO posts VALUES (json('[1]'), '')",
    ]);
    let expected_summary = client.execute("SELECT summary FROM posts");
    let summary = client.execute("UPDATE posts SET note = 'read' RETURNING summary");
    assert_eq!(summary, expected_summary);
}

#[test]
fn json_index_agrees_with_its_rows_after_each_kind_of_write() {
    let edit = "json_insert(json_array(printf('%200d', id)), '$[#]', 'added')";
    let writes = [
        format!(
            "INSERT INTO documents(id, body) SELECT id, {edit} FROM (SELECT value AS id FROM generate_series(1, 3))"
        ),
        "UPDATE documents SET note = 1".to_owned(),
        "UPDATE documents SET body = json_insert(body, '$[#]', 'more')".to_owned(),
        format!(
            "INSERT INTO documents(id, body) VALUES (1, json('[]')) ON CONFLICT DO UPDATE SET body = {edit}"
        ),
        "REPLACE INTO documents(id, body) VALUES (2, json('[2]'))".to_owned(),
        "UPDATE documents SET id = id + 10 WHERE edited > ''".to_owned(),
        format!("DELETE FROM documents WHERE body = {edit}"),
    ];
    for suffix in ["", "WITHOUT ROWID"] {
        for trigger_body in
            ["", "SELECT new.wrapped", "UPDATE documents SET body = json('[5]') WHERE id = old.id"]
        {
            let mut client = Client::new();
            client.execute(&format!(
                "CREATE TABLE documents(id INTEGER PRIMARY KEY, alias AS (body), body TEXT, note,
                 wrapped AS (json_array(alias, id)), edited AS (json_insert(body, '$[#]', 'virtual')),
                 stored AS (wrapped) STORED, stored_edit AS (edited) STORED) {suffix}"
            ));
            for column in ["body", "alias", "wrapped", "edited", "stored", "stored_edit"] {
                let keys = [
                    "(@)",
                    "(json_quote(@))",
                    "(jsonb(@))",
                    "(jsonb_set(@, '$[0]', 1))",
                    "(id) WHERE json_quote(@) = @",
                ];
                for (index, key) in keys.iter().enumerate() {
                    client.execute(&format!(
                        "CREATE INDEX {column}{index} ON documents{}",
                        key.replace('@', column)
                    ));
                }
            }
            if !trigger_body.is_empty() {
                client.execute(&format!("CREATE TRIGGER early BEFORE UPDATE OF note ON documents BEGIN {trigger_body}; END"));
            }
            for sql in &writes {
                client.execute(sql);
                assert_eq!(
                    client.execute("PRAGMA integrity_check"),
                    "ok",
                    "{suffix} {trigger_body}: {sql}"
                );
                assert_eq!(
                    client.execute(
                        "SELECT id FROM documents WHERE stored ->> 0 != body OR stored ->> 1 != id"
                    ),
                    ""
                );
            }
        }
    }
}

#[test]
fn trigger_and_stored_column_see_the_subtype_beside_an_index() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(tags TEXT, list AS (json_array(tags)), copy AS (trim(list)) STORED)",
        "CREATE INDEX by_list ON posts(json_array(tags))",
        "CREATE TABLE audit(entry)",
        "CREATE TRIGGER log AFTER INSERT ON posts BEGIN INSERT INTO audit VALUES (json_array(new.tags)); END",
        "INSERT INTO posts VALUES (json('[1]'))",
    ]);
    assert_eq!(client.execute("SELECT copy, entry FROM posts, audit"), "[[1]],[[1]]");
}

#[test]
fn grouped_virtual_column_is_json_with_and_without_an_index() {
    for indexed_column in ["unused", "n", "list"] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE items(n, unused, list AS (iif(n = 1, json_array(n), '[2]')))",
            &format!("CREATE INDEX by_column ON items({indexed_column})"),
            "INSERT INTO items(n) VALUES (1), (2), (1)",
        ]);
        for (columns, group, expected_rows) in [
            ("json_group_array(list)", "n", r#"[[1],[1]];["[2]"]"#),
            ("json_group_array(list)", "list", r#"[[1],[1]];["[2]"]"#),
            ("list || json_group_array(list)", "n", r#"[1][[1],[1]];[2]["[2]"]"#),
            ("list || json_array(list, count(*))", "n", r#"[1][[1],2];[2]["[2]",1]"#),
        ] {
            let sql = format!(
                "SELECT {columns} FROM items WHERE list IN ('[1]', '[2]') GROUP BY {group}"
            );
            assert_eq!(client.execute(&sql), expected_rows, "index on {indexed_column}: {sql}");
        }
    }
}

#[test]
fn update_or_replace_keeps_a_stored_column_whose_inputs_are_unchanged() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(tags TEXT, note NOT NULL DEFAULT '', list AS (json_array(tags)) STORED, label AS (note || 'x') STORED)",
        "CREATE INDEX by_list ON posts(list)",
        "INSERT INTO posts VALUES (json('[1]'), 'new')",
        "UPDATE OR REPLACE posts SET note = NULL",
    ]);
    assert_eq!(client.execute("SELECT list || label FROM posts NOT INDEXED"), "[[1]]x");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn indexed_virtual_column_is_json_in_a_subquery_and_a_sorted_aggregate() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, list AS (json_array(n)))",
        "CREATE INDEX by_list ON items(list)",
        INSERT,
    ]);
    for query in [
        "json_array(list) FROM (SELECT * FROM items)",
        "json_group_array(list ORDER BY list) FROM items",
    ] {
        assert_eq!(client.execute(&format!("SELECT {query} WHERE list > ''")), "[[1]]", "{query}");
    }
}

#[test]
fn unchanged_stored_column_is_json_in_another_column_and_in_a_trigger() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(n, city, document AS (json_array(n, address)) STORED, address AS (json_array(city)) STORED)",
        "CREATE TABLE log(entry)",
        "CREATE TRIGGER audit AFTER UPDATE ON users BEGIN INSERT INTO log VALUES (json_array(NEW.address)); END",
        "INSERT INTO users VALUES (1, 7)",
        "UPDATE users SET n = 2",
    ]);
    assert_eq!(client.execute("SELECT document FROM users"), "[2,[7]]");
    assert_eq!(client.execute("SELECT entry FROM log"), "[[7]]");
}

#[test]
fn indexed_virtual_column_is_json_as_a_sorted_group_by_term() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(author, document, tags AS (document -> 'tags'))",
        "CREATE INDEX by_author ON posts(author, tags)",
        r#"INSERT INTO posts VALUES (1, '{"tags":[1]}'), (2, '{"tags":[1]}')"#,
    ]);
    for (columns, expected_rows) in [
        ("json_array(tags, count(*))", "[[1],2]"),
        ("tags || json_group_array(tags)", "[1][[1],[1]]"),
    ] {
        let sql = format!("SELECT {columns} FROM posts WHERE author IN (1, 2) GROUP BY tags");
        assert_eq!(client.execute(&sql), expected_rows, "{sql}");
    }
}

#[test]
fn virtual_column_is_json_in_a_window() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, list AS (iif(n = 1, json_array(n), 'text')))",
        "INSERT INTO items VALUES (2), (1)",
    ]);
    for setup in ["SELECT 1", "CREATE INDEX by_list ON items(n, list)"] {
        client.execute(setup);
        for (columns, expected_rows) in [
            ("json_group_array(list) OVER (ORDER BY n)", r#"[[1]];[[1],"text"]"#),
            ("json_group_array(list) OVER (ROWS CURRENT ROW)", r#"[[1]];["text"]"#),
            ("list, json_array(list), count(*) OVER ()", r#"[1],[[1]],2;text,["text"],2"#),
            (
                "json_array(list), sum(n) OVER (), rank() OVER (ORDER BY -n)",
                r#"[[1]],3,2;["text"],3,1"#,
            ),
        ] {
            for grouping in ["", "GROUP BY -n"] {
                let sql = format!("SELECT {columns} FROM items {grouping} ORDER BY n");
                assert_eq!(client.execute(&sql), expected_rows, "{sql}");
            }
        }
    }
}

#[test]
fn window_keeps_the_json_subtypes_of_views_aggregates_and_json_each() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, list AS (json_array(n)))",
        "CREATE VIEW item_view AS SELECT * FROM items",
        INSERT,
    ]);
    for (argument, source) in [
        ("list", "item_view"),
        ("list", "(SELECT * FROM item_view)"),
        ("value", "json_each('[[1]]')"),
        ("json_group_array(n)", "items GROUP BY n"),
        ("max(list)", "items"),
        ("json_group_array(n) OVER (ORDER BY n)", "items"),
    ] {
        let sql = format!("SELECT json_array({argument}) FROM {source}");
        assert_eq!(client.execute(&sql), "[[1]]", "{sql}");
        let sql = format!("SELECT count(*) OVER (), json_array({argument}) FROM {source}");
        assert_eq!(client.execute(&sql), "1,[[1]]", "{sql}");
    }
}
