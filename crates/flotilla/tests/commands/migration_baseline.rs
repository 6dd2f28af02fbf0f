//! `db migrate` on databases that another tool has migrated, and its runs that change nothing.

use std::fs;

use serde_json::json;

use crate::harness::Harness;

const FILES: [(&str, &str); 3] = [
    (
        "0001_schema.sql",
        "DROP TABLE IF EXISTS products; CREATE TABLE products (price); INSERT INTO products VALUES (1)",
    ),
    ("0002_cents.sql", "UPDATE products SET price = price * 100"),
    ("0003_tax.sql", "UPDATE products SET price = price + 7"),
];
const PRICE_QUERY: &str = "SELECT sum(price) FROM products";

async fn start_harness() -> Harness {
    let harness = Harness::start(1).await;
    for (name, sql) in FILES {
        fs::write(harness.get_path(name), sql).unwrap();
    }
    harness
}

/// Creates a database whose price is 500, and runs `history_sql` in it.
async fn create_database(harness: &Harness, name: &str, history_sql: &str) {
    harness.cluster.get_client(0).create_database(name).await.unwrap();
    let script = format!("CREATE TABLE products AS SELECT 500 AS price; {history_sql};");
    harness.run_with_input(&format!("shell {name}"), script).await.expect_success();
}

fn build_wrangler_history(indexes: &[usize]) -> String {
    let rows: Vec<_> = indexes.iter().map(|&index| format!("('{}')", FILES[index].0)).collect();
    format!(
        "CREATE TABLE d1_migrations (name); INSERT INTO d1_migrations VALUES {}",
        rows.join(",")
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn history_of_another_tool_needs_a_baseline() {
    let harness = start_harness().await;
    let client = harness.cluster.get_client(0);
    for (name, history_sql, expected) in [
        ("wrangler", &*build_wrangler_history(&[0, 1]), "--baseline 0002_cents.sql"),
        ("migrate", "CREATE TABLE schema_migrations AS SELECT 2 AS version, 0 AS dirty", "--baseline 0002_cents.sql"),
        (
            "goose",
            "CREATE TABLE goose_db_version (id INTEGER PRIMARY KEY, version_id, is_applied);
             INSERT INTO goose_db_version VALUES (1, 0, 1), (2, 1, 1), (3, 2, 1), (4, 3, 1), (5, 3, 0)",
            "--baseline 0002_cents.sql",
        ),
        ("drizzle", "CREATE TABLE __drizzle_migrations (hash)", "in __drizzle_migrations"),
        ("columns", "CREATE TABLE Schema_Migrations (filename)", "in schema_migrations"),
        ("renamed", "CREATE TABLE d1_migrations AS SELECT '0001_schema.sql' AS name UNION SELECT '0002_old.sql'", "--baseline VERSION"),
        ("dirty", "CREATE TABLE schema_migrations AS SELECT 3 AS version, 1 AS dirty", "--baseline VERSION"),
        ("manual", "SELECT 1", "would recreate products"),
        ("pragma", "PRAGMA user_version = 2", "in PRAGMA user_version"),
    ] {
        create_database(&harness, name, history_sql).await;
        let command = format!("db migrate . --prefix {name}");
        let output = harness.run_command(&command).await.expect_failure(1, "failed");
        assert!(output.contains(expected), "{output}");
        assert_eq!(client.query_integer(name, PRICE_QUERY).await.unwrap(), 500);
        for options in [" --baseline 0002", " --baseline 1", ""] {
            harness.run_command(&format!("{command}{options}")).await.expect_success();
            assert_eq!(client.query_integer(name, PRICE_QUERY).await.unwrap(), 507, "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn baseline_applies_only_where_it_is_true() {
    let harness = start_harness().await;
    let client = harness.cluster.get_client(0);
    client.create_database("empty").await.unwrap();
    create_database(&harness, "manual", "SELECT 1").await;
    for (name, indexes) in [("behind", &[0][..]), ("ahead", &[0, 1, 2]), ("gap", &[0, 2])] {
        create_database(&harness, name, &build_wrangler_history(indexes)).await;
    }
    harness.run_command("db migrate . --baseline 9").await.expect_failure(1, "--baseline is 9");
    let output =
        harness.run_command("db migrate . --baseline 2").await.expect_failure(1, "3 of the");
    assert!(output.contains("but not the earlier 0002_cents.sql"), "{output}");
    harness.run_command("db migrate . --baseline 0003_tax.sql").await.expect_failure(1, "2 of the");
    for (name, price) in
        [("empty", 107), ("manual", 507), ("behind", 500), ("ahead", 500), ("gap", 500)]
    {
        assert_eq!(client.query_integer(name, PRICE_QUERY).await.unwrap(), price, "{name}");
    }
    let count_query = "SELECT count(*) FROM flotilla_migrations";
    assert_eq!(client.query_integer("ahead", count_query).await.unwrap(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn baseline_is_refused_if_a_complete_history_lacks_the_first_file() {
    let harness = start_harness().await;
    let flyway = "CREATE TABLE flyway_schema_history AS SELECT '2' AS version, 1 AS success";
    for (name, history_sql, is_accepted) in [
        ("wrangler", &*build_wrangler_history(&[1]), false),
        ("dbmate", "CREATE TABLE schema_migrations AS SELECT '0002' AS version", false),
        ("flyway", &format!("{flyway}, 'SQL' AS type"), false),
        ("adopted", &format!("{flyway}, 'BASELINE' AS type"), true),
        ("golang", "CREATE TABLE schema_migrations AS SELECT 2 AS version, 0 AS dirty", true),
    ] {
        create_database(&harness, name, history_sql).await;
        let outcome =
            harness.run_command(&format!("db migrate . --prefix {name} --baseline 2")).await;
        assert_eq!(outcome.exit_code, Some((!is_accepted).into()), "{name}: {outcome:?}");
        assert_eq!(outcome.stdout.contains("not the earlier 0001_schema.sql"), !is_accepted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_dry_run_change_nothing() {
    let harness = start_harness().await;
    let client = harness.cluster.get_client(0);
    create_database(&harness, "app", &build_wrangler_history(&[0])).await;
    for (option, count_name) in [("--status", "pending_count"), ("--dry-run", "dry_run_count")] {
        let command = format!("db migrate . --baseline 1 {option}");
        let report = harness.run_command(&format!("{command} --json")).await.expect_json();
        let plan = json!({"baseline": FILES[0].0, "pending": [FILES[1].0, FILES[2].0]});
        assert_eq!((&report["plans"]["app"], &report[count_name]), (&plan, &json!(1)));
        let output = harness.run_command(&command).await.expect_success();
        assert!(
            output.contains("app: baseline 0001_schema.sql; pending 0002_cents.sql, 0003"),
            "{output}"
        );
    }
    let orphan = "CREATE TABLE parent (id PRIMARY KEY);
        CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1)";
    fs::write(harness.get_path("0004_orphan.sql"), orphan).unwrap();
    let outcome = harness.run_command("db migrate . --baseline 1 --dry-run").await;
    assert!(outcome.expect_failure(1, "failed").contains("FOREIGN KEY"));
    assert_eq!(client.query_integer("app", PRICE_QUERY).await.unwrap(), 500);
    assert_eq!(client.query_integer("app", "SELECT count(*) FROM sqlite_schema").await.unwrap(), 2);
}
