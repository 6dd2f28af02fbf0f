//! Store faults that must cost one node its shards, and others that must cost no node anything.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::OperationKind;
use flotilla_format::keys::{PROBE_NAME_PREFIX, format_manifest_key, parse_pack_key};
use flotilla_format::{NodeStatus, PackId, ShardId};
use futures::future::{Either, join, join_all, select};

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
    wait_for_match,
};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Method, Phase, StoreRequest};
use crate::executor::{get_time, random, run_with_timeout, sleep, wait_until};
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

#[derive(Clone, Copy, Debug)]
pub enum Hang {
    /// All store requests take effect without a response, and the node is cut from its peers.
    Responses,
    Gets,
    BlobPuts,
    LogPuts,
}

/// The owner must fail its health check and lose its shards, and must not rejoin while the fault lasts.
pub async fn run_impaired_owner(hang: Hang) -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let (index, others) = (owner.index, Target::AnyExcept(owner.index));
        let (_faults, kind) =
            match hang {
                Hang::Responses => {
                    let mut faults = cluster.cut_from_peers(index);
                    faults.push(cluster.intercept_store(Phase::Response, Effect::Hold, move |r| {
                        r.machine == index
                    }));
                    (faults, OperationKind::Read)
                }
                Hang::Gets => {
                    (vec![cluster.hold_requests(index, Method::Get, "")], OperationKind::Read)
                }
                Hang::BlobPuts => (
                    vec![cluster.hold_requests(index, Method::Put, "blobs/")],
                    OperationKind::LargeWrite,
                ),
                Hang::LogPuts => {
                    (vec![cluster.hold_requests(index, Method::Put, "log/")], OperationKind::Write)
                }
            };
        // Every other payload compresses too well for a blob.
        let operations =
            join(cluster.run_operation(others, kind, 0), cluster.run_operation(others, kind, 0));
        let is_unready = wait_until(Duration::from_secs(6), || !owner.machine.is_ready()).await;
        require(is_unready, || format!("the owner is ready after 6 s of {hang:?}"))?;
        let has_no_shard = || {
            let mut manifests = (0..6).filter_map(|shard| cluster.read_manifest(ShardId(shard)));
            manifests.all(|manifest| manifest.owner != Some(owner.incarnation))
        };
        let is_replaced = wait_until(Duration::from_secs(5), has_no_shard).await;
        require(is_replaced, || format!("the owner keeps its shards despite {hang:?}"))?;
        require_success("a waiting operation", <[_; 2]>::from(operations.await))?;
        sleep(Duration::from_secs(10)).await;
        // A node that joins probes the store, but not its log.
        require(!owner.machine.is_ready() || matches!(hang, Hang::LogPuts), || {
            format!("the node has rejoined despite {hang:?}")
        })?;
        cluster.write_all_databases(others).await
    })
    .await
}

/// Runs `script` while every database is written ten times a second, through all nodes but `except`.
async fn run_beside_writes<T>(
    cluster: &std::rc::Rc<Cluster>,
    except: usize,
    script: impl Future<Output = T>,
) -> T {
    let load = async {
        loop {
            let target = Target::AnyExcept(except);
            cluster
                .add_pending_operations(cluster.run_on_all_databases(target, OperationKind::Write));
            sleep(Duration::from_millis(100)).await;
        }
    };
    match select(pin!(script), pin!(load)).await {
        Either::Left((output, _)) => output,
        Either::Right(_) => unreachable!("the load has no end"),
    }
}

/// An owner's uploads under `prefix` hang in a busy cluster. A write of `kind` must succeed within 5 s.
pub async fn run_hang_in_busy_cluster(
    prefix: &'static str,
    kind: OperationKind,
) -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 24), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        let script = async {
            sleep(random::generate_duration(Duration::from_secs(4)..Duration::from_secs(5))).await;
            let _fault = cluster.hold_requests(index, Method::Put, prefix);
            // Every other payload compresses too well for a blob.
            let writes = (0..8).map(|_| cluster.run_operation(Target::AnyExcept(index), kind, 0));
            measure_duration(join_all(writes)).await
        };
        let (outcomes, duration) = run_beside_writes(cluster, index, script).await;
        require_success("a waiting write", outcomes)?;
        require_duration("the takeover", duration, Duration::from_secs(5))
    })
    .await
}

