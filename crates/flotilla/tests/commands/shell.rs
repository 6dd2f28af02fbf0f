use crate::harness::Harness;

#[tokio::test(flavor = "multi_thread")]
async fn script_prints_tables_json_and_the_schema() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let script = "\u{feff}CREATE TABLE t(name, amount); CREATE TRIGGER d AFTER INSERT ON t BEGIN\r
  SELECT 1;
END;
INSERT INTO t VALUES ('a;' || char(27), 9007199254740993), (x'00ff', 1.5), (NULL, NULL);
.tables
.schema t
SELECT * FROM t;
.mode json
SELECT * FROM t;
.quit
DROP TABLE missing;
";
    let expected = r#"t
CREATE TABLE t(name, amount);
CREATE TRIGGER d AFTER INSERT ON t BEGIN
  SELECT 1;
END;
┌──────────┬──────────────────┐
│ name     ┆ amount           │
╞══════════╪══════════════════╡
│ a;\u{1b} ┆ 9007199254740993 │
│ x'00ff'  ┆              1.5 │
│ NULL     ┆ NULL             │
└──────────┴──────────────────┘
3 rows
[{"name":"a;\u001b","amount":9007199254740993},{"name":{"base64":"AP8="},"amount":1.5},{"name":null,"amount":null}]
"#;
    assert_eq!(harness.run_with_input("shell app", script).await.expect_success(), expected);
    assert_eq!(
        harness.run_command("shell app --json SELECT(2)AS[a]").await.expect_success(),
        "[{\"a\":2}]\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_or_truncated_script_commits_no_open_transaction() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let setup = "CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (1); COMMIT;";
    harness.run_with_input("shell app", setup).await.expect_success();
    for (script, message) in [
        ("BEGIN;\nDELETE FROM t;\nSELECT missing;\nCOMMIT;", "line 3: no such column"),
        ("BEGIN;\nDELETE FROM t;", "no COMMIT"),
        ("\nDELETE FROM t", "line 2: the statement has no final semicolon"),
        (".unknown\nDELETE FROM t;", "unknown command"),
    ] {
        harness.run_with_input("shell app", script).await.expect_failure(1, message);
        let row_count =
            harness.cluster.get_client(0).query_integer("app", "SELECT count(*) FROM t").await;
        assert_eq!(row_count.unwrap(), 1, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_that_the_shell_cannot_run_names_the_import_command() {
    let harness = Harness::start(1).await;
    for name in ["app", "copy"] {
        harness.run_command(&format!("db create {name}")).await.expect_success();
    }
    let script = "CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f VALUES ('a fox');";
    harness.run_with_input("shell app", script).await.expect_success();
    harness.run_command("db export app app.sql").await.expect_success();
    let dump = std::fs::read(harness.get_path("app.sql")).unwrap();
    harness.run_with_input("shell copy", dump).await.expect_failure(1, "flotilla db import");
    assert_eq!(harness.run_command("shell copy .tables").await.expect_success(), "");
}
