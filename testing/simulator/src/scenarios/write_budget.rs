//! Writes that the write budget must admit, because snapshots can free the memory that they need.

use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, Outcome};
use flotilla_format::DatabaseName;
use flotilla_format::keys::format_manifest_key;
use flotilla_node::{Operation, Reply};
use futures::future::{join_all, try_join_all};
use serde_json::Value;

use super::damaged_objects::execute_sql;
use super::script::{measure_duration, require_duration, run_script, wait_for_condition};
use super::transactions::execute_request;
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Interception, Method, Network, Phase};
use crate::executor::{random, run_with_timeout, sleep};
use crate::failure::{Failure, require};

/// An update of 60 MB overwrites pages that a snapshot is uploading. The next snapshot must start as soon
/// as an update of 100 MB needs their memory.
pub async fn run_update_during_snapshot() -> Result<(), Failure> {
    const DATABASE: &str = "large";
    // One row in each page.
    const INSERT: &str = "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT 4000) \
         INSERT INTO items SELECT NULL, 1000, randomblob(3500) FROM ids";
    const FULL_UPDATE: &str = "UPDATE items SET counter = counter + 1";
    const PARTIAL_UPDATE: &str = "UPDATE items SET counter = counter + 1 WHERE id <= 14500";
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        let execute_sql = async |sql| execute_request(cluster, DATABASE, &Value::Null, sql).await;
        let snapshot_timeout = 2 * cluster.config.node.snapshot_period;
        let creation =
            create_request(DATABASE, Operation::Create { max_size_bytes: None }, Bytes::new());
        cluster.send_request(Target::Any, 0, creation).await.map_err(|error| error.message)?;
        execute_sql("CREATE TABLE items (id INTEGER PRIMARY KEY, counter, payload)").await?;
        for _ in 0..6 {
            execute_sql(INSERT).await?;
        }
        sleep(snapshot_timeout).await;

        let held_snapshot = cluster.hold_requests(0, Method::Put, "layers/");
        execute_sql(PARTIAL_UPDATE).await?;
        let has_started =
            run_with_timeout(snapshot_timeout, held_snapshot.wait_for_match()).await.is_some();
        require(has_started, || format!("no snapshot started within {snapshot_timeout:?}"))?;
        // The update may also wait for the snapshot.
        let end_snapshot = async {
            sleep(Duration::from_secs(2)).await;
            drop(held_snapshot);
        };
        futures::future::join(execute_sql(PARTIAL_UPDATE), end_snapshot).await.0?;
        sleep(Duration::from_secs(1)).await;

        let (result, duration) = measure_duration(execute_sql(FULL_UPDATE)).await;
        result?;
        require_duration("the update of all rows", duration, Duration::from_secs(10))
    })
    .await
}

/// 200 databases write 100 KB each at once, which with their records exceeds a budget of 32 MiB.
pub async fn run_burst_above_budget() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1024, 200);
    config.node.max_backlog_bytes = 32 << 20;
    config.workload.payload_bytes = 100_000..100_001;
    run_script(config, async |cluster| cluster.write_all_databases(Target::Any).await).await
}

/// The manifest of a busy shard is damaged, deleted or replaced by an outdated copy. Its owner must store
/// it again, since the shard's backlog would otherwise fill the budget of all shards.
pub async fn run_damaged_manifest_of_live_owner() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 2, 8);
    config.node.max_backlog_bytes = 4 << 20;
    config.workload.payload_bytes = 20_000..20_001;
    run_script(config, async |cluster| {
        let key = format_manifest_key(cluster.get_shard(0));
        let outdated_copy = cluster.store.get_object(&key).map(|object| object.bytes);
        for content in [Some(Bytes::from_static(b"not a manifest")), None, outdated_copy] {
            cluster.store.replace_object(&key, content);
            for _ in 0..60 {
                cluster.write_all_databases(Target::Any).await?;
            }
        }
        cluster.require_no_fencing()
    })
    .await
}

/// The manifest of an idle shard is damaged, and its owner drains. The shard must survive.
pub async fn run_drain_with_damaged_manifest(added_delay_ms: u64) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(random::choose_item(&[1, 3]), 6, 6);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let key = format_manifest_key(cluster.get_shard(0));
        cluster.write_all_databases(Target::Any).await?;
        sleep(Duration::from_secs(20)).await;
        let owner = cluster.find_owner(0)?;
        let content = random::choose_item(&[Some(Bytes::from_static(b"not a manifest")), None]);
        cluster.store.replace_object(&key, content);
        let link = cluster.store.get_link(owner.machine.index);
        link.profile.lock().added_delay = Duration::from_millis(added_delay_ms);
        owner.machine.shut_down().await;
        link.profile.lock().added_delay = Duration::ZERO;
        cluster.start_machines(cluster.machines.len()).await?;
        cluster.write_all_databases(Target::Any).await
    })
    .await
}

