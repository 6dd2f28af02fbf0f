use std::path::Path;
use std::process::Stdio;

use flotilla_teststore::{LatencyProfile, TestStore, TestStoreArgs};
use futures::future::join_all;
use object_store::aws::AmazonS3;
use object_store::{ObjectStoreExt, PutMode};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::support::*;

async fn spawn_store(data_directory: &Path) -> (Child, AmazonS3) {
    let mut child = Command::new(env!("CARGO_BIN_EXE_flotilla-teststore"))
        .args(["--listen", "127.0.0.1:0", "--latency", "none", "--data-dir"])
        .arg(data_directory)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line =
        BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    (child, create_client(line.strip_prefix("listening on ").unwrap(), "node-0"))
}

async fn start_store(data_directory: &Path) -> anyhow::Result<Fixture> {
    let args = TestStoreArgs {
        data_dir: Some(data_directory.to_owned()),
        ..create_args(LatencyProfile::None)
    };
    TestStore::start(args).await.map(Fixture::from_store)
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_writes_survive_sigkill_under_load() {
    let directory = tempfile::tempdir().unwrap();
    let (mut child, client) = spawn_store(directory.path()).await;
    let version = create_object(&client, "updated", "first").await.unwrap();
    let version =
        put_object(&client, "updated", "second", PutMode::Update(version.into())).await.unwrap();
    create_object(&client, "deleted", "x").await.unwrap();
    client.delete(&"deleted".into()).await.unwrap();

    let run_writer = async |writer: usize| {
        let mut keys = Vec::new();
        loop {
            let key = format!("log/{writer}/{}", keys.len());
            if create_object(&client, &key, key.repeat(1_000)).await.is_err() {
                return keys;
            }
            keys.push(key);
        }
    };
    let kill_store = async {
        wait_until(async || list_keys(&client, "log").await.len() >= 40).await;
        child.kill().await.unwrap();
    };
    let (acknowledged_keys, ()) = tokio::join!(join_all((0..8).map(run_writer)), kill_store);

    let (_child, client) = spawn_store(directory.path()).await;
    let listed_keys = list_keys(&client, "log").await;
    assert!(listed_keys.len() >= 40);
    for key in listed_keys.iter().chain(acknowledged_keys.iter().flatten()) {
        assert_eq!(get_object(&client, key).await.unwrap(), key.repeat(1_000));
    }
    assert_eq!(list_keys(&client, "").await.len(), listed_keys.len() + 1);
    assert_eq!(client.get_range(&"updated".into(), 1..100).await.unwrap(), "econd");
    put_object(&client, "updated", "third", PutMode::Update(version.into())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_durable_writers_have_one_winner() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = start_store(directory.path()).await.unwrap();
    for index in 0..10 {
        assert_single_winners(std::slice::from_ref(&fixture.client), &format!("key-{index}")).await;
    }
}

#[tokio::test]
async fn keys_with_parent_components_stay_inside_the_directory() {
    let parent = tempfile::tempdir().unwrap();
    let data_directory = parent.path().join("a/b/data");
    let fixture = start_store(&data_directory).await.unwrap();
    let paths = ["/bucket/../../outside", "/../outside", "/bucket/%2e%2e%2f%2e%2e%2fencoded"];
    for path in paths {
        assert!(
            fixture
                .get_raw_response(&format!("PUT {path}"), "", path)
                .await
                .starts_with("HTTP/1.1 200")
        );
        assert!(fixture.get_raw_response(&format!("GET {path}"), "", "").await.ends_with(path));
    }
    let count_entries = |directory: &Path| std::fs::read_dir(directory).unwrap().count();
    let entry_counts: Vec<usize> = data_directory.ancestors().take(4).map(count_entries).collect();
    assert_eq!(entry_counts, [paths.len(), 1, 1, 1]);
}

#[tokio::test]
async fn locked_or_corrupt_directory_is_refused() {
    let get_error =
        async |directory: &Path| format!("{:#}", start_store(directory).await.err().unwrap());
    let directory = tempfile::tempdir().unwrap();
    let _fixture = start_store(directory.path()).await.unwrap();
    assert!(get_error(directory.path()).await.contains("is in use by another process"));

    for content in [&b""[..], b"\xff\xff", b"{}\x02\x00"] {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("0.object"), content).unwrap();
        assert!(get_error(directory.path()).await.contains("0.object is corrupt"));
    }
}
