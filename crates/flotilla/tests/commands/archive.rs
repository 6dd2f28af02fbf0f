//! The archive, the commands that read it alone, and the recovery of a cluster.

use anyhow::ensure;
use flotilla_format::DatabaseName;
use flotilla_format::archive::{BaseKey, ChunkKey};
use flotilla_format::keys::format_pack_prefix;
use flotilla_node::Timestamp;
use flotilla_testkit::{CacheState, Cluster, ClusterConfig, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};

use crate::fixture::{read_objects, write_objects};
use crate::harness::{BINARY, Harness, STORE_CALLER, query_file};
use crate::history::{
    COUNT_ITEMS, create_items, create_token_client, get_query_status, get_timestamp,
};
use crate::replicas::{check_replicas_after_rollback, create_replicas};

/// The access key id by which the archive's store knows the nodes.
const ARCHIVE_CALLER: &str = "archiver";

/// A store of its own, without nodes.
struct Archive {
    harness: Harness,
    url: String,
}

impl Archive {
    async fn start() -> Self {
        let harness = start_empty_store(ClusterConfig::new_small(BINARY, 0)).await;
        let url = format_store_url(&harness);
        Self { harness, url }
    }

    fn configure_cluster(&self, node_count: usize) -> ClusterConfig {
        let mut config =
            ClusterConfig::new_small(BINARY, node_count).with_node_flag("--archive", &self.url);
        for name in ["FLOTILLA_ARCHIVE_ACCESS_KEY_ID", "FLOTILLA_ARCHIVE_SECRET_ACCESS_KEY"] {
            config.node_environment.push((name.to_owned(), ARCHIVE_CALLER.to_owned()));
        }
        config
    }

    /// Waits until the archive has every earlier change.
    async fn wait_until_complete(&self) {
        let time = get_timestamp();
        let check_archive = async || {
            let stderr = self.harness.run_command("list --store STORE").await.stderr;
            ensure!(parse_complete_time(&stderr) > Some(time), "{stderr}");
            Ok(())
        };
        wait_until("the archive is complete", check_archive).await.unwrap();
    }

    async fn list_keys(&self, prefix: &str) -> Vec<String> {
        let (cluster, prefix) = (&self.harness.cluster, format!("{STORE_PREFIX}/archive/{prefix}"));
        let bucket = cluster.get_store_endpoint(STORE_CALLER).bucket;
        cluster.get_store().list_keys(&bucket, &prefix).await.unwrap()
    }

    async fn delete_object(&self, key: &str) {
        let bucket = self.harness.cluster.get_store_endpoint(STORE_CALLER).bucket;
        self.harness.cluster.get_store().delete_object(&bucket, key).await.unwrap();
    }

    /// Returns a cluster with one node, and the output of the command.
    async fn recover_cluster(&self, options: &str) -> (Harness, String) {
        let target = start_empty_store(ClusterConfig::new_small(BINARY, 0)).await;
        let output = target
            .run_command(&format!("restore --from {} --store STORE{options}", self.url))
            .await
            .expect_success();
        target.run_command("verify --store STORE").await.expect_success();
        target.cluster.add_node().await.unwrap().wait_until_healthy().await.unwrap();
        (target, output)
    }
}

/// Returns the time that `flotilla list` reports for an archive.
pub fn parse_complete_time(stderr: &str) -> Option<Timestamp> {
    let text = stderr.trim().strip_prefix("This archive has every change before ")?;
    text.trim_end_matches('.').parse().ok()
}

async fn start_empty_store(config: ClusterConfig) -> Harness {
    Harness::new(Cluster::start_store(config).await.unwrap())
}

