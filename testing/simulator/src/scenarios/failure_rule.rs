//! The bounds of the failure rule, for every kind of store request and for each layout of buckets.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, get_database_name};
use flotilla_node::Operation;
use flotilla_store::{MAX_PROBE_BYTES, MIN_PROBE_BYTES};
use futures::future::join_all;

use super::damaged_objects::execute_sql;
use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
    wait_for_match,
};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, LinkProfile, Method, Phase, StoreRequest};
use crate::executor::{get_time, random, sleep, start_task, wait_until};
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

/// With the standard latency, a request takes 40-60 ms.
pub const REGIONAL_DELAY: Range<Duration> = Duration::from_millis(35)..Duration::from_millis(50);
pub const WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// A method and a key prefix. `None` is any method.
#[derive(Clone, Copy, Debug)]
pub struct RequestKind(pub Option<Method>, pub &'static str);

impl RequestKind {
    fn draw_kind() -> Self {
        let methods =
            [Method::Put, Method::Put, Method::Get, Method::Get, Method::List, Method::Delete];
        let prefixes = [
            "",
            "log/",
            "blobs/",
            "segments/",
            "layers/",
            "shards/",
            "nodes/",
            "heartbeats/",
            "manifest-",
        ];
        Self(
            random::generate_bool(0.8).then(|| random::choose_item(&methods)),
            random::choose_item(&prefixes),
        )
    }

    pub fn is_match(self, request: &StoreRequest) -> bool {
        request.is_request_for(self.0.unwrap_or(request.method), self.1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    FastBucket,
    RegionalBucket,
    /// The log is in three fast buckets, and the main bucket is regional.
    Zones,
}

/// Runs `script` on nodes that have restarted with empty caches, so that requests need downloads.
async fn run_on_random_layout(
    machine_count: usize,
    database_count: usize,
    script: impl AsyncFnOnce(&Rc<Cluster>, Layout) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let layout = random::choose_item(&[Layout::FastBucket, Layout::RegionalBucket, Layout::Zones]);
    let mut config = ClusterConfig::new(machine_count, 12, database_count);
    config.node.snapshot_period = Duration::from_secs(2);
    config.node.has_standbys = false;
    run_script(
        if layout == Layout::Zones { config.with_zones() } else { config },
        async |cluster| {
            for machine in &cluster.machines {
                machine.kill();
                machine.disk.erase();
            }
            if layout != Layout::FastBucket {
                cluster.store.profile.lock().main_bucket_delay = REGIONAL_DELAY;
            }
            cluster.start_machines(machine_count).await?;
            sleep(random::generate_duration(Duration::from_secs(20)..Duration::from_secs(21)))
                .await;
            script(cluster, layout).await
        },
    )
    .await
}

/// Writes to every database for `duration`, open loop. Returns the longest latency, unless a write fails.
async fn measure_writes(
    cluster: &Rc<Cluster>,
    target: Target,
    duration: Duration,
) -> Result<Duration, Failure> {
    let mut writes = Vec::new();
    for round in 0..duration.div_duration_f64(WRITE_INTERVAL) as usize {
        for database in 0..cluster.config.workload.database_count {
            let kind = if (round + database) % 40 == 0 {
                OperationKind::LargeWrite
            } else {
                OperationKind::Write
            };
            writes
                .push(start_task(measure_duration(cluster.run_operation(target, kind, database))));
        }
        sleep(WRITE_INTERVAL).await;
    }
    let (outcomes, latencies): (Vec<_>, Vec<_>) = join_all(writes).await.into_iter().unzip();
    require_success("a write", outcomes).map(|()| latencies.into_iter().max().unwrap_or_default())
}

/// One kind of one node's requests hangs or fails for good. No write through another node may take over 3 s, so the
/// node must not take shards again either.
pub async fn run_fault_of_one_kind() -> Result<(), Failure> {
    run_on_random_layout(3, 16, async |cluster, layout| {
        let (index, kind) = (cluster.find_owner(0)?.index, RequestKind::draw_kind());
        let (phase, effect) = random::choose_item(&[
            (Phase::Request, Effect::Hold),
            (Phase::Response, Effect::Hold),
            (Phase::Request, Effect::Fail),
        ]);
        let mut incarnations = cluster.list_incarnations();
        let _fault = cluster.intercept_store(phase, effect, move |request| {
            request.machine == index && kind.is_match(request)
        });
        let latency =
            measure_writes(cluster, Target::AnyExcept(index), Duration::from_secs(12)).await?;
        let description = format!("a write beside {effect:?} of {kind:?} on {layout:?}");
        tracing::info!(?latency, description);
        incarnations[index] = cluster.machines[index].get_incarnation();
        require(cluster.list_incarnations() == incarnations, || {
            "a healthy node was fenced".to_owned()
        })?;
        require_duration(&description, latency, Duration::from_secs(3))
    })
    .await
}

/// 90% of one node's requests hang. No write through another node may take over 3 s.
pub async fn run_hang_of_most_requests() -> Result<(), Failure> {
    run_on_random_layout(3, 16, async |cluster, _| {
        let index = cluster.find_owner(0)?.index;
        let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index && random::generate_bool(0.9)
        });
        let latency =
            measure_writes(cluster, Target::AnyExcept(index), Duration::from_secs(12)).await?;
        require_duration("a write", latency, Duration::from_secs(3))
    })
    .await
}

/// Some or all requests of one kind hang or fail on all nodes, of which only one has commits. No node may be fenced.
pub async fn run_shared_fault_of_one_kind() -> Result<(), Failure> {
    run_on_random_layout(random::choose_item(&[2, 3, 5]), 1, async |cluster, layout| {
        let (kind, incarnations) = (RequestKind::draw_kind(), cluster.list_incarnations());
        let probability = random::choose_item(&[0.5, 0.9, 1.0, 1.0]);
        let (phase, effect) = (
            random::choose_item(&[Phase::Request, Phase::Response]),
            random::choose_item(&[Effect::Hold, Effect::Fail]),
        );
        let repeat_fault = async {
            for _ in 0..3 {
                let fault = cluster.intercept_store(phase, effect, move |request| {
                    kind.is_match(request) && random::generate_bool(probability)
                });
                sleep(random::generate_log_uniform_duration(256..8192)).await;
                if random::generate_bool(0.5) {
                    fault.discard_messages();
                } else {
                    drop(fault);
                }
                sleep(random::generate_log_uniform_duration(32..2048)).await;
            }
        };
        let writes = measure_writes(cluster, Target::Any, Duration::from_secs(35));
        let (result, ()) = futures::future::join(writes, repeat_fault).await;
        require(cluster.list_incarnations() == incarnations, || {
            format!("a node was fenced for {effect:?} of {probability} of {kind:?} on {layout:?}")
        })?;
        result.map(drop)
    })
    .await
}

/// One node's uploads of segments or of packs hang. It must have given away its shards within 3 s.
pub async fn run_hanging_paced_uploads() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 6, 12);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (owner, prefix) =
            (cluster.find_owner(0)?, random::choose_item(&["segments/", "layers/"]));
        let hang = cluster.hold_requests(owner.index, Method::Put, prefix);
        let writes = start_writes(cluster, Target::Any);
        wait_for_match(&hang).await?;
        let is_drained =
            wait_until(Duration::from_secs(3), || owner.machine.get_shard_count() == 0).await;
        writes.await?;
        require(is_drained, || format!("the node has shards after {prefix} has hung for 3 s"))
    })
    .await
}

