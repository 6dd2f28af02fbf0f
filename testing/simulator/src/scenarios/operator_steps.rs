//! Random faults, with a copy of the main bucket, an abandonment of log buckets, and attempts to add those again.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;

use super::random_faults::{draw_cluster_config, run_fault_phase, start_random_cluster};
use crate::cluster::Cluster;
use crate::environment::{CopyOptions, Effect, Phase, ZONE_COUNT};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::faults::COPY_LOG_BUCKETS;
use crate::statistics::count_event;

pub async fn run_random_operator_steps() -> Result<(), Failure> {
    let mut config = draw_cluster_config();
    config.log_bucket_numbers = Some((0..random::choose_item(&[1, 3, 3])).collect());
    let cluster = start_random_cluster(config).await?;
    join(run_fault_phase(&cluster, true, &[]), run_node_on_copy(&cluster)).await.1?;
    replace_abandoned_buckets(&cluster).await?;
    cluster.wait_for_pending_operations().await;
    run_fault_phase(&cluster, true, &[]).await;
    cluster.verify().await
}

async fn run_node_on_copy(cluster: &Cluster) -> Result<(), Failure> {
    sleep(random::generate_log_uniform_duration(16..8192)).await;
    let log_bucket_numbers = COPY_LOG_BUCKETS.into();
    let options =
        CopyOptions { main_name: "s3://copy", log_bucket_numbers, allows_adoption: false };
    let copy = cluster.create_copy_node(options);
    copy.machine.start();
    sleep(random::generate_log_uniform_duration(4096..32_768)).await;
    copy.require_no_foreign_write()
}

/// One of three buckets may be abandoned at any time. Before a quorum is, the nodes move all commits to the main bucket.
async fn replace_abandoned_buckets(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    let list_numbers = || {
        let entries = cluster.read_log_bucket_registry().unwrap_or_default().current;
        Vec::from_iter(entries.iter().filter_map(|e| e.get_name()["s3://".len()..].parse().ok()))
    };
    let keeps_quorum = list_numbers().len() == ZONE_COUNT
        && cluster.destroyed_buckets.borrow().is_empty()
        && random::generate_bool(0.5);
    if !keeps_quorum {
        cluster.machines.iter().for_each(|machine| machine.start());
        cluster.wait_for_pending_operations().await;
        sleep(Duration::from_secs(40) + 4 * cluster.config.node.snapshot_period).await;
    }
    cluster.machines.iter().for_each(|machine| machine.kill());
    // A change of the registry may still be in flight.
    sleep(Duration::from_secs(35)).await;
    let mut numbers: Vec<usize> = list_numbers();
    let mut abandoned = numbers.clone();
    random::shuffle_items(&mut abandoned);
    abandoned.truncate(if keeps_quorum { 1 } else { random::generate_integer(2..4) });
    let destroyed_numbers = cluster.destroyed_buckets.take().into_keys();
    abandoned
        .extend(destroyed_numbers.filter(|number| !abandoned.contains(number)).collect::<Vec<_>>());
    let create_outage = |number: usize| {
        cluster.intercept_store(Phase::Request, Effect::Hold, move |r| r.bucket == Some(number))
    };
    let outages: Vec<_> = abandoned.iter().map(|number| create_outage(*number)).collect();
    // Background faults can make a silent bucket answer with an error, or delay a working one.
    let profile = cluster.store.profile.lock().clone();
    cluster.stop_background_faults();
    cluster.abandon_buckets(&abandoned).await?;
    if !keeps_quorum {
        count_event("operator.quorum_abandonment");
        cluster.run_repair().await;
        cluster.repair_findings.take();
    }
    *cluster.store.profile.lock() = profile;

    // The buckets return, and nodes start with them.
    drop(outages);
    cluster.destroyed_buckets.borrow_mut().extend(abandoned.iter().map(|number| (*number, None)));
    let first_number =
        cluster.get_log_bucket_numbers().iter().chain(&numbers).max().unwrap_or(&0) + 1;
    cluster.set_log_bucket_numbers(numbers.clone());
    cluster.machines.iter().for_each(|machine| machine.start());
    sleep(Duration::from_secs(2)).await;
    require(!list_numbers().iter().any(|number| abandoned.contains(number)), || {
        "an abandoned bucket has been added again".to_owned()
    })?;
    for number in numbers.iter_mut().filter(|number| abandoned.contains(number)) {
        *number = first_number.next_multiple_of(ZONE_COUNT) + *number % ZONE_COUNT;
    }
    numbers.sort_by_key(|number| number % ZONE_COUNT);
    cluster.set_log_bucket_numbers(numbers);
    Ok(())
}