/// No snapshot completes while one or both of two nodes fill their write budget, with random or repetitive
/// rows. After a kill, the survivor must serve reads and small writes of all databases within 5 s.
/// With `has_earlier_moves`, a third node with a full budget has drained before.
pub async fn run_takeover_behind_checkpoints(
    has_older_owner: bool,
    has_earlier_moves: bool,
) -> Result<(), Failure> {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let mut config = ClusterConfig::new(2 + usize::from(has_earlier_moves), 16, 1);
    config.node.max_backlog_bytes = 64 << 20;
    let (value, busy_machines) = random::choose_item(&[
        ("randomblob(30000)", 0..2),
        ("randomblob(200000)", 0..2),
        ("printf('%-200000d', 1)", 0..2),
        ("printf('%-200000d', 1)", 1..2),
    ]);
    let value = if has_older_owner || has_earlier_moves { "printf('%-200000d', 1)" } else { value };
    let busy_machines = if has_earlier_moves { 1..3 } else { busy_machines };
    run_script(config, async |cluster| {
        if has_older_owner {
            // An earlier release holds 7/8 of 64 MiB as pages, and this release holds 2/3 of 84 MiB.
            cluster.machines[1].shut_down().await;
            cluster.machines[1].config.borrow_mut().max_backlog_bytes = 84 << 20;
            cluster.start_machines(2).await?;
            sleep(Duration::from_secs(10)).await;
        }
        let names = create_row_databases(cluster, 48).await?;
        let _held_snapshots = hold_all_snapshots(cluster);
        let insert = format!("INSERT INTO t VALUES ({value})");
        let fill_budget = async |name| {
            while run_with_timeout(TIMEOUT, execute_sql(cluster, name, &insert)).await.is_some() {}
        };
        let busy_names = names.iter().filter(|(_, owner)| busy_machines.contains(owner));
        join_all(busy_names.map(|(name, _)| fill_budget(name))).await;

        if has_earlier_moves {
            cluster.machines[2].shut_down().await;
        }
        cluster.machines[1].kill();
        let use_database = async |name| {
            execute_sql(cluster, name, "SELECT count(*) FROM t").await?;
            execute_sql(cluster, name, "INSERT INTO t VALUES (1)").await
        };
        let orphans = names.iter().filter(|(_, owner)| *owner == 1);
        let requests = try_join_all(orphans.map(|(name, _)| use_database(name)));
        let result = run_with_timeout(TIMEOUT, requests).await;
        result.ok_or_else(|| {
            format!("some databases of {value} did not serve within {TIMEOUT:?}")
        })??;
        Ok(())
    })
    .await
}

/// The only node drains on a slow store, after its manifest was replaced by an earlier one.
pub async fn run_slow_drain_with_outdated_manifest() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 6);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (key, mut manifests) = (format_manifest_key(cluster.get_shard(0)), Vec::new());
        for _ in 0..2 {
            cluster.write_all_databases(Target::Any).await?;
            sleep(Duration::from_secs(20)).await;
            manifests.push(cluster.store.get_object(&key).map(|object| object.bytes));
        }
        require(manifests[0] != manifests[1], || "no snapshot was written".to_owned())?;
        cluster.store.replace_object(&key, manifests[0].clone());
        let link = cluster.store.get_link(0);
        link.profile.lock().added_delay = Duration::from_millis(900);
        cluster.machines[0].shut_down().await;
        link.profile.lock().added_delay = Duration::ZERO;
        cluster.start_machines(1).await?;
        cluster.write_all_databases(Target::Any).await
    })
    .await
}

