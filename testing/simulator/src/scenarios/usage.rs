//! The usage totals of databases that are mostly in the catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::get_database_name;
use flotilla_format::{DatabaseName, ShardId};
use flotilla_node::{ListQuery, NodeConfig, Operation, Reply};
use futures::future::{join, try_join_all};

use super::damaged_objects::execute_sql;
use super::forwarding::hold_next_reply;
use super::idle_databases::{SNAPSHOT_PERIOD, create_catalog, restart_with_empty_cache};
use super::script::{measure_duration, require_duration, run_script, wait_for_match};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase, StoreRequest};
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::failure::{Failure, require};

const DATABASE_COUNT: usize = 24;

type RequestCounts = BTreeMap<DatabaseName, u64>;

async fn list_request_counts(cluster: &Cluster) -> Result<RequestCounts, Failure> {
    let listing = cluster.machines[0]
        .send_request(async |node| node.list_databases(ListQuery::default()).await);
    let page =
        listing.await.map_err(|error| format!("{error:?}"))?.map_err(|error| error.message)?;
    Ok(page.databases.into_iter().map(|info| (info.name, info.usage.request_count)).collect())
}

async fn check_request_counts(cluster: &Cluster, expected: &RequestCounts) -> Result<(), Failure> {
    let counts = list_request_counts(cluster).await?;
    require(counts == *expected, || {
        format!("the request counts are {counts:?}, expected {expected:?}")
    })
}

async fn send_operation(
    cluster: &Cluster,
    name: &DatabaseName,
    operation: Operation,
) -> Result<Reply, String> {
    let request = create_request(name.as_str(), operation, Bytes::new());
    cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)
}

async fn wait_for_report(cluster: &Cluster) {
    sleep(cluster.config.node.usage_period + Duration::from_secs(1)).await;
}

/// Reads store one report in each period and nothing else. It survives the kill of its node and of the successor.
pub async fn run_reads_of_idle_databases() -> Result<(), Failure> {
    const ROUND_COUNT: u64 = 20;
    let (cluster, names) = create_catalog(DATABASE_COUNT, |_| {}).await?;
    sleep(20 * SNAPSHOT_PERIOD).await;
    let reports = cluster.observe_store(|request| request.is_request_for(Method::Put, "usage/"));
    let other_writes = cluster.observe_store(|request| {
        request.method == Method::Put && !["heartbeats", "usage"].contains(&request.get_directory())
    });
    for _ in 0..ROUND_COUNT {
        try_join_all(names.iter().map(|name| execute_sql(&cluster, name, "SELECT 1"))).await?;
        // As the supervision of a token does.
        send_operation(&cluster, &names[0], Operation::Describe).await?;
        sleep(Duration::from_millis(500)).await;
    }
    sleep(30 * SNAPSHOT_PERIOD).await;
    let counts = (reports.get_match_count(), other_writes.get_match_count());
    require(matches!(counts, (2..=4, 0)), || {
        format!("the reports and the other writes are {counts:?}")
    })?;
    for _ in 0..2 {
        restart_with_empty_cache(&cluster).await?;
    }
    check_request_counts(&cluster, &names.into_iter().map(|name| (name, ROUND_COUNT + 1)).collect())
        .await
}

/// The reads of reports hang, and no other request. The successor of a killed node still serves, and adds the report
/// to its own counts once that arrives.
pub async fn run_hanging_usage_report(drains_successor: bool) -> Result<(), Failure> {
    // A report is deleted one snapshot period after its log, which the hang must not outlast.
    let (cluster, names) =
        create_catalog(2, |config| config.snapshot_period = Duration::from_secs(10)).await?;
    cluster.start_machines(2).await?;
    let mut expected = list_request_counts(&cluster).await?;
    for name in [&names[..], &names].concat() {
        execute_sql(&cluster, &name, "SELECT 1").await?;
        *expected.entry(name).or_default() += 1;
    }
    wait_for_report(&cluster).await;
    let owner = cluster.find_owner(0)?;
    let held_reads = cluster.hold_requests(1 - owner.index, Method::Get, "usage/");
    owner.machine.kill();
    let (result, duration) = measure_duration(execute_sql(&cluster, &names[0], "SELECT 1")).await;
    result?;
    require_duration("the takeover", duration, Duration::from_secs(5))?;
    if drains_successor {
        owner.machine.start();
        // A node that has joined gets a grant. Otherwise the shards are released.
        sleep(choose_item(&[Duration::ZERO, Duration::from_secs(2)])).await;
        cluster.machines[1 - owner.index].shut_down().await;
    }
    drop(held_reads);
    sleep(Duration::from_secs(1)).await;
    execute_sql(&cluster, &names[0], "SELECT 1").await?;
    *expected.entry(names[0].clone()).or_default() += 2;
    cluster.start_machines(2).await?;
    check_request_counts(&cluster, &expected).await
}

