use serde_json::{Value, json};

use crate::harness::Harness;

#[tokio::test(flavor = "multi_thread")]
async fn check_names_each_database_that_is_damaged_or_cannot_be_checked() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    for (name, row) in
        [("intact", "1, 1"), ("invalid", "-1, -1"), ("orphan", "1, 2"), ("blocked", "1, 1")]
    {
        client.create_database(name).await.unwrap();
        let statements = [
            "CREATE TABLE t (id INTEGER PRIMARY KEY CHECK (id > 0), parent REFERENCES t)",
            "PRAGMA foreign_keys = OFF",
            "PRAGMA ignore_check_constraints = ON",
            &format!("INSERT INTO t VALUES ({row})"),
        ];
        client.execute_sql(name, &statements).await.unwrap();
    }
    harness.run_command("db config blocked --block-reads true").await.expect_success();
    let output = harness.run_command("db check --prefix int").await.expect_success();
    assert_eq!(output, "Intact: 1. Damaged: 0. Not checked: 0.\n");
    harness.run_command("db check --prefix b").await.expect_failure(1, "1 of the databases");

    let output =
        harness.run_command("db check --json").await.expect_failure(4, "2 of the databases");
    let expected = json!({
        "intact_count": 1,
        "problems": {
            "invalid": ["CHECK constraint failed in t"],
            "orphan": ["row 1 of t has no parent in t"],
        },
        "failures": {"blocked": "database blocked has block_reads set (BLOCKED)"},
    });
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap(), expected);
}
