mod fixture;

use fixture::{Database, assert_error, query_strings, run_fixture};

const SELECT_NAMES: &str = "SELECT name FROM events";

/// The runtime has several threads, so that the client notices closed sockets during `run_fixture`.
#[tokio::test(flavor = "multi_thread")]
async fn idle_connection_continues_and_open_transaction_fails() {
    let database = Database::create();
    let connection = database.connect().await;
    connection.execute("CREATE TABLE events (name TEXT)", ()).await.unwrap();
    let mut expected_names = Vec::new();
    for event in [&["wait-for-stream-expiry"][..], &["kill-owner", &database.name]] {
        // The client keeps its baton after a query.
        assert_eq!(query_strings(&connection, SELECT_NAMES).await, expected_names);
        let transaction = database.connect().await.transaction().await.unwrap();
        transaction.execute("INSERT INTO events VALUES ('lost')", ()).await.unwrap();

        run_fixture(event);

        // No later statement of the transaction may autocommit.
        for _ in 0..2 {
            let result = transaction.execute("INSERT INTO events VALUES ('lost too')", ()).await;
            assert_error(result, "transaction");
        }
        connection.execute("INSERT INTO events VALUES (?)", [event[0]]).await.unwrap();
        expected_names.push(event[0]);
        assert_error(transaction.commit().await, "transaction");
    }
    assert_eq!(query_strings(&connection, SELECT_NAMES).await, expected_names);
}