/// No manifest can be written during a drain, which then leaves most of its shards to a takeover.
pub async fn run_usage_of_incomplete_drain() -> Result<(), Failure> {
    const SHARD_COUNT: u32 = 128;
    let mut config = ClusterConfig::new(2, SHARD_COUNT, SHARD_COUNT as usize);
    config.node.usage_period = Duration::from_secs(3600);
    run_script(config, async |cluster| {
        let mut expected = list_request_counts(cluster).await?;
        for (name, count) in &mut expected {
            execute_sql(cluster, name, "SELECT 1").await?;
            *count += 1;
        }
        let held_claims =
            cluster.intercept_store(Phase::Request, Effect::Hold, StoreRequest::is_manifest_write);
        cluster.machines[1].shut_down().await;
        drop(held_claims);
        cluster.start_machines(2).await?;
        check_request_counts(cluster, &expected).await
    })
    .await
}

/// The reply to a forwarded read is lost, so the owner runs that read twice.
pub async fn run_usage_of_repeated_read() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let mut expected = list_request_counts(cluster).await?;
        let (owner, name) = (cluster.find_owner(0)?, get_database_name(0));
        let reply = hold_next_reply(cluster, &owner);
        let body =
            r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}},{"type":"close"}]}"#;
        let request = create_request(&name, Operation::Sql(Default::default()), body.into());
        let read = cluster.send_request(Target::AnyExcept(owner.index), 0, request);
        let lose_reply = async { wait_for_match(&reply).await.map(|()| reply.discard_messages()) };
        let (result, loss) = join(read, lose_reply).await;
        loss.and(result.map_err(|error| error.message.into()))?;
        expected.values_mut().for_each(|count| *count += 1);
        check_request_counts(cluster, &expected).await
    })
    .await
}

/// The totals pass through reports, records, manifests and catalog blocks, beside evictions, deletions and new owners.
pub async fn run_usage_through_catalog() -> Result<(), Failure> {
    let change_config = |config: &mut NodeConfig| {
        config.max_idle_database_bytes = choose_item(&[0, 10_000, 32 << 20]);
        // A request may then still be reading a block when a rewrite replaces it.
        (config.memory_cache_bytes, config.disk_cache_bytes) = (0, 0);
        config.usage_period = Duration::from_millis(choose_item(&[300, 2000]));
    };
    let (cluster, names) = create_catalog(DATABASE_COUNT, change_config).await?;
    let mut expected = list_request_counts(&cluster).await?;
    for _ in 0..40 {
        let selection =
            Vec::from_iter((0..random::generate_integer(1..30)).map(|_| choose_item(&names)));
        let send_sql = async |name| {
            sleep(random::generate_log_uniform_duration(1..1024)).await;
            let sql =
                if random::generate_bool(0.03) { "PRAGMA user_version = 1" } else { "SELECT 1" };
            execute_sql(&cluster, name, sql).await
        };
        try_join_all(selection.iter().map(send_sql)).await?;
        selection.iter().for_each(|name| *expected.entry(name.clone()).or_default() += 1);
        let name = &selection[0];
        match random::generate_integer(0..12) {
            0 | 1 => {
                wait_for_report(&cluster).await;
                // The report now names a deleted database.
                if random::generate_bool(0.5) {
                    send_operation(&cluster, name, Operation::Delete).await?;
                    send_operation(&cluster, name, Operation::Create { max_size_bytes: None })
                        .await?;
                    expected.insert(name.clone(), 0);
                }
                cluster.machines[1].kill();
                for _ in 0..random::generate_integer(1..3) {
                    restart_with_empty_cache(&cluster).await?;
                }
            }
            2 => {
                cluster.start_machines(2).await?;
                for index in [0, 1] {
                    cluster.machines[index].shut_down().await;
                }
                cluster.start_machines(1).await?;
            }
            3 => check_request_counts(&cluster, &expected).await?,
            4 => {
                let reply = send_operation(&cluster, name, Operation::DescribeWithUsage).await?;
                let is_exact = matches!(&reply, Reply::Info(info) if info.usage.request_count == expected[name]);
                require(is_exact, || format!("{reply:?} lacks {} requests", expected[name]))?;
            }
            _ => {}
        }
    }
    check_request_counts(&cluster, &expected).await?;
    sleep(10 * SNAPSHOT_PERIOD).await;
    let usage = cluster.read_manifest(ShardId(0)).unwrap_or_default().usage;
    require(usage.0.is_empty(), || format!("the catalog has not taken {usage:?}"))?;
    restart_with_empty_cache(&cluster).await?;
    check_request_counts(&cluster, &expected).await
}
