//! Partitions between zones, in which the side with a log quorum keeps the main bucket.

use std::time::Duration;

use flotilla_checker::{OperationKind, Rule};
use flotilla_format::keys::NODE_PREFIX;

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase, ZONE_COUNT};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

const TAKEOVER_LIMIT: Duration = Duration::from_secs(5);

/// One zone is cut off. It may have a minority, half or a majority of the nodes, and the lowest address. The side with
/// a log quorum must serve all databases, also after a restart of its nodes.
pub async fn run_zone_partition() -> Result<(), Failure> {
    let indexes: &[usize] = random::choose_item(&[
        &[0, 1][..],
        &[0, 1, 2],
        &[0, 1, 2, 3],
        &[0, 1, 3, 6],
        &[0, 1, 3, 6, 9],
        &[0, 1, 2, 3, 4, 5],
    ]);
    let mut config = ClusterConfig::new(indexes[indexes.len() - 1] + 1, 12, 12).with_zones();
    let (zone, has_one_bucket) = (random::choose_item(&[0, 0, 1]), random::generate_bool(0.2));
    if has_one_bucket {
        config.log_bucket_numbers = Some(vec![zone]);
    }
    run_script(config, async |cluster| {
        for machine in cluster.machines.iter().filter(|machine| !indexes.contains(&machine.index)) {
            machine.shut_down().await;
        }
        if random::generate_bool(0.5) {
            cluster.store.profile.lock().main_bucket_delay =
                Duration::from_millis(35)..Duration::from_millis(50);
        }
        sleep(random::generate_duration(Duration::from_secs(3)..Duration::from_secs(4))).await;
        let is_inside = move |machine: usize| machine % ZONE_COUNT == zone;
        let (survivors, others): (Vec<_>, Vec<_>) = (cluster.get_running_machines().into_iter())
            .partition(|machine| is_inside(machine.index) == has_one_bucket);
        let list_incarnations = || Vec::from_iter(survivors.iter().map(|m| m.get_incarnation()));
        let (incarnations, target) = (list_incarnations(), Target::Only(survivors[0].index));

        let effect = random::choose_item(&[Effect::Hold, Effect::Fail]);
        let mut cuts = Vec::new();
        let (cuts_peers, cuts_main_bucket) =
            random::choose_item(&[(true, false), (true, false), (true, true), (false, false)]);
        if cuts_peers {
            cuts.extend(cluster.cut_links(effect, move |a, b| is_inside(a) != is_inside(b)));
        }
        cuts.push(cluster.intercept_store(Phase::Request, effect, move |request| {
            match request.get_bucket_zone() {
                Some(bucket_zone) => (bucket_zone == zone) != is_inside(request.machine),
                None => cuts_main_bucket && is_inside(request.machine) != has_one_bucket,
            }
        }));
        let (result, duration) = measure_duration(cluster.write_all_databases(target)).await;
        let result =
            result.and(require_duration("a write after the cut", duration, TAKEOVER_LIMIT));
        result.map_err(|failure| Failure {
            violated_rules: [Rule::Availability].into(),
            ..failure
        })?;
        sleep(TAKEOVER_LIMIT).await;
        let record_count = cluster.store.list_objects(NODE_PREFIX).len();
        sleep(4 * TAKEOVER_LIMIT).await;
        require(list_incarnations() == incarnations, || "a survivor was fenced".to_owned())?;
        require(cluster.store.list_objects(NODE_PREFIX).len() <= record_count, || {
            "nodes are still being replaced".to_owned()
        })?;
        require(cuts_main_bucket || !others.iter().any(|m| m.is_ready()), || {
            "a node without a quorum is ready".to_owned()
        })?;

        for machine in &survivors {
            machine.kill();
            machine.start();
        }
        wait_for_condition("a restart in the partition", || survivors[0].is_ready()).await?;
        cluster.write_all_databases(target).await?;
        drop(cuts);
        wait_for_condition("the return of the zone", || others.iter().all(|m| m.is_ready())).await
    })
    .await
}

/// The zones lose each other and all log buckets, and then get the buckets back. Only the tie-breaker decides then.
pub async fn run_partition_with_shared_outage() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 4, 4).with_zones(), async |cluster| {
        let incarnations = cluster.list_incarnations();
        let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |r| r.bucket.is_some());
        let cuts = cluster.cut_from_peers(1);
        sleep(random::generate_duration(TAKEOVER_LIMIT..2 * TAKEOVER_LIMIT)).await;
        require(cluster.list_incarnations() == incarnations, || "a node was fenced".to_owned())?;
        drop(outage);
        cluster.write_all_databases(Target::Only(0)).await?;
        drop(cuts);
        require(cluster.machines[0].get_incarnation() == incarnations[0], || {
            "the node with the lowest address was fenced".to_owned()
        })
    })
    .await
}

/// A node without commits loses all requests to the log buckets, or only its reads. It still reaches its peers.
pub async fn run_reads_without_log_quorum() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 3, 3).with_zones(), async |cluster| {
        let (index, spares_uploads) = (cluster.find_owner(0)?.index, random::generate_bool(0.5));
        cluster.store.profile.lock().reconnection_probability = 0.0;
        let _cut = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index
                && request.bucket.is_some()
                && (request.method == Method::Get || !spares_uploads)
        });
        let read = cluster.run_operation(Target::AnyExcept(index), OperationKind::Read, 0);
        let (outcome, duration) = measure_duration(read).await;
        require_success("a read", [outcome]).and(require_duration(
            "a read",
            duration,
            TAKEOVER_LIMIT,
        ))
    })
    .await
}