/// The log uploads or the GETs of all nodes of a busy cluster are lost for a time. No node may be fenced.
pub async fn run_shared_hang() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 24), async |cluster| {
        let (method, prefix) = random::choose_item(&[(Method::Put, "log/"), (Method::Get, "")]);
        let script = async {
            sleep(random::generate_duration(Duration::from_secs(4)..Duration::from_secs(5))).await;
            let fault = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
                request.is_request_for(method, prefix)
            });
            sleep(random::generate_duration(Duration::from_secs(1)..Duration::from_secs(8))).await;
            fault.discard_messages();
            sleep(Duration::from_secs(10)).await;
        };
        run_beside_writes(cluster, TOOL_MACHINE, script).await;
        cluster.require_no_fencing()
    })
    .await
}

/// For 1-12 s, the blob uploads of all nodes get no response, while one node has large commits. No node may be fenced.
pub async fn run_shared_blob_hang() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        sleep(random::generate_duration(Duration::from_secs(4)..Duration::from_secs(5))).await;
        let hang_time = random::generate_duration(Duration::from_secs(1)..Duration::from_secs(12));
        let end_time = get_time() + hang_time;
        let _fault = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.is_request_for(Method::Put, "blobs/") && get_time() < end_time
        });
        // Every other payload compresses too well for a blob.
        let writes =
            (0..8).map(|_| cluster.run_operation(Target::Any, OperationKind::LargeWrite, 0));
        cluster.add_pending_operations(join_all(writes));
        sleep(hang_time + Duration::from_secs(15)).await;
        cluster.require_no_fencing()
    })
    .await
}

/// The link of node 1 slows down just as node 0 sheds its shards. Their download would stall its log.
pub async fn run_slow_link_of_receiver() -> Result<(), Failure> {
    run_script(ClusterConfig::new(5, 80, 40), async |cluster| {
        let links = [0, 1].map(|index| cluster.store.get_link(index));
        let script = async {
            sleep(Duration::from_secs(10)).await;
            links[0].profile.lock().added_delay = Duration::from_millis(35);
            // The link must be slow before the first request of the shedding arrives.
            let delay = Effect::Delay(Duration::from_micros(200));
            let _late_calls =
                (cluster.network.interceptor)
                    .add_rule(Phase::Request, delay, |call| (call.source, call.target) == (0, 1));
            let start_time = get_time();
            while get_statistics().get_count("flotilla_capacity_reductions_total") == 0 {
                require(get_time() < start_time + Duration::from_secs(5), || {
                    "node 0 was not found slow".to_owned()
                })?;
                sleep(Duration::from_micros(100)).await;
            }
            links[1].profile.lock().bytes_per_second = Some(800_000);
            let initial_count = cluster.machines[1].get_shard_count();
            let has_more_shards = || cluster.machines[1].get_shard_count() > initial_count;
            let downloads = cluster.observe_store(|request| {
                request.machine == 1 && request.is_request_for(Method::Get, "segments/")
            });
            let has_shard = wait_until(Duration::from_millis(300), has_more_shards).await;
            require(!has_shard && downloads.get_match_count() == 0, || {
                "node 1 has replayed a shard".to_owned()
            })?;
            wait_for_condition("the shedding", || cluster.machines[0].get_shard_count() == 0).await
        };
        let result = run_beside_writes(cluster, TOOL_MACHINE, script).await;
        links.iter().for_each(|link| *link.profile.lock() = Default::default());
        result.and(cluster.require_no_fencing())
    })
    .await
}

/// The store refuses 60% of all PUTs, and then allows each key one write a second.
pub async fn run_throttled_store() -> Result<(), Failure> {
    run_script(ClusterConfig::new(5, 10, 6), async |cluster| {
        let refusals = cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
            request.method == Method::Put && random::generate_bool(0.6)
        });
        require_steady_health(cluster).await?;
        drop(refusals);
        let mut write_times = BTreeMap::new();
        let _key_limit = cluster.intercept_store(Phase::Request, Effect::Fail, move |request| {
            let is_recent = |time: &Duration| get_time() < *time + Duration::from_secs(1);
            let is_put = request.method == Method::Put;
            let is_refused = is_put && write_times.get(&request.key).is_some_and(is_recent);
            if is_put && !is_refused {
                write_times.insert(request.key.clone(), get_time());
            }
            is_refused
        });
        require_steady_health(cluster).await?;
        cluster.require_no_fencing()
    })
    .await
}

