use std::fs;
use std::time::Duration;

use anyhow::ensure;
use flotilla_format::DatabaseName;
use flotilla_format::keys::format_pack_prefix;
use flotilla_testkit::{CacheState, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{BINARY, Harness, Outcome, format_items_sql, query_file};
use crate::proxy::Proxy;

const SAMPLE_SQL: &str = include_str!("../../../transfer/tests/transfer/sample.sql");
const COUNT_SQL: &str = "SELECT count(*) FROM items";

/// Runs `command` through node 0 with a new name for `NAME`, and kills that database's owner while it uploads a layer.
/// Returns the name. The store tells which node that is, since a shard can move after any lookup of its owner.
async fn run_with_killed_owner(harness: &Harness, command: &str, prefix: &str) -> String {
    let store = harness.cluster.get_store();
    let status = harness.cluster.get_client(0).get_status().await.unwrap();
    let shard_count = status["shard_count"].as_u64().unwrap();
    for number in 0.. {
        let (name, mut faults) = (format!("{prefix}-{number}"), Vec::new());
        let shard = name.parse::<DatabaseName>().unwrap().get_shard(shard_count as u32);
        for node in harness.cluster.get_started_nodes().into_iter().skip(1) {
            let fault = Fault::new(FaultEffect::Hang)
                .with_caller(&node.access_key_id)
                .with_key_prefix(format!("{STORE_PREFIX}/{}", format_pack_prefix(shard)))
                .with_kind(RequestKind::Put)
                .with_skip_count(1);
            faults.push((node, store.add_fault(fault).await.unwrap()));
        }
        let remove_faults = async || {
            for (_, fault) in &faults {
                store.remove_fault(*fault).await.unwrap();
            }
        };
        let find_uploader = || async {
            for (node, fault) in &faults {
                if store.get_trigger_count(*fault).await? > 0 {
                    return Ok(node);
                }
            }
            anyhow::bail!("no upload hangs")
        };
        let command = command.replace("NAME", &name);
        let mut outcome = std::pin::pin!(harness.run_command(&command));
        tokio::select! {
            owner = wait_until("the owner uploads a layer", find_uploader) => {
                owner.unwrap().kill();
                remove_faults().await;
                outcome.await.expect_success();
                return name;
            }
            // Node 0 is the owner, and must stay alive.
            outcome = &mut outcome => drop(outcome.expect_success()),
        }
        remove_faults().await;
    }
    unreachable!()
}

#[tokio::test(flavor = "multi_thread")]
async fn files_and_dumps_round_trip_and_forks_are_independent() {
    let harness = Harness::start(2).await;
    let client = harness.cluster.get_client(1);
    for (page_size, encoding) in [(512, "UTF-16le"), (4096, "UTF-8"), (65536, "UTF-8")] {
        let name = format!("app-{page_size}");
        let items_sql = format_items_sql(10_000);
        let sql = format!(
            "PRAGMA page_size = {page_size}; PRAGMA encoding = '{encoding}'; {SAMPLE_SQL} {items_sql}"
        );
        harness.create_file(&name, &sql);
        for command in [
            format!("db import {name} {name}"),
            format!("db fork {name} {name}-fork"),
            format!("db export {name} first.sql --force"),
            format!("db import {name}-sql first.sql"),
            format!("db export {name}-sql second.sql --force"),
        ] {
            harness.run_command(&command).await.expect_success();
        }
        harness.assert_equal_files("first.sql", "second.sql");

        let search = "SELECT rowid FROM search('fox')";
        assert_eq!(client.query_integer(&format!("{name}-sql"), search).await.unwrap(), 5);
        client.execute_sql(&name, &["DELETE FROM items WHERE id > 9"]).await.unwrap();
        assert_eq!(client.query_integer(&name, COUNT_SQL).await.unwrap(), 9);
        client.delete_database(&name).await.unwrap();
        harness
            .run_command(&format!("db export {name}-fork fork.db --force"))
            .await
            .expect_success();
        harness.assert_equal_files(&name, "fork.db");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wal_is_merged_and_failed_imports_leave_nothing() {
    let harness = Harness::start(1).await;
    let _writer = harness
        .create_file("app.db", &format!("PRAGMA journal_mode = WAL; {}", format_items_sql(50)));
    let main_file = fs::read(harness.get_path("app.db")).unwrap();
    harness.run_with_input("db import app -", &main_file).await.expect_failure(1, "WAL mode");
    let large_dump = "CREATE TABLE t(a);\nINSERT INTO u VALUES (1);\n".to_owned()
        + &"SELECT 1;\n".repeat(5_000_000);
    harness
        .run_with_input("db import app -", large_dump)
        .await
        .expect_failure(1, "line 2: no such table");
    harness
        .run_command("db import app app.db --max-size 10KB")
        .await
        .expect_failure(1, "size limit");
    harness
        .run_command("db import app missing.db")
        .await
        .expect_failure(1, "cannot read missing.db");
    harness.run_command("db import app .").await.expect_failure(1, "cannot read .");
    harness.run_command("db show app").await.expect_failure(1, "does not exist");

    harness.run_command("db import app app.db").await.expect_success();
    assert_eq!(harness.cluster.get_client(0).query_integer("app", COUNT_SQL).await.unwrap(), 50);
    harness.run_command("db import app app.db").await.expect_failure(1, "already exists");
    harness.run_command("db fork app app").await.expect_failure(1, "already exists");
    harness.run_command("db export app app.db").await.expect_failure(1, "--force");
    harness.run_command("db export app app.db --force").await.expect_failure(1, "app.db-wal");
}

#[tokio::test(flavor = "multi_thread")]
async fn export_is_consistent_while_writes_go_on() {
    let harness = Harness::start(2).await;
    harness.create_file(
        "app.db",
        &(format_items_sql(30_000) + "UPDATE items SET label = 0 WHERE id % 3000 = 0;"),
    );
    harness.run_command("db import app app.db").await.expect_success();
    let client = harness.cluster.get_client(1);
    let update = ["UPDATE items SET label = label + 1 WHERE id IN (3000, 15000, 30000)"];
    client.execute_sql("app", &update).await.unwrap();
    let write_forever = async {
        loop {
            client.execute_sql("app", &update).await.unwrap();
        }
    };
    let export_repeatedly = async {
        let mut previous_label = 0;
        for _ in 0..4 {
            harness.run_command("db export app copy.db --force").await.expect_success();
            let sql = "SELECT iif(min(label) = max(label), label + 0, -1) FROM items WHERE id IN (3000, 15000, 30000)";
            let label = query_file(&harness.get_path("copy.db"), sql);
            assert!(label > 0 && label >= previous_label, "label {label} after {previous_label}");
            previous_label = label;
        }
    };
    tokio::select! {
        () = write_forever => {}
        () = export_repeatedly => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_survive_the_death_of_the_owner() {
    let harness = Harness::start(4).await;
    harness.create_file("app.db", &format_items_sql(70_000));
    let name = run_with_killed_owner(&harness, "db import NAME app.db", "app").await;
    harness.cluster.wait_until_settled().await.unwrap();
    let fork = run_with_killed_owner(&harness, &format!("db fork {name} NAME"), "fork").await;
    harness.cluster.wait_until_settled().await.unwrap();

    // The owner dies while a piped export waits for its reader, and an export to a file for a relay or the store.
    let owner = harness.cluster.find_owner(&fork, 0).await.unwrap();
    let mut nodes = harness.cluster.get_started_nodes().into_iter();
    let entry_node = nodes.find(|node| node.index != owner.index).unwrap();
    let url = entry_node.client.get_url();
    let mut piped_export =
        harness.spawn_command(&format!("db export {fork} - --format sqlite --url {url}"));
    let mut pipe = piped_export.stdout.take().unwrap();
    let mut piped_bytes = vec![0; 100];
    pipe.read_exact(&mut piped_bytes).await.unwrap();
    let store = harness.cluster.get_store();
    let fault = Fault::new(FaultEffect::Hang)
        .with_caller(&owner.access_key_id)
        .with_class(KeyClass::Layers)
        .with_kind(RequestKind::Get);
    let fault = store.add_fault(fault).await.unwrap();
    let check_download = || async {
        ensure!(store.get_trigger_count(fault).await? > 0);
        Ok(())
    };
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_address = relay.local_addr().unwrap();
    let accept_connection = async || {
        let client = relay.accept().await.unwrap().0;
        (client, TcpStream::connect(entry_node.client_address).await.unwrap())
    };
    let file_export =
        harness.spawn_command(&format!("db export {fork} fork.db --url http://{relay_address}"));
    let (mut client, mut node) = accept_connection().await;
    let (mut response, mut request) = node.split();
    let mut first_byte = [0];
    // An owner that has the database in its cache downloads nothing.
    tokio::select! {
        _ = tokio::io::copy(&mut client, &mut request) => panic!("the export has ended before the kill"),
        length = response.peek(&mut first_byte) => assert!(length.unwrap() > 0),
        result = wait_until("the owner downloads a layer", check_download) => result.unwrap(),
    }
    owner.kill();
    pipe.read_to_end(&mut piped_bytes).await.unwrap();
    Outcome::wait_for_process(piped_export).await.expect_success();
    std::fs::write(harness.get_path("piped.db"), piped_bytes).unwrap();
    harness.assert_equal_files("app.db", "piped.db");
    let relay_connections = async {
        loop {
            drop(tokio::io::copy_bidirectional(&mut client, &mut node).await);
            drop(client.shutdown().await);
            (client, node) = accept_connection().await;
        }
    };
    let outcome = tokio::select! {
        outcome = Outcome::wait_for_process(file_export) => outcome,
        never = relay_connections => never,
    };
    outcome.expect_success();
    harness.assert_equal_files("app.db", "fork.db");
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_import_leaves_no_database_and_no_file() {
    let harness = Harness::start(1).await;
    let node = harness.cluster.get_node(0);
    let check_file_count = async |expected_count: usize| {
        let names = fs::read_dir(&node.cache_directory)?.map(|entry| entry.unwrap().file_name());
        ensure!(
            names.filter(|name| name.to_string_lossy().contains("transfer")).count()
                == expected_count
        );
        Ok(())
    };
    for kills_node in [false, true] {
        let mut import = harness.spawn_command("db import app -");
        // Any prefix of this input that ends after a line is a valid script.
        let script =
            "BEGIN; CREATE TABLE t(a); COMMIT;\n".to_owned() + &"SELECT 1;     \n".repeat(200_000);
        import.stdin.as_mut().unwrap().write_all(script.as_bytes()).await.unwrap();
        wait_until("the import has a file and a journal", || check_file_count(2)).await.unwrap();
        if kills_node {
            node.kill();
            node.start(CacheState::Kept).await.unwrap();
            node.wait_until_healthy().await.unwrap();
        }
        import.kill().await.unwrap();
        wait_until("the file is deleted", || check_file_count(0)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        harness.run_command("db show app").await.expect_failure(1, "does not exist");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_forks_of_one_template_all_succeed() {
    use futures::{StreamExt, stream};

    let harness = Harness::start(3).await;
    let client = harness.cluster.get_client(0);
    client.create_database("template").await.unwrap();
    client.execute_sql("template", &["CREATE TABLE items AS SELECT 7 AS value"]).await.unwrap();
    let create_fork = async |index: usize| {
        let (client, name) = (harness.cluster.get_client(index % 3), format!("fork-{index}"));
        let path = format!("/v1/namespaces/template/fork/{name}");
        client.send_request("POST", &path, &[], "").await.unwrap().require_success().unwrap();
        assert_eq!(client.query_integer(&name, "SELECT value FROM items").await.unwrap(), 7);
    };
    stream::iter(0..300).for_each_concurrent(12, create_fork).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_export_replaces_no_file_and_is_repeated() {
    let harness = Harness::start(1).await;
    let view = "CREATE VIEW v AS SELECT '\nPRAGMA ignore_check_constraints=OFF;\nCOMMIT;\n';";
    harness.create_file("app.db", &(format_items_sql(50) + view));
    harness.run_command("db import app app.db").await.expect_success();
    let mut proxy = Proxy::start(&harness).await;
    // The limits apply to successive responses, and the last to all further ones.
    let mut run_export = async |file_name: &str, limits: &[usize]| {
        let command = format!("db export app {file_name} --force --url {}", proxy.url);
        let forward_requests = async {
            for &limit in limits.iter().chain(std::iter::repeat(limits.last().unwrap())) {
                proxy.receive_request().await.forward_with_limit(limit).await;
            }
        };
        tokio::select! {
            outcome = harness.run_command(&command) => outcome,
            () = forward_requests => unreachable!(),
        }
    };
    for file_name in ["backup.sql", "backup.db"] {
        run_export(file_name, &[4096, usize::MAX]).await.expect_success();
        let backup = fs::read(harness.get_path(file_name)).unwrap();
        let in_view = backup.windows(9).position(|bytes| bytes == b"COMMIT;\n'").unwrap() + 8;
        for limit in [0, 4096, in_view, backup.len() - 2] {
            run_export(file_name, &[limit]).await.expect_failure(1, "the export is incomplete");
            assert!(fs::read(harness.get_path(file_name)).unwrap() == backup, "limit {limit}");
        }
    }
    run_export("-", &[4096]).await.expect_failure(1, "the export is incomplete");
}

/// Forwards the connections of `listener` to node 0. Never returns.
async fn forward_connections(harness: &Harness, listener: &TcpListener) {
    let url = reqwest::Url::parse(harness.cluster.get_client(0).get_url()).unwrap();
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut node = TcpStream::connect(url.authority()).await.unwrap();
        drop(tokio::io::copy_bidirectional(&mut client, &mut node).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_is_repeated_if_its_connection_closes_before_the_headers() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let command = format!("db export app app.db --url http://{}", listener.local_addr().unwrap());
    let serve = async {
        listener.accept().await.unwrap().0.read_u8().await.unwrap();
        forward_connections(&harness, &listener).await;
    };
    tokio::select! {
        outcome = harness.run_command(&command) => drop(outcome.expect_success()),
        () = serve => {}
    }
}

/// Both pauses are within the documented limits, and exceed the defaults of the client and of the client port.
#[tokio::test(flavor = "multi_thread")]
async fn transfers_outlast_a_peer_that_does_not_read() {
    const PAUSE: Duration = Duration::from_secs(35);
    let harness = Harness::start(1).await;
    harness.create_file("app.db", &format_items_sql(20_000));
    harness.run_command("db import app app.db").await.expect_success();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let command = format!("db import copy app.db --url http://{}", listener.local_addr().unwrap());
    let serve = async {
        tokio::time::sleep(PAUSE).await;
        forward_connections(&harness, &listener).await;
    };
    let export = harness.spawn_command("db export app -");
    tokio::select! {
        outcome = harness.run_command(&command) => drop(outcome.expect_success()),
        () = serve => {}
    }
    Outcome::wait_for_process(export).await.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_takes_a_size_limit_and_a_lost_result_is_not_a_refusal() {
    let harness = Harness::start(1).await;
    harness.create_file("app.db", &format_items_sql(2000));
    harness.run_command("db import app app.db").await.expect_success();
    harness.run_command("db config app --max-size 1MiB").await.expect_success();
    harness.run_command("db fork app copy").await.expect_failure(1, "above the limit");
    let mut command = harness.build_command(BINARY);
    command.args("db fork app copy --max-size 5MiB".split(' '));
    let process = command.stdout(fs::File::create("/dev/full").unwrap()).spawn().unwrap();
    Outcome::wait_for_process(process).await.expect_failure(3, "the change was made");
    let copy = harness.run_command("db show copy --json").await.expect_json();
    assert_eq!(copy["max_size_bytes"], 5 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_through_a_paused_node_fail() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    harness.cluster.get_node(0).pause();
    let transfers = async {
        tokio::join!(
            harness.run_command("db export app app.db"),
            harness.run_with_input("db import imported -", "CREATE TABLE items (value);"),
            harness.run_command("db fork app forked"),
        )
    };
    let outcomes = tokio::time::timeout(flotilla_testkit::WAIT_TIMEOUT, transfers).await;
    let (export, import, fork) = outcomes.expect("a transfer hangs");
    export.expect_failure(1, "has not answered");
    import.expect_failure(3, "has not answered");
    fork.expect_failure(3, "has not answered");
    assert!(!harness.get_path("app.db").exists());
}

/// Imports a dump for 50 s, through a port that accepts `max_connection_count` connections, and none after 10 s.
async fn import_at_connection_limit(max_connection_count: usize, insert_count: u32) {
    let harness = Harness::start(1).await;
    let node_address = harness
        .cluster
        .get_client(0)
        .get_url()
        .trim_start_matches("http://")
        .trim_end_matches('/')
        .to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut process = harness.spawn_command(&format!("db import app - --url http://{address}"));
    let mut stdin = process.stdin.take().unwrap();
    let insert = format!(
        "INSERT INTO items VALUES (length('{}'));\n",
        "a".repeat(12_500_000 / insert_count as usize)
    );
    let upload = tokio::spawn(async move {
        stdin.write_all(b"BEGIN; CREATE TABLE items (value);\n").await?;
        // 50 s exceed `PROBE_INTERVAL` plus `PROBE_TIMEOUT`.
        for _ in 0..insert_count {
            stdin.write_all(insert.as_bytes()).await?;
            tokio::time::sleep(Duration::from_secs(50) / insert_count).await;
        }
        stdin.write_all(b"COMMIT;\n").await
    });
    // As at a node's connection limit, later connections stay in the accept queue.
    let mut accepted = Ok(listener.accept().await);
    for connection_count in 1.. {
        let Ok(Ok((mut client, _))) = accepted else { break };
        let mut node = TcpStream::connect(&node_address).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut node).await });
        if connection_count == max_connection_count {
            break;
        }
        accepted = tokio::time::timeout(Duration::from_secs(10), listener.accept()).await;
    }
    let outcome = Outcome::wait_for_process(process).await;
    upload.abort();
    outcome.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_continues_on_the_last_connection_of_its_node() {
    import_at_connection_limit(1, 250).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_import_continues_after_its_node_reaches_the_connection_limit() {
    import_at_connection_limit(2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_from_a_node_with_a_full_accept_queue_fails() {
    let harness = Harness::start(1).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    // This queue has room for one connection.
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let process = harness.spawn_command(&format!("db export app app.db --url http://{address}"));
    let _export_connection = listener.accept().await.unwrap();
    let _queued_connection = TcpStream::connect(address).await.unwrap();
    let outcome =
        tokio::time::timeout(flotilla_testkit::WAIT_TIMEOUT, Outcome::wait_for_process(process));
    outcome.await.expect("the export hangs").expect_failure(1, "has not answered");
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_with_large_index_keys_is_imported() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    client.execute_sql("app", &["CREATE TABLE t(a)", "CREATE INDEX i ON t(a)"]).await.unwrap();
    for index in 0..16 {
        let sql = format!("INSERT INTO t VALUES ({index} || hex(zeroblob(4500000)))");
        client.execute_sql("app", &[&sql]).await.unwrap();
    }
    harness.run_command("db export app app.sql").await.expect_success();
    harness.run_command("db import copy app.sql").await.expect_success();
}