/// One kind of requests hangs from a size of 16 KiB on, on one node or on all. A single node must lose its shards for good.
pub async fn run_hanging_large_requests() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 6, 12);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (owner, incarnations) = (cluster.find_owner(0)?, cluster.list_incarnations());
        let (index, is_shared) = (owner.index, random::generate_bool(0.3));
        let prefix = random::choose_item(&["blobs/", "segments/", "layers/"]);
        let hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            (is_shared || request.machine == index)
                && request.is_request_for(Method::Put, prefix)
                && request.body.len() >= 16 << 10
        });
        let writes = start_writes(cluster, Target::AnyExcept(index));
        wait_for_match(&hang).await?;
        let has_left = || owner.machine.get_shard_count() == 0;
        let has_left =
            wait_until(Duration::from_secs(if prefix == "blobs/" { 5 } else { 12 }), has_left)
                .await;
        sleep(Duration::from_secs(if is_shared { 0 } else { 10 })).await;
        let shard_count = owner.machine.get_shard_count();
        drop(hang);
        writes.await?;
        require(cluster.list_incarnations() == incarnations, || "a node was fenced".to_owned())?;
        require(has_left != is_shared && (is_shared || shard_count == 0), || {
            format!("{prefix} hangs with is_shared={is_shared}: has_left={has_left}, and later shard_count={shard_count}")
        })
    })
    .await
}