/// The cluster is idle for 30 s, and then has a few commits for 30 s.
async fn require_steady_health(cluster: &std::rc::Rc<Cluster>) -> Result<(), Failure> {
    let load = async {
        for round in 0..120 {
            sleep(Duration::from_millis(500)).await;
            if round >= 60 {
                cluster.add_pending_operations(
                    cluster.run_on_all_databases(Target::Any, OperationKind::Write),
                );
            }
        }
    };
    let is_any_unready = || cluster.machines.iter().any(|machine| !machine.is_ready());
    let (was_unready, ()) = join(wait_until(Duration::from_secs(60), is_any_unready), load).await;
    require(!was_unready, || "a node has failed its health check".to_owned())
}

/// One manifest is unreadable. A new node must still get its share of the other shards.
pub async fn run_corrupt_manifest() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(2, 64, 4));
    cluster.start_machines(1).await?;
    cluster.machines[0].shut_down().await;
    let key = format_manifest_key(ShardId(0));
    let corrupt_manifest = async move |store: flotilla_store::Store| {
        store.put(&key, Bytes::from_static(b"not a manifest")).await;
    };
    cluster.run_store_tool(corrupt_manifest).await;
    cluster.start_machines(1).await?;
    cluster.start_machines(2).await?;
    let has_share = || cluster.machines[1].get_shard_count() >= 30;
    wait_for_condition("the move of 30 shards to the new node", has_share).await
}

const CHECKPOINT_PREFIXES: [&str; 4] = ["segments/", "layers/", "shards/", "nodes/"];

/// Writes to every database once a second.
async fn write_periodically(cluster: &std::rc::Rc<Cluster>, seconds: u32) -> Result<(), Failure> {
    for _ in 0..seconds {
        join(cluster.write_all_databases(Target::Any), sleep(Duration::from_secs(1))).await.0?;
    }
    Ok(())
}

/// One kind of a node's checkpoint uploads hangs. It must fail its health check, and own no shard until the
/// fault ends.
pub async fn run_hanging_checkpoints() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(random::choose_item(&[2, 3]), 6, 12);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (owner, prefix) = (cluster.find_owner(0)?, random::choose_item(&CHECKPOINT_PREFIXES));
        let fault = cluster.hold_requests(owner.index, Method::Put, prefix);
        for _ in 0..2 {
            write_periodically(cluster, 25).await?;
            let (shard_count, is_ready) =
                (owner.machine.get_shard_count(), owner.machine.is_ready());
            require(shard_count == 0 && !is_ready, || {
                format!("{prefix} hangs, but shard_count={shard_count} and is_ready={is_ready}")
            })?;
        }
        drop(fault);
        let has_returned = || owner.machine.is_ready() && owner.machine.get_shard_count() > 0;
        wait_for_condition("the return of the node", has_returned).await?;
        cluster.require_no_fencing()
    })
    .await
}

/// The same on all nodes, of which only one has commits. No shard may move.
pub async fn run_shared_hanging_checkpoints() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 6, 1);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let (owner, prefix) = (cluster.find_owner(0)?, random::choose_item(&CHECKPOINT_PREFIXES));
        let fault = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.is_request_for(Method::Put, prefix)
        });
        write_periodically(cluster, 60).await?;
        drop(fault);
        write_periodically(cluster, 10).await?;
        require(cluster.find_owner(0)?.index == owner.index, || "the shard has moved".to_owned())?;
        cluster.require_no_fencing()
    })
    .await
}

