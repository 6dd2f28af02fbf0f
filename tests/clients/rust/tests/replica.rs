mod fixture;

use std::time::Duration;

use fixture::{Database, query_strings, run_fixture};
use libsql::Builder;

const SELECT_ROWS: &str = "SELECT hex(value) FROM items ORDER BY rowid";

#[tokio::test(flavor = "multi_thread")]
async fn replica_equals_the_server_across_a_kill_and_ends_its_sync_beside_writers() {
    let (database, directory) = (Database::create(), tempfile::tempdir().unwrap());
    let server = database.connect().await;
    server.execute("CREATE TABLE items (value)", ()).await.unwrap();
    let (url, token) = (database.urls[0].clone(), database.read_only_token.clone());
    let replica = Builder::new_remote_replica(directory.path().join("replica.db"), url, token);
    let replica = replica.build().await.unwrap();
    let local = replica.connect().unwrap();
    for round in 0..12 {
        let sql = match round % 3 {
            0 => "INSERT INTO items SELECT randomblob(3000) FROM generate_series(1, 300)",
            1 => "UPDATE items SET value = randomblob(10) WHERE rowid % 50 = 0",
            _ => "DELETE FROM items WHERE random() % 2 = 0",
        };
        database.connect().await.execute(sql, ()).await.unwrap();
        if round == 6 {
            run_fixture(&["kill-owner", &database.name]);
        }
        replica.sync().await.unwrap();
        let expected = query_strings(&database.connect().await, SELECT_ROWS).await;
        assert!(query_strings(&local, SELECT_ROWS).await == expected, "round {round}");
    }

    for _ in 0..16 {
        let writer = database.connect().await;
        tokio::spawn(async move {
            while writer.execute("INSERT INTO items VALUES (1)", ()).await.is_ok() {}
        });
    }
    for _ in 0..10 {
        tokio::time::timeout(Duration::from_secs(60), replica.sync()).await.unwrap().unwrap();
    }
    assert_eq!(query_strings(&local, "PRAGMA integrity_check").await, ["ok"]);
}