/// One node's uploads of packs hang above the size of the largest probe. It must lose its shards.
pub async fn run_hang_above_probe_size(blob_bytes: u64) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 6, 1);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (owner, name) = (cluster.find_owner(0)?, get_database_name(0));
        let (index, name) = (owner.index, name.parse().expect("it is valid"));
        let hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index
                && request.is_request_for(Method::Put, "layers/")
                && request.body.len() as u64 > MAX_PROBE_BYTES
        });
        let sql = format!("CREATE TABLE large AS SELECT randomblob({blob_bytes})");
        execute_sql(cluster, &name, &sql).await?;
        wait_for_match(&hang).await?;
        wait_for_condition("the drain", || owner.machine.get_shard_count() == 0).await
    })
    .await
}

/// A blob and then one large probe hang on one node, whose other requests succeed. It must keep its shards.
pub async fn run_one_hanging_probe() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        let blob_hang = cluster.hold_real_uploads(index, "blobs/");
        let mut has_held_probe = false;
        let probe_hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index
                && request.body.len() as u64 > MIN_PROBE_BYTES
                && request.is_request_for(Method::Put, "blobs/")
                && !request.is_real_upload("blobs/")
                && !std::mem::replace(&mut has_held_probe, true)
        });
        let write = cluster.run_operation(Target::Any, OperationKind::LargeWrite, 0);
        wait_for_match(&probe_hang).await?;
        let machine = &cluster.machines[index];
        let is_drained = wait_until(Duration::from_secs(5), || !machine.is_ready()).await;
        drop(blob_hang);
        require_success("the large write", [write.await])?;
        require(!is_drained, || "the healthy node was drained".to_owned())
    })
    .await
}

/// All links are equally slow, and one node's commits far exceed its link's rate. No node may be fenced.
pub async fn run_load_far_above_link_rate() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 1, 32);
    config.workload.payload_bytes =
        random::choose_item(&[2000..8000, 20_000..60_000, 2000..150_000]);
    let config = if random::generate_bool(0.3) { config.with_zones() } else { config };
    run_script(config, async |cluster| {
        let bytes_per_second = random::choose_item(&[250_000, 500_000, 1_000_000]);
        cluster.set_link_profiles(LinkProfile::new_limited(bytes_per_second));
        let end_time = get_time() + Duration::from_secs(40);
        let run_client = async |index: usize| {
            while get_time() < end_time {
                cluster.run_operation(Target::Any, OperationKind::Write, index % 32).await;
            }
        };
        join_all((0..random::choose_item(&[32, 128, 256])).map(run_client)).await;
        cluster.set_link_profiles(LinkProfile::default());
        cluster.require_no_fencing()
    })
    .await
}

/// One node's downloads hang from a size of 16 KiB on, since before its process has started or since it has joined.
/// It must take shards only once they work.
pub async fn run_hanging_large_downloads(hangs_before_start: bool) -> Result<(), Failure> {
    // With fewer databases, all those of one node may compress to less than that size.
    let mut config = ClusterConfig::new(3, 6, 36);
    config.node.snapshot_period = Duration::from_secs(2);
    config.node.has_standbys = false;
    run_script(config, async |cluster| {
        let writes = cluster.run_on_all_databases(Target::Any, OperationKind::LargeWrite);
        require_success("a large write", writes.await)?;
        sleep(Duration::from_secs(5)).await;
        for machine in &cluster.machines {
            machine.kill();
            machine.disk.erase();
        }
        let index = random::generate_integer(0..cluster.machines.len());
        let machine = &cluster.machines[index];
        cluster.start_machines(cluster.machines.len()).await?;
        let hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index && request.download_bytes >= 16 << 10
        });
        if hangs_before_start {
            machine.kill();
            machine.start();
            wait_for_condition("the restart", || machine.get_node().is_some()).await?;
        }
        let count_incarnations = || get_statistics().get_count("node.incarnation");
        let initial_count = count_incarnations();
        measure_writes(cluster, Target::AnyExcept(index), Duration::from_secs(60)).await?;
        let (fence_count, shard_count) =
            (count_incarnations() - initial_count, machine.get_shard_count());
        hang.discard_messages();
        let expected_count = u64::from(!hangs_before_start);
        require(fence_count == expected_count && shard_count == 0, || {
            format!("fence_count={fence_count} and shard_count={shard_count}, expected {expected_count} and 0")
        })?;
        wait_for_condition("the return of a shard", || machine.get_shard_count() > 0).await
    })
    .await
}