/// Two equal sides refuse each other's connections. That with the lowest address must stay.
pub async fn run_rejecting_partition() -> Result<(), Failure> {
    let side_size = random::choose_item(&[1, 2, 3]);
    run_script(ClusterConfig::new(2 * side_size, 12, 6), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let _cuts = cluster.cut_links(Effect::Fail, move |source, target| {
            (source < side_size) != (target < side_size)
        });
        sleep(Duration::from_secs(10)).await;
        require(cluster.list_incarnations()[..side_size] == incarnations[..side_size], || {
            format!("one of the first {side_size} nodes was fenced")
        })?;
        cluster.write_all_databases(Target::Only(0)).await
    })
    .await
}

/// Two equal sides are cut from each other as a stall of the store ends. That with the lowest address must stay.
pub async fn run_partition_after_stall() -> Result<(), Failure> {
    let side_size = random::choose_item(&[1, 2, 2, 3]);
    run_script(ClusterConfig::new(2 * side_size, 12, 6), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let stalls_writes = random::generate_bool(0.25);
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            stalls_writes || request.method == Method::Get
        });
        let stall_time = random::generate_duration(Duration::ZERO..Duration::from_secs(8));
        sleep(stall_time).await;
        let effect = random::choose_item(&[Effect::Fail, Effect::Fail, Effect::Hold]);
        let _cuts = cluster
            .cut_links(effect, move |source, target| (source < side_size) != (target < side_size));
        let overlap = Duration::from_millis(random::choose_item(&[0, 0, 300, 2000]));
        sleep(overlap).await;
        stall.discard_messages();
        sleep(Duration::from_secs(10)).await;
        let new_incarnations = cluster.list_incarnations();
        require(new_incarnations[..side_size] == incarnations[..side_size], || {
            let is_fenced = |index: &usize| new_incarnations[*index] != incarnations[*index];
            let fenced_nodes: Vec<_> = (0..2 * side_size).filter(is_fenced).collect();
            format!(
                "nodes {fenced_nodes:?} were fenced with side_size={side_size}, effect={effect:?}, stall_time={stall_time:?}, overlap={overlap:?} and stalls_writes={stalls_writes}"
            )
        })?;
        cluster.write_all_databases(Target::Only(0)).await
    })
    .await
}

/// A stall of the store's reads ends with closed connections. All nodes must resume within one retry delay.
pub async fn run_reset_after_stall() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let stall = cluster
            .intercept_store(Phase::Request, Effect::Hold, |request| request.method == Method::Get);
        sleep(Duration::from_secs(5)).await;
        stall.discard_messages();
        let is_ready = || cluster.machines.iter().all(|machine| machine.is_ready());
        let has_resumed = wait_until(Duration::from_secs(1), is_ready).await;
        require(has_resumed, || "a node is not ready 1 s after the stall".to_owned())
    })
    .await
}

/// Two equal sides are cut from each other while the store refuses most writes. That with the lowest address must stay.
pub async fn run_partition_during_throttling() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 12, 6), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let refusal = cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
            request.method == Method::Put && random::generate_bool(0.9)
        });
        sleep(Duration::from_secs(3)).await;
        let _cuts = cluster.cut_links(Effect::Fail, |source, target| (source < 2) != (target < 2));
        sleep(Duration::from_secs(15)).await;
        drop(refusal);
        sleep(Duration::from_secs(10)).await;
        require(cluster.list_incarnations()[..2] == incarnations[..2], || {
            "known issue: a partition during throttling fences both sides".to_owned()
        })
    })
    .await
}

/// Two nodes are cut from each other early in a stall of writes. That with the lowest address must stay.
pub async fn run_tie_during_stall() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 6), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let stall = cluster
            .intercept_store(Phase::Request, Effect::Hold, |request| request.method == Method::Put);
        sleep(Duration::from_millis(1500)).await;
        let _cuts = cluster.cut_links(Effect::Fail, |source, target| source != target);
        sleep(Duration::from_secs(5)).await;
        drop(stall);
        sleep(Duration::from_secs(10)).await;
        require(cluster.list_incarnations()[0] == incarnations[0], || {
            "both nodes have won the tie".to_owned()
        })
    })
    .await
}

