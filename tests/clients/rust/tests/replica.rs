mod fixture;

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use fixture::{Database, assert_error, connect, query_strings};
use libsql::Builder;

const QUERIES: [&str; 3] = [
    "SELECT sql FROM sqlite_schema ORDER BY name",
    "SELECT id || ':' || hex(value) FROM items ORDER BY id",
    "PRAGMA integrity_check",
];

/// A line of `changes.py`.
#[derive(serde::Deserialize)]
struct Change {
    description: String,
    url: String,
    is_recreated: bool,
}

async fn open_replica(path: &Path, url: &str, token: &str) -> libsql::Database {
    Builder::new_remote_replica(path, url.to_owned(), token.to_owned()).build().await.unwrap()
}

async fn write_beside_other_writers(database: &Database, path: &Path) {
    database.connect().await.execute("CREATE TABLE items (value)", ()).await.unwrap();
    let replica = open_replica(path, &database.urls[0], &database.token).await;
    let (local, mut writers) = (replica.connect().unwrap(), tokio::task::JoinSet::new());
    for _ in 0..32 {
        let writer = database.connect().await;
        writers.spawn(async move {
            while writer.execute("INSERT INTO items VALUES (NULL)", ()).await.is_ok() {}
        });
    }
    for count in 1..=20 {
        local.execute("INSERT INTO items VALUES (1)", ()).await.unwrap();
        let counts = query_strings(&local, "SELECT '' || count(value) FROM items").await;
        assert_eq!(counts, [count.to_string()]);
    }
    assert_eq!(query_strings(&local, "PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_reads_its_writes_and_equals_the_server_after_each_change() {
    let directory = tempfile::tempdir().unwrap();
    write_beside_other_writers(&Database::create(), &directory.path().join("busy.db")).await;

    let (database, token) = (Database::create(), std::env::var("FLOTILLA_ADMIN_TOKEN").unwrap());
    let mut program = Command::new("../harness/changes.py")
        .arg(&database.name)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (path, mut url) = (directory.path().join("replica.db"), database.urls[0].clone());
    let mut replica = open_replica(&path, &url, &token).await;
    let mut local = replica.connect().unwrap();
    for line in BufReader::new(program.stdout.take().unwrap()).lines() {
        let change: Change = serde_json::from_str(&line.unwrap()).unwrap();
        if change.is_recreated {
            assert_error(replica.sync().await, "delete its files");
        }
        if change.is_recreated || change.url != url {
            url = change.url;
            drop((local, replica));
            let path = if change.is_recreated { &path.with_extension("new") } else { &path };
            replica = open_replica(path, &url, &token).await;
            local = replica.connect().unwrap();
        }
        replica.sync().await.unwrap();
        for query in QUERIES {
            let expected = query_strings(&connect(&url, &token).await, query).await;
            assert!(query_strings(&local, query).await == expected, "{}", change.description);
        }
        writeln!(program.stdin.as_ref().unwrap()).unwrap();
    }
    assert!(program.wait().unwrap().success());
}