fn format_store_url(harness: &Harness) -> String {
    let endpoint = harness.cluster.get_store_endpoint(STORE_CALLER);
    format!("s3://{}/{STORE_PREFIX}?endpoint={}", endpoint.bucket, endpoint.url)
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_is_recovered_with_its_ids_settings_and_valid_tokens() {
    let archive = Archive::start().await;
    let own_requests = Fault::new(FaultEffect::Hold).with_caller("node-0");
    archive.harness.cluster.get_store().add_fault(own_requests).await.unwrap();
    let source = Harness::new(Cluster::start(archive.configure_cluster(2)).await.unwrap());
    let client = source.cluster.get_client(0);
    create_items(&source, "shop", 12_000).await;
    create_items(&source, "deleted", 3).await;
    let revoked_token = source.run_command("token create shop").await.expect_success();
    let old_token = source.run_command("token create deleted").await.expect_success();
    let time = get_timestamp();
    source.run_command("token revoke deleted").await.expect_success();
    let last_token = source.run_command("token create deleted").await.expect_success();
    source.run_command("token revoke shop").await.expect_success();
    let token = source.run_command("token create shop").await.expect_success();
    source.run_command("db config shop --max-size 50MiB").await.expect_success();
    source.run_command("db fork shop copy").await.expect_success();
    client.execute_sql("shop", &["DELETE FROM items WHERE id > 7"]).await.unwrap();
    client.delete_database("deleted").await.unwrap();
    // A revocation waits for a snapshot, after which the last base lacks the first database of that name.
    for command in ["db create deleted", "token revoke deleted", "db delete deleted --yes"] {
        source.run_command(command).await.expect_success();
    }
    let description = client.describe_database("shop").await.unwrap();
    archive.wait_until_complete().await;

    // A drill beside the live cluster.
    let (drill, output) = archive.recover_cluster(&format!(" --timestamp {time}")).await;
    assert!(output.contains(&format!("deletions after {time}")), "{output}");
    let drill_client = drill.cluster.get_client(0);
    assert_eq!(
        drill_client
            .with_token(Some(token.trim()))
            .query_integer("shop", COUNT_ITEMS)
            .await
            .unwrap(),
        12_000
    );
    assert_eq!(
        get_query_status(&drill_client.with_token(Some(revoked_token.trim())), "shop").await,
        401
    );
    assert_eq!(
        drill_client
            .with_token(Some(last_token.trim()))
            .query_integer("deleted", COUNT_ITEMS)
            .await
            .unwrap(),
        3
    );
    assert_eq!(
        get_query_status(&drill_client.with_token(Some(old_token.trim())), "deleted").await,
        401
    );
    assert_eq!(get_query_status(&drill_client, "copy").await, 404);
    assert_eq!(client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 7);
    drop((drill, source));

    let reader = &archive.harness;
    assert_eq!(
        reader.run_command("verify --store STORE --json").await.expect_json()["database_count"],
        2
    );
    let list = reader.run_command("list --store STORE --json").await.expect_json();
    assert_eq!(
        [&list["namespaces"][0]["name"], &list["namespaces"][1]["id"]],
        [&"copy".into(), &description["id"]]
    );
    for (option, expected) in [(String::new(), 7), (format!(" --timestamp {time}"), 12_000)] {
        reader
            .run_command(&format!("export shop shop.db --force --store STORE{option}"))
            .await
            .expect_success();
        assert_eq!(query_file(&reader.get_path("shop.db"), COUNT_ITEMS), expected);
    }
    reader
        .run_command("list --store STORE --timestamp 2999-01-01T00:00:00Z")
        .await
        .expect_failure(1, "up to which the archive is complete");
    reader
        .run_command("list --store STORE --timestamp 2001-01-01T00:00:00Z")
        .await
        .expect_failure(1, "which begins at");
    reader.run_command("repair --store STORE").await.expect_failure(1, "is an archive");

    let (target, output) = archive.recover_cluster("").await;
    assert!(output.contains("Every change before "), "{output}");
    let client = target.cluster.get_client(0);
    let recovered = client.describe_database("shop").await.unwrap();
    for field in ["id", "max_size_bytes", "created_at_ms", "last_commit_at_ms", "commit_count"] {
        assert_eq!(recovered[field], description[field], "{field}");
    }
    let token_client = client.with_token(Some(token.trim()));
    token_client
        .execute_sql("shop", &["INSERT INTO items (label) VALUES ('after')"])
        .await
        .unwrap();
    assert_eq!(token_client.query_integer("shop", COUNT_ITEMS).await.unwrap(), 8);
    assert_eq!(get_query_status(&client.with_token(Some(revoked_token.trim())), "shop").await, 401);
    assert_eq!(get_query_status(&create_token_client(&client, "copy").await, "copy").await, 200);
    assert_eq!(get_query_status(&client, "deleted").await, 404);
    target.run_command("db check").await.expect_success();
    target
        .run_command(&format!("restore --from {} --store STORE", archive.url))
        .await
        .expect_failure(1, "not empty");
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_recovery_serves_nothing_and_continues() {
    let archive = Archive::start().await;
    let source = Harness::new(Cluster::start(archive.configure_cluster(1)).await.unwrap());
    for name in ["a", "b", "c"] {
        create_items(&source, name, 100).await;
    }
    let time = get_timestamp();
    archive.wait_until_complete().await;
    drop(source);

    let target = start_empty_store(archive.configure_cluster(0)).await;
    let (store, command) =
        (target.cluster.get_store(), format!("restore --from {} --store STORE", archive.url));
    let hold =
        Fault::new(FaultEffect::Hold).with_kind(RequestKind::Put).with_class(KeyClass::Layers);
    let hold = store.add_fault(hold).await.unwrap();
    let mut process = target.spawn_command(&command);
    let is_held = async || {
        ensure!(store.get_trigger_count(hold).await? > 0, "no upload is held");
        Ok(())
    };
    wait_until("the command uploads a pack", is_held).await.unwrap();
    process.kill().await.unwrap();
    store.remove_fault(hold).await.unwrap();
    let node = target.cluster.add_node().await.unwrap();
    assert!(
        !node.wait_for_exit().await.unwrap().success()
            && node.read_log().contains("no object `cluster`")
    );
    target
        .run_command(&format!("{command} --timestamp {time}"))
        .await
        .expect_failure(1, "for another time");

    target.run_command(&command).await.expect_success();
    assert_eq!(
        target.run_command("verify --store STORE --json").await.expect_json()["database_count"],
        3
    );
    // Its records would mix with those of the lost cluster.
    node.start(CacheState::Deleted).await.unwrap();
    assert!(
        !node.wait_for_exit().await.unwrap().success()
            && node.read_log().contains("archive of another cluster")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn node_starts_and_commits_while_its_archive_is_down_and_then_catches_up() {
    let archive = Archive::start().await;
    let store = archive.harness.cluster.get_store();
    let outage =
        store.add_fault(Fault::new(FaultEffect::Hold).with_caller(ARCHIVE_CALLER)).await.unwrap();
    let config = archive.configure_cluster(1).with_node_flag("--segment-period", "100ms");
    let source = Harness::new(Cluster::start(config).await.unwrap());
    create_items(&source, "shop", 50).await;
    let client = source.cluster.get_client(0);
    let has_warning = async || {
        let metrics = client.get_metrics().await?;
        ensure!(
            metrics.get_value("flotilla_warning{cause=\"archive_behind\"}") == 1.0,
            "there is no warning"
        );
        ensure!(metrics.get_value("flotilla_archive_lag_seconds") >= 3.0, "the lag is short");
        Ok(())
    };
    wait_until("the node warns", has_warning).await.unwrap();
    store.remove_fault(outage).await.unwrap();
    archive.wait_until_complete().await;
    archive.harness.run_command("export shop shop.db --store STORE").await.expect_success();
    assert_eq!(query_file(&archive.harness.get_path("shop.db"), COUNT_ITEMS), 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_fills_an_emptied_archive_again() {
    let archive = Archive::start().await;
    let config = archive.configure_cluster(1).with_node_flag("--segment-period", "100ms");
    let source = Harness::new(Cluster::start(config).await.unwrap());
    create_items(&source, "shop", 50).await;
    archive.wait_until_complete().await;
    let hold = Fault::new(FaultEffect::Hold).with_kind(RequestKind::Put);
    let hold = hold.with_key_prefix(format!("{STORE_PREFIX}/archive/bases/"));
    let store = archive.harness.cluster.get_store();
    let fault_id = store.add_fault(hold).await.unwrap();
    for key in archive.list_keys("").await {
        archive.delete_object(&key).await;
    }
    source.cluster.get_node(0).wait_for_log("the archive was emptied").await.unwrap();
    let wait_for_warning = async |expected_value: f64| {
        let check_warning = async || {
            let value =
                source.cluster.sum_metric(r#"flotilla_warning{cause="archive_behind"}"#).await?;
            ensure!(value == expected_value, "the warning has the value {value}");
            Ok(())
        };
        wait_until("the warning changes", check_warning).await.unwrap();
    };
    wait_for_warning(1.0).await;
    store.remove_fault(fault_id).await.unwrap();
    wait_for_warning(0.0).await;
    let export = async || {
        let outcome =
            archive.harness.run_command("export shop shop.db --force --store STORE").await;
        ensure!(outcome.exit_code == Some(0), "{outcome:?}");
        Ok(())
    };
    wait_until("the archive has the database", export).await.unwrap();
    assert_eq!(query_file(&archive.harness.get_path("shop.db"), COUNT_ITEMS), 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_chunk_after_the_last_base_is_reported() {
    let archive = Archive::start().await;
    let config = archive.configure_cluster(1).with_node_flag("--shard-count", "1");
    let config = config.with_node_flag("--segment-period", "100ms");
    let config = config.with_node_flag("--snapshot-period", "1h");
    let source = Harness::new(Cluster::start(config).await.unwrap());
    for name in ["a", "b", "c"] {
        create_items(&source, name, 1).await;
        archive.wait_until_complete().await;
    }
    drop(source);
    let chunk_keys = archive.list_keys("records").await;
    archive.delete_object(&chunk_keys[chunk_keys.len() - 2]).await;
    archive
        .harness
        .run_command("verify --store STORE")
        .await
        .expect_failure(4, "a gap in the archive");
    let target = start_empty_store(ClusterConfig::new_small(BINARY, 0)).await;
    let command = format!("restore --from {} --store STORE", archive.url);
    let outcome = target.run_command(&command).await;
    assert!(
        outcome.exit_code == Some(4) && outcome.stdout.contains("a gap in the archive"),
        "{outcome:?}"
    );
    target.run_command("verify --store STORE").await.expect_success();
    archive.harness.run_command(&command).await.expect_failure(1, "not empty");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_names_what_each_deleted_object_costs_also_when_it_is_repeated() {
    let archive = Archive::start().await;
    let config = archive.configure_cluster(1).with_node_flag("--shard-count", "1");
    let config = config.with_node_flag("--segment-period", "100ms");
    let config = config.with_node_flag("--snapshot-period", "1h");
    let source = Harness::new(Cluster::start(config).await.unwrap());
    create_items(&source, "shop", 3).await;
    source.run_command("db fork shop copy").await.expect_success();
    archive.wait_until_complete().await;
    create_items(&source, "last", 3).await;
    archive.wait_until_complete().await;
    drop(source);
    // The damage adds up.
    for (key, expected) in [
        (archive.list_keys("cluster").await.remove(0), "object cluster is missing"),
        (archive.list_keys("timeline").await.remove(0), "object timeline is missing"),
        (archive.list_keys("layers").await.remove(0), "database copy is absent"),
        (archive.list_keys("records").await.pop().unwrap(), "no intact object in records/0/"),
    ] {
        archive.delete_object(&key).await;
        let target = start_empty_store(ClusterConfig::new_small(BINARY, 0)).await;
        for _ in 0..2 {
            let command = format!("restore --from {} --store STORE", archive.url);
            let outcome = target.run_command(&command).await;
            assert!(
                outcome.exit_code == Some(4) && outcome.stdout.contains(expected),
                "{outcome:?}"
            );
        }
        target.run_command("export shop shop.db --store STORE").await.expect_success();
        assert_eq!(query_file(&target.get_path("shop.db"), COUNT_ITEMS), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_omits_the_archived_commits_of_an_abandoned_log_store() {
    let archive = Archive::start().await;
    let config = ClusterConfig { log_store_count: 1, ..archive.configure_cluster(1) };
    let config = config.with_node_flag("--snapshot-period", "1h");
    let source = Harness::new(Cluster::start(config).await.unwrap());
    let (cluster, client) = (&source.cluster, source.cluster.get_client(0));
    create_items(&source, "shop", 3).await;
    let has_segments = async || {
        let store = cluster.get_log_store(0);
        let prefix = format!("{STORE_PREFIX}/log/");
        let keys = store.process.control.list_keys(&store.bucket, &prefix).await?;
        ensure!(keys.is_empty(), "{keys:?} remain");
        Ok(())
    };
    wait_until("segments have all records", has_segments).await.unwrap();
    // So no heartbeat shows the next commits.
    let outage = Fault::new(FaultEffect::Hang).with_caller("node-0");
    cluster.get_store().add_fault(outage).await.unwrap();
    for _ in 0..3 {
        client.execute_sql("shop", &["INSERT INTO items (label) VALUES ('lost')"]).await.unwrap();
    }
    archive.wait_until_complete().await;
    cluster.kill_all_nodes();
    cluster.get_log_store(0).process.kill();
    cluster.get_store().clear_faults().await.unwrap();
    let repair = "repair --store STORE --yes --abandon-log-store s3://log-0/data";
    source.run_command(repair).await.expect_success();
    cluster.replace_log_store(0).await.unwrap();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    client.execute_sql("shop", &["DELETE FROM items WHERE id = 1"]).await.unwrap();
    archive.wait_until_complete().await;
    archive.harness.run_command("export shop shop.db --store STORE").await.expect_success();
    assert_eq!(query_file(&archive.harness.get_path("shop.db"), COUNT_ITEMS), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_of_a_recovered_cluster_keeps_its_start_through_a_kill() {
    let archive = Archive::start().await;
    let source = Harness::new(Cluster::start(archive.configure_cluster(1)).await.unwrap());
    create_items(&source, "shop", 3).await;
    archive.wait_until_complete().await;
    drop(source);
    let (target, _) = archive.recover_cluster("").await;
    let (client, node) = (target.cluster.get_client(0), target.cluster.get_node(0));
    let get_start_ms = async || {
        client.describe_database("shop").await.unwrap()["earliest_restorable_at_ms"]
            .as_u64()
            .unwrap()
    };
    let start_ms = get_start_ms().await;
    node.kill();
    node.start(CacheState::Deleted).await.unwrap();
    node.wait_until_healthy().await.unwrap();
    assert_eq!(get_start_ms().await, start_ms);
}

/// Forks `shop` and deletes it, while the fork's pack cannot be archived. With `awaits_base`, a base passes the deletion.
/// `shop` has three rows at the fork, and two at its deletion.
async fn recover_deleted_parent_of_fork(awaits_base: bool) {
    let archive = Archive::start().await;
    let snapshot_period = if awaits_base { "500ms" } else { "1h" };
    let config = archive.configure_cluster(1).with_node_flag("--snapshot-period", snapshot_period);
    let source = Harness::new(Cluster::start(config).await.unwrap());
    let client = source.cluster.get_client(0);
    create_items(&source, "shop", 3).await;
    create_items(&source, "obsolete", 3).await;
    client.delete_database("obsolete").await.unwrap();
    let token = source.run_command("token create shop").await.expect_success();
    archive.wait_until_complete().await;
    let get_shard = |name: &str| name.parse::<DatabaseName>().unwrap().get_shard(32);
    let fork_packs = format!("{STORE_PREFIX}/archive/{}", format_pack_prefix(get_shard("renamed")));
    let hold =
        Fault::new(FaultEffect::Hold).with_kind(RequestKind::Put).with_key_prefix(fork_packs);
    archive.harness.cluster.get_store().add_fault(hold).await.unwrap();
    source.run_command("db fork shop renamed").await.expect_success();
    client.execute_sql("shop", &["DELETE FROM items WHERE id = 1"]).await.unwrap();
    client.delete_database("shop").await.unwrap();
    let shard = get_shard("shop");
    let mut names = (0..).map(|index| format!("later-{index}"));
    let later_name = names.find(|name| get_shard(name) == shard).unwrap();
    client.create_database(&later_name).await.unwrap();
    let has_deletion = async || {
        let list = archive.harness.run_command("list --store STORE").await.stdout;
        let last_key = archive.list_keys(&ChunkKey::format_prefix(shard)).await.pop().unwrap();
        let last_sequence = ChunkKey::parse_key(&last_key).unwrap().last;
        let base_key = archive.list_keys(&BaseKey::format_prefix(shard)).await.pop().unwrap();
        let has_base = BaseKey::parse_key(&base_key).unwrap().checkpoint >= last_sequence;
        ensure!(list.contains(&later_name) && has_base == awaits_base, "the archive is behind");
        Ok(())
    };
    wait_until("the deletion is archived", has_deletion).await.unwrap();
    drop(source);

    let target = start_empty_store(ClusterConfig::new_small(BINARY, 0)).await;
    let command = format!("restore --from {} --store STORE", archive.url);
    let outcome = target.run_command(&command).await;
    // Its pack counts as missing once that is 10 s behind.
    let expected = if outcome.exit_code == Some(4) {
        "database renamed is absent"
    } else {
        "Database renamed was created later"
    };
    assert!(
        matches!(outcome.exit_code, Some(0 | 4)) && outcome.stdout.contains(expected),
        "{outcome:?}"
    );
    target.run_command("verify --store STORE").await.expect_success();
    target.cluster.add_node().await.unwrap().wait_until_healthy().await.unwrap();
    let client = target.cluster.get_client(0);
    let token_client = client.with_token(Some(token.trim()));
    for (name, status) in [("renamed", 404), ("obsolete", 404), (&later_name, 200)] {
        assert_eq!(get_query_status(&client, name).await, status, "{name}");
    }
    let row_count = token_client.query_integer("shop", COUNT_ITEMS).await.unwrap();
    // The complete time has then passed the fork, and may have passed the `DELETE`.
    assert!(row_count == 3 || (outcome.exit_code, row_count) == (Some(4), 2), "{row_count} rows");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_without_a_fork_has_the_rows_of_its_parent() {
    recover_deleted_parent_of_fork(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_without_a_fork_has_the_rows_of_its_parent_after_a_base() {
    recover_deleted_parent_of_fork(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_invalidates_the_positions_of_replicas() {
    let archive = Archive::start().await;
    let source = Harness::new(Cluster::start(archive.configure_cluster(1)).await.unwrap());
    let client = source.cluster.get_client(0);
    create_items(&source, "shop", 100).await;
    let mut replicas = create_replicas(&client, "shop").await;
    let time = get_timestamp();
    client.execute_sql("shop", &["DELETE FROM items WHERE id > 7"]).await.unwrap();
    for replica in &mut replicas {
        replica.pull(&client).await.unwrap();
    }
    archive.wait_until_complete().await;
    source.cluster.kill_all_nodes();
    let (target, _) = archive.recover_cluster(&format!(" --timestamp {time}")).await;
    check_replicas_after_rollback(&target.cluster, "shop", replicas).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_starts_without_a_response_uses_its_own_endpoint_unless_that_is_empty() {
    let (stored, own) = (Archive::start().await, Archive::start().await);
    let mut config = stored.configure_cluster(1);
    config.node_flags = ClusterConfig::new_small(BINARY, 1).node_flags;
    let source = Harness::new(Cluster::start(config).await.unwrap());
    let node = source.cluster.get_node(0);
    let restart_node = async |flags: &[&str]| {
        assert!(node.terminate().await.unwrap().success());
        node.start_with_flags(CacheState::Kept, flags).await.unwrap();
        node.wait_until_healthy().await.unwrap();
    };
    let restart_during_outage = async || {
        own.harness.cluster.get_store_process().pause();
        restart_node(&["--archive", &own.url]).await;
        own.harness.cluster.get_store_process().resume();
    };
    restart_node(&["--archive", &stored.url, "--change-archive"]).await;
    stored.wait_until_complete().await;
    let refusal = Fault::new(FaultEffect::Refuse).with_caller(ARCHIVE_CALLER);
    stored.harness.cluster.get_store().add_fault(refusal).await.unwrap();

    restart_during_outage().await;
    node.wait_for_log("it is empty").await.unwrap();
    assert!(read_objects(&own.harness).await.is_empty());

    write_objects(&own.harness, &read_objects(&stored.harness).await).await;
    restart_during_outage().await;
    own.wait_until_complete().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_state_keeps_the_progress_of_turso_replicas() {
    const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
    let record_pushes = |change_id: u32| {
        format!(
            "REPLACE INTO turso_sync_last_change_id SELECT value, 0, {change_id} FROM generate_series(1, {change_id} * 500)"
        )
    };
    let archive = Archive::start().await;
    let source = Harness::new(Cluster::start(archive.configure_cluster(1)).await.unwrap());
    let client = source.cluster.get_client(0);
    let pushed_names = ["pushed", "first-push", "deleted", "undeleted", "replaced"];
    for name in pushed_names.into_iter().chain(["written"]) {
        create_items(&source, name, 3).await;
        if name != "first-push" {
            client.execute_sql(name, &[CREATE_TABLE, &record_pushes(1)]).await.unwrap();
        }
    }
    let description = client.describe_database("written").await.unwrap();
    let time = get_timestamp();
    for name in pushed_names {
        let push = [CREATE_TABLE, "DELETE FROM items", &record_pushes(2)];
        client.execute_sql(name, &push).await.unwrap();
    }
    client.execute_sql("written", &["DELETE FROM items"]).await.unwrap();
    for name in ["deleted", "undeleted", "replaced"] {
        client.delete_database(name).await.unwrap();
    }
    for command in ["db undelete undeleted", "db create replaced"] {
        source.run_command(command).await.expect_success();
    }
    client.execute_sql("replaced", &[CREATE_TABLE, &record_pushes(3)]).await.unwrap();
    archive.wait_until_complete().await;

    let (target, _) = archive.recover_cluster(&format!(" --timestamp {time}")).await;
    let client = target.cluster.get_client(0);
    for name in pushed_names {
        let sql = "SELECT sum(change_id) FROM turso_sync_last_change_id";
        assert_eq!(client.query_integer(name, sql).await.unwrap(), 2000, "{name}");
        assert_eq!(client.query_integer(name, COUNT_ITEMS).await.unwrap(), 3, "{name}");
    }
    let recovered = client.describe_database("written").await.unwrap();
    assert_eq!(recovered["commit_count"], description["commit_count"]);
    target.run_command("db check").await.expect_success();
}