/// Two nodes are cut from each other at any time of a stall of any requests, which may end with closed connections.
/// That with the lowest address must stay.
pub async fn run_tie_during_random_stall() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 6), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let method = random::choose_item(&[Some(Method::Put), Some(Method::Get), None]);
        let effect = random::choose_item(&[Effect::Hold, Effect::Hold, Effect::Fail]);
        let stall = cluster.intercept_store(Phase::Request, effect, move |request| {
            method.is_none_or(|method| request.method == method)
        });
        sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(3))).await;
        let _cuts = cluster.cut_links(Effect::Fail, |source, target| source != target);
        sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(6))).await;
        match random::generate_bool(0.5) {
            true => stall.discard_messages(),
            false => drop(stall),
        }
        sleep(Duration::from_secs(10)).await;
        require(cluster.list_incarnations()[0] == incarnations[0], || {
            format!("node 0 was fenced with method={method:?} and effect={effect:?}")
        })
    })
    .await
}

/// The first of two nodes is killed as one of many stalls of 4 s begins. They are 2.5 s apart. The other node
/// must take over within `limit`.
pub async fn run_takeover_between_stalls(limit: Duration) -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 12, 12), async |cluster| {
        let repeat_stalls = async {
            loop {
                let stall = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
                sleep(Duration::from_secs(4)).await;
                drop(stall);
                sleep(Duration::from_millis(2500)).await;
            }
        };
        let take_over = async {
            sleep(Duration::from_millis(6600)).await;
            cluster.machines[0].kill();
            let (result, duration) =
                measure_duration(cluster.write_all_databases(Target::Only(1))).await;
            result.and(require_duration("the takeover", duration, limit))
        };
        select(pin!(repeat_stalls), pin!(take_over)).await.factor_first().0
    })
    .await
}

/// An owner is killed just after a stall, while its watchers still check the impairment that it has reported.
pub async fn run_takeover_after_stall() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 12, 12), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        let writes = cluster.run_on_all_databases(Target::Any, OperationKind::Write);
        sleep(Duration::from_millis(3400)).await;
        drop(stall);
        require_success("a write", writes.await)?;
        sleep(Duration::from_millis(100)).await;
        owner.machine.kill();
        let writes = cluster.write_all_databases(Target::AnyExcept(owner.index));
        let (result, duration) = measure_duration(writes).await;
        result.and(require_duration("the takeover", duration, Duration::from_secs(1)))
    })
    .await
}

/// A successor's downloads of blobs hang. Another node must serve its shards within 5 s.
pub async fn run_takeover_with_hanging_downloads() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 12, 48);
    config.node.has_standbys = false;
    config.node.snapshot_period = Duration::from_secs(3600);
    config.node.segment_period = config.node.snapshot_period;
    config.workload.payload_bytes = 100_000..100_001;
    run_script(config, async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        let _fault = cluster.hold_requests(0, Method::Get, "blobs/");
        cluster.machines[2].kill();
        let read_all = || cluster.run_on_all_databases(Target::Only(1), OperationKind::Read);
        let repeat_reads = async {
            while require_success("a read", read_all().await).is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (result, duration) =
            measure_duration(run_with_timeout(Duration::from_secs(60), repeat_reads)).await;
        require(result.is_some(), || format!("a read still fails after {duration:?}"))?;
        require_duration("the takeover", duration, Duration::from_secs(5))
    })
    .await
}

/// A successor's downloads of packs or blobs hang. Another node must serve its shards, and it must fail its health
/// check until the fault ends.
pub async fn run_hanging_downloads() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 12, 48);
    let prefix = random::choose_item(&["layers/", "blobs/"]);
    config.node.has_standbys = false;
    config.node.snapshot_period = Duration::from_secs(if prefix == "blobs/" { 3600 } else { 2 });
    // Blobs that are in no segment are read only once the claim has stored its manifest.
    config.node.segment_period = config.node.snapshot_period;
    config.workload.payload_bytes = 100_000..100_001;
    run_script(config, async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        sleep(Duration::from_secs(15)).await;
        cluster.write_all_databases(Target::Any).await?;
        let (fault, machine) =
            (cluster.hold_requests(0, Method::Get, prefix), &cluster.machines[0]);
        cluster.machines[2].kill();
        // These may time out.
        let reads = cluster.run_on_all_databases(Target::Only(1), OperationKind::Read);
        sleep(Duration::from_secs(15)).await;
        let (result, duration) =
            measure_duration(cluster.write_all_databases(Target::Only(1))).await;
        result.and(require_duration("the writes", duration, Duration::from_secs(1)))?;
        reads.await;
        require(!machine.is_ready(), || format!("{prefix} hangs, but the node is ready"))?;
        drop(fault);
        let has_returned = || machine.is_ready() && machine.get_shard_count() > 0;
        wait_for_condition("the return of the node", has_returned).await
    })
    .await
}

