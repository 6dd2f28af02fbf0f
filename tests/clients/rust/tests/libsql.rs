mod fixture;

use fixture::{Database, assert_error, connect, query_strings};
use libsql::{TransactionBehavior, Value, named_params};

const MIGRATION: &str = "
    CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
    INSERT INTO authors (name) VALUES ('a');
    ALTER TABLE authors ADD COLUMN country TEXT DEFAULT 'unknown';";
const SELECT_NAMES: &str = "SELECT name FROM authors ORDER BY id";

async fn create_migrated_database() -> Database {
    let database = Database::create();
    database.connect().await.execute_transactional_batch(MIGRATION).await.unwrap();
    database
}

#[tokio::test]
async fn values_round_trip() {
    let connection = Database::create().connect().await;
    for value in [
        Value::Null,
        Value::Integer(i64::MIN),
        Value::Real(1.5),
        Value::Text("naïve '\"; 😀".into()),
        Value::Blob(vec![0, 255, 254, 1]),
    ] {
        let mut rows = connection.query("SELECT ?", [value.clone()]).await.unwrap();
        assert_eq!(rows.next().await.unwrap().unwrap().get_value(0).unwrap(), value);
    }
}

#[tokio::test]
async fn migration_is_atomic_and_visible_through_every_node() {
    let database = create_migrated_database().await;
    let failing_migration = "ALTER TABLE authors DROP COLUMN country; DROP TABLE missing;";
    let result = database.connect().await.execute_transactional_batch(failing_migration).await;
    assert_error(result, "no such table: missing");
    for url in &database.urls {
        let connection = connect(url, &database.token).await;
        assert_eq!(query_strings(&connection, "SELECT country FROM authors").await, ["unknown"]);
    }
}

#[tokio::test]
async fn prepared_statements_report_changes_and_errors() {
    let connection = create_migrated_database().await.connect().await;
    let statement = connection.prepare("INSERT INTO authors (name) VALUES (:name)").await.unwrap();
    assert_eq!(statement.execute(named_params! {":name": "b"}).await.unwrap(), 1);
    assert_eq!(connection.last_insert_rowid(), 2);
    let result = statement.execute(named_params! {":name": "b"}).await;
    assert_error(result, "UNIQUE constraint failed: authors.name");
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a", "b"]);
}

#[tokio::test]
async fn transactions_commit_and_roll_back() {
    let connection = create_migrated_database().await.connect().await;
    let transaction = connection.transaction().await.unwrap();
    transaction.execute("INSERT INTO authors (name) VALUES ('b')", ()).await.unwrap();
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a"]);
    transaction.commit().await.unwrap();
    let transaction = connection.transaction().await.unwrap();
    transaction.execute("DELETE FROM authors", ()).await.unwrap();
    transaction.rollback().await.unwrap();
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a", "b"]);
}

#[tokio::test]
async fn transactional_batch_aborts_the_transaction_around_it() {
    const DELETE: &str = "DELETE FROM authors";
    let connection = create_migrated_database().await.connect().await;
    let transaction = connection.transaction().await.unwrap();
    // The second batch starts in the aborted transaction.
    for _ in 0..2 {
        assert_error(transaction.execute_transactional_batch(DELETE).await, "within a transaction");
        assert_error(transaction.execute(DELETE, ()).await, "end it with ROLLBACK");
    }
    assert_error(transaction.commit().await, "end it with ROLLBACK");
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a"]);
}

#[tokio::test]
async fn read_only_transaction_refuses_writes() {
    let connection = create_migrated_database().await.connect().await;
    let behavior = TransactionBehavior::ReadOnly;
    let transaction = connection.transaction_with_behavior(behavior).await.unwrap();
    assert_eq!(query_strings(&transaction, SELECT_NAMES).await, ["a"]);
    assert_error(transaction.execute("DELETE FROM authors", ()).await, "only");
    transaction.commit().await.unwrap();
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a"]);
}

#[tokio::test]
async fn tokens_are_limited_to_their_database_and_access() {
    let database = create_migrated_database().await;
    for token in ["", &Database::create().token] {
        let connection = connect(&database.urls[0], token).await;
        assert_error(connection.execute("DELETE FROM authors", ()).await, "status=40");
    }
    let reader = connect(&database.urls[0], &database.read_only_token).await;
    assert_error(reader.execute("DELETE FROM authors", ()).await, "only");
    assert_eq!(query_strings(&reader, SELECT_NAMES).await, ["a"]);
}

#[tokio::test]
async fn commit_fails_after_a_conflict_clause() {
    let connection = create_migrated_database().await.connect().await;
    let transaction = connection.transaction().await.unwrap();
    let conflict = "INSERT OR ROLLBACK INTO authors SELECT * FROM authors";
    assert_error(transaction.execute(conflict, ()).await, "UNIQUE");
    drop(transaction.execute("DELETE FROM authors WHERE 0", ()).await);
    assert!(transaction.commit().await.is_err());
}

#[tokio::test]
async fn pragma_applies_to_the_later_statements_of_its_connection() {
    let connection = create_migrated_database().await.connect().await;
    connection.execute("PRAGMA foreign_keys = OFF", ()).await.unwrap();
    let query = "SELECT CAST(foreign_keys AS TEXT) FROM pragma_foreign_keys";
    assert_eq!(query_strings(&connection, query).await, ["0"]);
}

#[tokio::test]
async fn streamed_rows_are_read_beside_other_statements_and_end_in_their_error() {
    let connection = create_migrated_database().await.connect().await;
    let query = "SELECT value, hex(zeroblob(5000)), iif(value < ?, 1, json('{')) FROM generate_series(1, ?)";
    // In a transaction, a statement makes the node buffer the unread rows.
    for (begin, row_count) in [("SELECT 1", 5000), ("BEGIN", 2000)] {
        connection.execute_batch(begin).await.unwrap();
        let mut rows = connection.query(query, [i64::MAX, row_count]).await.unwrap();
        connection.execute("INSERT INTO authors (name) VALUES (?)", [begin]).await.unwrap();
        for expected in 1..=row_count {
            assert_eq!(rows.next().await.unwrap().unwrap().get::<i64>(0).unwrap(), expected);
        }
        assert!(rows.next().await.unwrap().is_none());
    }
    connection.execute("COMMIT", ()).await.unwrap();
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, ["a", "SELECT 1", "BEGIN"]);

    let mut rows = connection.query(query, [1000, 2000]).await.unwrap();
    while let Ok(row) = rows.next().await {
        assert!(row.is_some(), "the rows ended without their error");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the client opens a new stream at its original URL")]
async fn transaction_has_the_pragmas_of_its_connection() {
    let connection = create_migrated_database().await.connect().await;
    connection.execute("PRAGMA foreign_keys = OFF", ()).await.unwrap();
    let transaction = connection.transaction().await.unwrap();
    let query = "SELECT CAST(foreign_keys AS TEXT) FROM pragma_foreign_keys";
    let message = "known issue: the client opens a new stream at its original URL";
    assert_eq!(query_strings(&transaction, query).await, ["0"], "{message}");
}