fn start_writes(
    cluster: &Rc<Cluster>,
    target: Target,
) -> impl Future<Output = Result<Duration, Failure>> + use<> {
    let cluster = cluster.clone();
    start_task(async move { measure_writes(&cluster, target, Duration::from_secs(15)).await })
}

/// An owner's uploads of packs hang in a snapshot that a request waits for. Another node must write it.
pub async fn run_hanging_requested_snapshot() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        let _hang = cluster.hold_requests(index, Method::Put, "layers/");
        cluster.write_all_databases(Target::Any).await?;
        let request = create_request(&get_database_name(0), Operation::WriteSnapshot, Bytes::new());
        let (reply, duration) =
            measure_duration(cluster.send_request(Target::Any, 0, request)).await;
        reply.map_err(|error| error.message)?;
        require_duration("the snapshot", duration, Duration::from_secs(12))
    })
    .await
}

/// The first of two nodes pauses briefly, which raises its ping timeout, and then for good.
pub async fn run_pause_after_short_pauses() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 12), async |cluster| {
        let process =
            cluster.machines[0].get_process().ok_or("node 0 has no process".to_owned())?.id;
        for _ in 0..2 {
            process.pause_after(0);
            sleep(Duration::from_millis(400)).await;
            process.resume();
            sleep(Duration::from_millis(300)).await;
        }
        process.pause_after(0);
        let (result, duration) =
            measure_duration(cluster.write_all_databases(Target::Only(1))).await;
        process.resume();
        result.and(require_duration("the takeover", duration, Duration::from_secs(5)))
    })
    .await
}

/// One of two nodes pauses. It must not take its own pause for the silence of its peer.
pub async fn run_wake_beside_only_peer() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 12), async |cluster| {
        let process =
            cluster.machines[0].get_process().ok_or("node 0 has no process".to_owned())?.id;
        let incarnation = cluster.machines[1].get_incarnation();
        // The first ping after the pause then takes longer than a poll without witnesses.
        let delay = Effect::Delay(Duration::from_millis(2));
        let _delay = cluster.network.interceptor.add_rule(Phase::Request, delay, |_| true);
        process.pause_after(0);
        sleep(random::generate_duration(Duration::from_secs(1)..Duration::from_secs(3))).await;
        process.resume();
        sleep(Duration::from_secs(5)).await;
        require(cluster.machines[1].get_incarnation() == incarnation, || {
            "the healthy node was fenced".to_owned()
        })
    })
    .await
}

/// The same, but the first messages after the pause fail, as on connections that have timed out meanwhile.
pub async fn run_wake_with_closed_connections() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 12), async |cluster| {
        let process =
            cluster.machines[0].get_process().ok_or("node 0 has no process".to_owned())?.id;
        let incarnation = cluster.machines[1].get_incarnation();
        process.pause_after(0);
        sleep(random::generate_duration(Duration::from_secs(1)..Duration::from_secs(4))).await;
        let resets = cluster.network.interceptor.add_rule(Phase::Response, Effect::Hold, |_| true);
        process.resume();
        sleep(Duration::from_millis(20)).await;
        resets.discard_messages();
        sleep(Duration::from_secs(5)).await;
        require(cluster.machines[1].get_incarnation() == incarnation, || {
            "the healthy node was fenced".to_owned()
        })
    })
    .await
}

/// PUTs take 150 ms. A store that allows a key one write a second must get no more heartbeats than that.
pub async fn run_heartbeats_on_slow_store() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        cluster.store.profile.lock().put_delay = Duration::from_millis(150);
        sleep(Duration::from_secs(10)).await;
        let heartbeats =
            cluster.observe_store(|request| request.is_request_for(Method::Put, "heartbeats/"));
        sleep(Duration::from_secs(60)).await;
        let heartbeat_count = heartbeats.get_match_count();
        require((45..=60).contains(&heartbeat_count), || {
            format!("{heartbeat_count} heartbeats in 60 s")
        })
    })
    .await
}