/// A node whose reads of manifests hang gives away its shards. The writes that it gets meanwhile must not hang too.
pub async fn run_hanging_manifest_reads() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 12, 24), async |cluster| {
        let _fault = cluster.hold_requests(0, Method::Get, "shards/");
        cluster.machines[2].kill();
        let write_databases = async |index: u32| {
            sleep(Duration::from_millis(100) * index).await;
            let writes = cluster.run_on_all_databases(Target::Only(1), OperationKind::Write);
            require_duration(
                "the writes",
                measure_duration(writes).await.1,
                Duration::from_secs(15),
            )
        };
        join_all((0..150).map(write_databases)).await.into_iter().collect()
    })
    .await
}

/// One of two nodes has given away its shards, since its uploads of packs hang. It must serve them as soon as it
/// has sealed the log of the other, which is killed.
pub async fn run_takeover_by_suspended_node() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 6, 6);
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let survivor = cluster.find_owner(0)?;
        let _fault = cluster.hold_requests(survivor.index, Method::Put, "layers/");
        cluster.write_all_databases(Target::Any).await?;
        wait_for_condition("the suspension", || survivor.machine.get_shard_count() == 0).await?;
        sleep(random::generate_duration(Duration::from_secs(1)..Duration::from_secs(4))).await;
        let owner = cluster.find_owner(0)?;
        owner.machine.kill();
        let get_status = || Some(cluster.read_node_record(owner.incarnation)?.status);
        wait_for_condition("the seal", || get_status() == Some(NodeStatus::Sealed)).await?;
        let writes = cluster.write_all_databases(Target::Only(survivor.index));
        let (result, duration) = measure_duration(writes).await;
        result.and(require_duration("the claims", duration, Duration::from_millis(300)))
    })
    .await
}

/// A node whose reads of manifests hang gives away its shards, and a receiver is killed before its claim is stored.
pub async fn run_hanging_release() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 16, 64), async |cluster| {
        let giver = cluster.machines[0].get_incarnation();
        let is_owned = |shard: &ShardId| {
            cluster.read_manifest(*shard).is_some_and(|manifest| manifest.owner == giver)
        };
        let keys: Vec<_> = (0..16).map(ShardId).filter(is_owned).map(format_manifest_key).collect();
        let held_claims = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == 3 && request.method == Method::Put && keys.contains(&request.key)
        });
        let _fault = cluster.hold_requests(0, Method::Get, "shards/");
        cluster.machines[2].kill();
        wait_for_match(&held_claims).await?;
        cluster.machines[3].kill();
        held_claims.discard_messages();
        let (result, duration) =
            measure_duration(cluster.write_all_databases(Target::Only(1))).await;
        require_duration("the writes", duration, Duration::from_secs(5)).and(result)
    })
    .await
}

/// A node restarts while its link to one of three peers is cut. It must be ready within 5 s.
pub async fn run_restart_during_cut() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 64, 1), async |cluster| {
        cluster.machines[0].shut_down().await;
        let _cuts = cluster
            .cut_links(Effect::Hold, |source, target| matches!((source, target), (0, 2) | (2, 0)));
        let (result, duration) = measure_duration(cluster.start_machines(1)).await;
        result.and(require_duration("the restart", duration, Duration::from_secs(5)))
    })
    .await
}

/// After the same restart, that peer must have at most 15% more shards than the node.
pub async fn run_balancing_during_cut() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 64, 1), async |cluster| {
        cluster.machines[0].shut_down().await;
        let _cuts = cluster
            .cut_links(Effect::Hold, |source, target| matches!((source, target), (0, 2) | (2, 0)));
        cluster.start_machines(1).await?;
        sleep(Duration::from_secs(40)).await;
        let [node_shard_count, peer_shard_count] = [0, 2].map(|index| {
            let manifests = (0..64).filter_map(|shard| cluster.read_manifest(ShardId(shard)));
            manifests
                .filter(|manifest| manifest.owner == cluster.machines[index].get_incarnation())
                .count()
        });
        require(100 * peer_shard_count <= 115 * node_shard_count, || {
            format!(
                "the restarted node has {node_shard_count} shards, and its peer {peer_shard_count}"
            )
        })
    })
    .await
}

