//! A takeover must not queue behind the transfers of its successor's tenants.

use std::rc::Rc;
use std::time::Duration;

use flotilla_format::keys::format_pack_prefix;
use flotilla_format::{DatabaseName, ShardId};
use futures::future::{join_all, try_join_all};

use super::damaged_objects::execute_sql;
use super::script::{run_script, wait_for_condition, wait_for_match};
use super::write_budget::create_row_databases;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, run_with_timeout, sleep};
use crate::failure::{Failure, require};

const TIMEOUT: Duration = Duration::from_secs(5);
const SNAPSHOT_PERIOD: Duration = Duration::from_secs(10);

/// The clients of one large database leave while its downloads hang: those of any whole block, or only of several.
pub async fn run_beside_scans() -> Result<(), Failure> {
    const ROW_COUNT: usize = 12_000;
    let min_hanging_bytes = random::choose_item(&[20_000, 40_000]);
    run_with_two_shards(async |cluster, Tenants { survivors, orphans }| {
        let large = &survivors[0];
        let insert = format!(
            "INSERT INTO t SELECT randomblob(3900) FROM generate_series(1, {})",
            ROW_COUNT / 4
        );
        for _ in 0..4 {
            execute_sql(cluster, large, &insert).await?;
        }
        restart_with_empty_caches(cluster).await?;
        let shard = large.get_shard(cluster.config.shard_count);
        execute_sql(cluster, large, "SELECT rowid FROM t WHERE rowid = 1").await?;
        let prefix = format_pack_prefix(shard);
        let hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.is_request_for(Method::Get, &prefix)
                && request.download_bytes > min_hanging_bytes
        });
        let abandon_scan = async |first_row: usize| {
            sleep(random::generate_duration(Duration::ZERO..TIMEOUT)).await;
            let sql = format!("SELECT sum(length(hex(body))) FROM t WHERE rowid > {first_row}");
            run_with_timeout(Duration::from_millis(500), execute_sql(cluster, large, &sql)).await
        };
        join_all((0..ROW_COUNT).step_by(16).map(abandon_scan)).await;
        require(hang.get_match_count() > 0, || "no download has hung".to_owned())?;
        take_over(cluster, shard, &orphans).await
    })
    .await
}

/// The blobs of many commits hang on the sealer, while its probes succeed.
pub async fn run_beside_uploads() -> Result<(), Failure> {
    run_with_two_shards(async |cluster, Tenants { survivors, orphans }| {
        let shard = survivors[0].get_shard(cluster.config.shard_count);
        let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.is_real_upload("blobs/")
        });
        let abandon_commit = async |name| {
            let insert = execute_sql(cluster, name, "INSERT INTO t VALUES (randomblob(70000))");
            run_with_timeout(Duration::from_millis(500), insert).await
        };
        join_all(survivors.iter().cycle().take(200).map(abandon_commit)).await;
        take_over(cluster, shard, &orphans).await
    })
    .await
}

/// A node dies while a new one downloads its records for a move, and those downloads are late.
pub async fn run_beside_refill() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 4, 1);
    config.node.snapshot_period = 10 * SNAPSHOT_PERIOD;
    run_script(config, async |cluster| {
        cluster.machines[0].shut_down().await;
        let names = create_row_databases(cluster, 16).await?;
        let write_all =
            |sql| try_join_all(names.iter().map(move |(name, _)| execute_sql(cluster, name, sql)));
        for _ in 0..24 {
            write_all("INSERT INTO t VALUES (randomblob(50000))").await?;
        }
        sleep(Duration::from_secs(2)).await;
        // Only a move reads more than 64 KiB in one request.
        let late_reads = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.is_request_for(Method::Get, "segments/") && request.download_bytes > 100_000
        });
        cluster.machines[0].start();
        wait_for_match(&late_reads).await?;
        cluster.machines[1].kill();
        require_commits(write_all("INSERT INTO t VALUES (1)")).await
    })
    .await
}

/// The databases of each of the two shards.
struct Tenants {
    survivors: Vec<DatabaseName>,
    orphans: Vec<DatabaseName>,
}

async fn run_with_two_shards(
    script: impl AsyncFnOnce(&Rc<Cluster>, Tenants) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 2, 1);
    (config.node.has_standbys, config.node.snapshot_period) = (false, SNAPSHOT_PERIOD);
    // No claim then prefetches the blocks.
    config.node.disk_cache_bytes = 0;
    run_script(config, async |cluster| {
        let names = create_row_databases(cluster, 16).await?.into_iter().map(|(name, _)| name);
        let (survivors, orphans): (Vec<_>, _) = names.partition(|name| name.get_shard(2).0 == 0);
        for name in &orphans {
            execute_sql(cluster, name, "INSERT INTO t VALUES (randomblob(200000))").await?;
        }
        script(cluster, Tenants { survivors, orphans }).await
    })
    .await
}

async fn restart_with_empty_caches(cluster: &Cluster) -> Result<(), Failure> {
    sleep(2 * SNAPSHOT_PERIOD).await;
    cluster.machines.iter().for_each(|machine| machine.kill());
    cluster.start_machines(2).await?;
    let is_balanced = || cluster.machines.iter().all(|machine| machine.get_shard_count() == 1);
    wait_for_condition("a shard for each node", is_balanced).await
}

/// Kills the node that does not own `surviving_shard`, with records in a segment and in its last slots.
async fn take_over(
    cluster: &Cluster,
    surviving_shard: ShardId,
    orphans: &[DatabaseName],
) -> Result<(), Failure> {
    let write_all =
        |sql| try_join_all(orphans.iter().map(move |name| execute_sql(cluster, name, sql)));
    for delay in [Duration::from_secs(2), Duration::ZERO] {
        write_all("INSERT INTO t VALUES (randomblob(40000))").await?;
        sleep(delay).await;
    }
    let survivor = cluster.read_manifest(surviving_shard).and_then(|manifest| manifest.owner);
    let victim = cluster.machines.iter().find(|machine| machine.get_incarnation() != survivor);
    victim.expect("there are two machines").kill();
    require_commits(write_all("INSERT INTO t SELECT sum(length(hex(body))) FROM t")).await
}

async fn require_commits<T>(
    writes: impl Future<Output = Result<T, String>>,
) -> Result<(), Failure> {
    let result = run_with_timeout(TIMEOUT, writes).await;
    result.ok_or_else(|| format!("some orphans did not commit within {TIMEOUT:?}"))??;
    Ok(())
}