/// No snapshot completes. A node holds compressible pages, and one database's records of nearly as many
/// bytes. After its kill, a new node must serve all databases within 5 s. Its budget has room for the pages alone.
pub async fn run_takeover_with_uneven_backlog() -> Result<(), Failure> {
    const MAX_BACKLOG_BYTES: usize = 64 << 20;
    let mut config = ClusterConfig::new(2, 32, 1);
    config.node.max_backlog_bytes = MAX_BACKLOG_BYTES as u64;
    run_script(config, async |cluster| {
        // It would take shards before the kill.
        cluster.machines[0].shut_down().await;
        let names = create_row_databases(cluster, 40).await?;
        let _held_snapshots = hold_all_snapshots(cluster);
        let ((hot_name, _), other_names) = names.split_first().expect("the node has databases");
        for (name, _) in other_names.iter().cycle().take(MAX_BACKLOG_BYTES * 37 / 100 / 130_000) {
            execute_sql(cluster, name, "INSERT INTO t VALUES (printf('%-130000d', 1))").await?;
        }
        let replacement = "REPLACE INTO t (rowid, body) VALUES (1, randomblob(56000))";
        let write_row = || {
            run_with_timeout(Duration::from_secs(1), execute_sql(cluster, hot_name, replacement))
        };
        while write_row().await.transpose()?.is_some() {}
        // The busy shard is replayed last, as on a real link.
        let key = format_manifest_key(hot_name.get_shard(cluster.config.shard_count));
        let delay = Effect::Delay(Duration::from_millis(400));
        let _late_claim =
            cluster.intercept_store(Phase::Request, delay, move |request| request.key == key);
        cluster.machines[1].kill();
        // Claims may use about 1.5 times this.
        cluster.machines[0].config.borrow_mut().max_backlog_bytes = MAX_BACKLOG_BYTES as u64 / 3;
        cluster.machines[0].start();
        wait_for_condition("the start", || cluster.machines[0].get_node().is_some()).await?;
        let reads = try_join_all(
            names.iter().map(|(name, _)| execute_sql(cluster, name, "SELECT count(*) FROM t")),
        );
        let result = run_with_timeout(Duration::from_secs(5), reads).await;
        result.ok_or("some databases did not serve within 5 s".to_owned())??;
        Ok(())
    })
    .await
}

/// No snapshot completes while one row is overwritten with repetitive bytes. The writes must wait before a successor
/// would have to replay more than four times the write budget.
pub async fn run_compressible_overwrites() -> Result<(), Failure> {
    const MAX_BACKLOG_BYTES: usize = 16 << 20;
    const ROW_BYTES: usize = 200_000;
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.max_backlog_bytes = MAX_BACKLOG_BYTES as u64;
    run_script(config, async |cluster| {
        let (name, _) = create_row_databases(cluster, 1).await?.remove(0);
        execute_sql(cluster, &name, "INSERT INTO t VALUES ('')").await?;
        let _held_snapshots = hold_all_snapshots(cluster);
        for letter in ['a', 'b'].into_iter().cycle().take(4 * MAX_BACKLOG_BYTES / ROW_BYTES) {
            let update = format!("UPDATE t SET body = printf('%.*c', {ROW_BYTES}, '{letter}')");
            match run_with_timeout(Duration::from_secs(5), execute_sql(cluster, &name, &update))
                .await
            {
                Some(result) => drop(result?),
                None => return Ok(()),
            }
        }
        Err("no write has waited for a snapshot".to_owned().into())
    })
    .await
}

/// Returns the names of new databases with a table `t`, each with the index of its owner.
pub(super) async fn create_row_databases(
    cluster: &Cluster,
    count: usize,
) -> Result<Vec<(DatabaseName, usize)>, Failure> {
    let mut names = Vec::new();
    for index in 0..count {
        let operation = Operation::Create { max_size_bytes: None };
        let creation = create_request(&format!("rows-{index}"), operation, Bytes::new());
        let name = creation.database.clone();
        let reply = cluster.send_request(Target::Any, 0, creation).await;
        let Ok(Reply::Info(info)) = reply else { return Err(format!("{reply:?}").into()) };
        execute_sql(cluster, &name, "CREATE TABLE t (body)").await?;
        names.push((name, Network::parse_address(&info.owner)));
    }
    Ok(names)
}

fn hold_all_snapshots(cluster: &Cluster) -> Interception {
    cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Put, "layers/")
    })
}

/// Each commit needs a snapshot on a slow store, so the queue of writers is longer than the request timeout. If the
/// writes of requests that have timed out stayed in it, no write would ever be answered.
pub async fn run_queue_beyond_request_timeout() -> Result<(), Failure> {
    const ROUND_COUNT: usize = 30;
    let mut config = ClusterConfig::new(1, 1, 8);
    config.node.max_backlog_bytes = 64 << 10;
    config.node.request_timeout = Duration::from_secs(1);
    run_script(config, async |cluster| {
        cluster.store.profile.lock().put_delay = Duration::from_millis(100);
        let count_successes = async |database| {
            let mut success_count = 0;
            for _ in 0..ROUND_COUNT {
                let write = cluster.run_operation(Target::Any, OperationKind::Write, database);
                success_count += usize::from(write.await == Outcome::Succeeded);
            }
            success_count
        };
        let success_count: usize = join_all((0..8).map(count_successes)).await.into_iter().sum();
        require(success_count >= ROUND_COUNT, || {
            format!("{success_count} writes succeeded, expected {ROUND_COUNT}")
        })
    })
    .await
}