/// All nodes' PUTs that match `is_held` hang for 8 s, while only one node has commits. No node may be fenced.
pub async fn run_shared_hang_beside_idle_nodes(
    is_held: fn(&StoreRequest) -> bool,
) -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let script = async {
            sleep(Duration::from_secs(4)).await;
            let fault = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
                request.method == Method::Put && is_held(request)
            });
            sleep(Duration::from_secs(8)).await;
            drop(fault);
            sleep(Duration::from_secs(10)).await;
        };
        run_beside_writes(cluster, TOOL_MACHINE, script).await;
        cluster.require_no_fencing()
    })
    .await
}

pub async fn run_late_log_probes() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), check_late_log_probes).await
}

/// The responses to all PUTs under `log/` hang for 10 s. No probe may remain.
async fn check_late_log_probes(cluster: &std::rc::Rc<Cluster>) -> Result<(), Failure> {
    let script = async {
        sleep(Duration::from_secs(4)).await;
        let _hang = cluster.intercept_store(Phase::Response, Effect::Hold, |request| {
            request.is_request_for(Method::Put, "log/")
        });
        sleep(Duration::from_secs(10)).await;
    };
    run_beside_writes(cluster, TOOL_MACHINE, script).await;
    wait_for_probe_sweep(cluster).await
}

async fn wait_for_probe_sweep(cluster: &Cluster) -> Result<(), Failure> {
    sleep(Duration::from_secs(90)).await;
    let probe_count = cluster.store.list_objects("log/probe-").len();
    require(probe_count == 0, || format!("{probe_count} probes remain"))
}

/// Nodes that have written no probe must delete that of an earlier incarnation, and later their own too.
pub async fn run_orphaned_log_probes() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        cluster.store.replace_object("log/probe-0123456789abcdef", Some(Bytes::from_static(&[0])));
        wait_for_probe_sweep(cluster).await?;
        check_late_log_probes(cluster).await
    })
    .await
}

/// All heartbeats hang in a busy cluster, and an owner then loses the store. A write must succeed within 5 s.
pub async fn run_store_cut_during_heartbeat_hang() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 24), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        let script = async {
            sleep(Duration::from_secs(4)).await;
            let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
                request.is_request_for(Method::Put, "heartbeats/")
            });
            sleep(Duration::from_secs(1)).await;
            let _cut = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
                request.machine == index
            });
            let write = cluster.run_operation(Target::AnyExcept(index), OperationKind::Write, 0);
            measure_duration(write).await
        };
        let (outcome, duration) = run_beside_writes(cluster, index, script).await;
        require_success("a waiting write", [outcome])?;
        require_duration("the takeover", duration, Duration::from_secs(5))
    })
    .await
}

/// An owner of an idle cluster loses the store after all heartbeats have hung for 4 s. A write must succeed within 5 s.
pub async fn run_idle_store_cut_during_heartbeat_hang() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        sleep(Duration::from_secs(4)).await;
        let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.is_request_for(Method::Put, "heartbeats/")
        });
        sleep(Duration::from_secs(4)).await;
        let _cut = cluster
            .intercept_store(Phase::Request, Effect::Hold, move |request| request.machine == index);
        require_takeover_by_write(cluster, index).await
    })
    .await
}

/// An owner's log uploads and heartbeats hang beside idle nodes, but not its probes. A write must succeed within 5 s.
pub async fn run_hang_of_own_keys() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let index = cluster.find_owner(0)?.index;
        sleep(random::generate_duration(Duration::from_secs(4)..Duration::from_secs(5))).await;
        let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index
                && request.method == Method::Put
                && matches!(request.get_directory(), "log" | "heartbeats")
                && !request.key.contains(PROBE_NAME_PREFIX)
        });
        require_takeover_by_write(cluster, index).await
    })
    .await
}

/// An owner whose log uploads hang is replaced. It must not become ready again while the fault lasts.
pub async fn run_rejoin_with_hanging_log() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let _hang = cluster.hold_requests(owner.index, Method::Put, "log/");
        let write = cluster.run_operation(Target::AnyExcept(owner.index), OperationKind::Write, 0);
        require_success("a waiting write", [write.await])?;
        sleep(Duration::from_secs(5)).await;
        let is_ready = wait_until(Duration::from_secs(10), || owner.machine.is_ready()).await;
        require(!is_ready, || "the node has rejoined with a hanging log".to_owned())
    })
    .await
}

/// A write to database 0, whose owner `index` is impaired, must succeed within 5 s.
async fn require_takeover_by_write(
    cluster: &std::rc::Rc<Cluster>,
    index: usize,
) -> Result<(), Failure> {
    let write = cluster.run_operation(Target::AnyExcept(index), OperationKind::Write, 0);
    let (outcome, duration) = measure_duration(write).await;
    require_duration("the takeover", duration, Duration::from_secs(5))?;
    require_success("a waiting write", [outcome])
}

/// All nodes restart while the link between two of them is cut. They must be ready within 10 s.
pub async fn run_cold_start_during_cut(effect: Effect) -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 64, 1), async |cluster| {
        cluster.machines.iter().for_each(|machine| machine.kill());
        let _cuts =
            cluster.cut_links(effect, |source, target| matches!((source, target), (0, 2) | (2, 0)));
        let (result, duration) = measure_duration(cluster.start_machines(4)).await;
        result.and(require_duration("the cold start", duration, Duration::from_secs(10)))
    })
    .await
}

/// A cold start lists the packs. With slow listings, the only node must be ready within 5 s.
pub async fn run_cold_start_with_slow_listings(has_many_packs: bool) -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1024, 1), async |cluster| {
        let _delay = has_many_packs.then(|| cluster.delay_listing_of_all_packs());
        let delay = Effect::Delay(Duration::from_millis(100));
        let _fault = cluster
            .intercept_store(Phase::Request, delay, |request| request.method == Method::List);
        cluster.machines[0].kill();
        let (result, duration) = measure_duration(cluster.start_machines(1)).await;
        result.and(require_duration("the restart", duration, Duration::from_secs(5)))
    })
    .await
}

/// On all nodes alike, 60% of the GETs of packs hang, and all that a cold read needs. No node may blame itself.
pub async fn run_shared_hanging_downloads() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 12, 24);
    config.node.has_standbys = false;
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        cluster.machines.iter().for_each(|machine| machine.kill());
        cluster.start_machines(3).await?;
        let _fault = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            // Only a probe has epoch 0.
            let is_held = |pack: PackId| pack.epoch.0 > 0 || random::generate_bool(0.6);
            request.is_request_for(Method::Get, "layers/")
                && parse_pack_key(&request.key).is_some_and(is_held)
        });
        cluster
            .add_pending_operations(cluster.run_on_all_databases(Target::Any, OperationKind::Read));
        let is_any_unready = || cluster.machines.iter().any(|machine| !machine.is_ready());
        let was_unready = wait_until(Duration::from_secs(60), is_any_unready).await;
        require(!was_unready, || "a node has failed its health check".to_owned())
    })
    .await
}

/// The store rejects all but 100 listings in each second. The only node must still be ready within 5 s.
pub async fn run_cold_start_with_throttled_listings(has_many_packs: bool) -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1024, 1), async |cluster| {
        let _delay = has_many_packs.then(|| cluster.delay_listing_of_all_packs());
        let mut counts_by_second = BTreeMap::<u64, u32>::new();
        let _fault = cluster.intercept_store(Phase::Request, Effect::Fail, move |request| {
            if request.method != Method::List {
                return false;
            }
            let listing_count = counts_by_second.entry(get_time().as_secs()).or_default();
            *listing_count += 1;
            *listing_count > 100
        });
        cluster.machines[0].kill();
        let (result, duration) = measure_duration(cluster.start_machines(1)).await;
        result.and(require_duration("the restart", duration, Duration::from_secs(5)))
    })
    .await
}
