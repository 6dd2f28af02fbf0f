//! Every kind of fault in one continuing load. Failures and moves must end once their cause has.

use std::time::Duration;

use super::load::{CLIENT_TIMEOUT, Load, LoadConfig, run_under_load};
use super::{SCALED_LOAD, restart_nodes_in_turn};
use crate::environment::{Effect, Phase};
use crate::executor::{get_time, random, sleep};
use crate::failure::{Failure, require};
use crate::statistics::{count_event, get_statistics};

const LINK_RATIOS: [f64; 4] = [1.3, 2.0, 4.0, 10.0];
const STEADY_DURATION: Duration = Duration::from_secs(40);
const DOWNTIME: Duration = Duration::from_secs(10);
const STORE_OUTAGE_DURATION: Duration = Duration::from_secs(5);
const DOUBLE_LOAD_DURATION: Duration = Duration::from_secs(10);
/// The part of the recovery time that does not depend on bytes: detection, round trips and balancing rounds.
const BASE_RECOVERY_TIME: Duration = Duration::from_secs(15);
/// The cluster has recovered after this long without a failure or a move. A commit that hangs fails within it.
const STABLE_DURATION: Duration = CLIENT_TIMEOUT.saturating_add(Duration::from_secs(1));
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn run_fault_sequence(scales_base_load: bool) -> Result<(), Failure> {
    let link_ratio = random::choose_item(&LINK_RATIOS);
    let node_count = random::choose_item(&[3, 3, 3, 6]);
    count_event(&format!("load.link_ratio_{link_ratio}"));
    let insert_share = random::choose_item(&[0.4, 0.8]);
    let config = LoadConfig {
        node_count,
        insert_share,
        link_ratio,
        database_bytes: 100_000,
        scales_base_load,
        ..SCALED_LOAD
    };
    run_under_load(config, async |load| {
        let cluster = &load.cluster;
        sleep(STEADY_DURATION).await;
        load.require_no_failure()?;

        for victim_count in 1..=node_count / 3 {
            kill_and_return_nodes(load, victim_count).await?;
        }

        restart_nodes_in_turn(cluster).await?;
        wait_until_stable(load, "the rolling restart", compute_rebalancing_time(load)).await?;

        let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(STORE_OUTAGE_DURATION).await;
        outage.discard_messages();
        wait_until_stable(
            load,
            "the store outage",
            compute_upload_time(load, STORE_OUTAGE_DURATION),
        )
        .await?;

        load.rate_factor.set(2);
        sleep(DOUBLE_LOAD_DURATION).await;
        load.rate_factor.set(1);
        wait_until_stable(load, "the double load", compute_upload_time(load, DOUBLE_LOAD_DURATION))
            .await?;

        require_no_relapse(load).await
    })
    .await
}

/// Links of 1.3 times the demand get twice the load for 10 s. Each commit must succeed or be refused before its
/// client's timeout.
pub async fn run_overload_of_nearly_full_links() -> Result<(), Failure> {
    let config = LoadConfig {
        database_bytes: 100_000,
        insert_share: 0.8,
        link_ratio: LINK_RATIOS[0],
        ..SCALED_LOAD
    };
    run_under_load(config, async |load| {
        sleep(STEADY_DURATION).await;
        load.require_no_failure()?;
        load.rate_factor.set(2);
        sleep(DOUBLE_LOAD_DURATION).await;
        load.rate_factor.set(1);
        sleep(STEADY_DURATION).await;
        let outcomes = load.outcomes.borrow();
        require(outcomes.longest_commit < CLIENT_TIMEOUT, || {
            format!("commits have timed out: {outcomes:?}")
        })
    })
    .await
}

async fn kill_and_return_nodes(load: &Load, victim_count: usize) -> Result<(), Failure> {
    let LoadConfig { node_count, link_ratio, .. } = load.config;
    let mut victims = load.cluster.machines.clone();
    random::shuffle_items(&mut victims);
    for victim in &victims[..victim_count] {
        victim.kill();
        victim.disk.erase();
    }
    // If the survivors' links cannot carry the load, the cause of refusals lasts until the return.
    let mut transfer_time = Duration::ZERO;
    if link_ratio * (node_count - victim_count) as f64 / node_count as f64 >= LINK_RATIOS[0] {
        wait_until_stable(load, &format!("the kill of {victim_count} nodes"), Duration::ZERO)
            .await?;
    } else {
        sleep(DOWNTIME).await;
        transfer_time =
            compute_upload_time(load, DOWNTIME * victim_count as u32 / node_count as u32);
    }
    load.cluster.start_machines(node_count).await?;
    transfer_time += compute_rebalancing_time(load);
    wait_until_stable(load, &format!("the return of {victim_count} nodes"), transfer_time).await
}

/// Returns the time in which the links' spare rate carries `load_duration` of the demand.
fn compute_upload_time(load: &Load, load_duration: Duration) -> Duration {
    load_duration.div_f64(load.config.link_ratio - 1.0)
}

/// Returns the time in which a node downloads its share of all payload that was written so far.
fn compute_rebalancing_time(load: &Load) -> Duration {
    let config = &load.config;
    let written_bytes = config.get_payload_rate() * (get_time() - load.start_time).as_secs_f64();
    let initial_bytes = (config.databases_per_node * config.database_bytes) as f64;
    Duration::from_secs_f64((initial_bytes + written_bytes) / config.get_link_rate())
}

/// Returns the numbers of failed commits and of shard moves so far.
fn count_disruptions(load: &Load) -> (u64, u64) {
    (load.outcomes.borrow().failure_count, get_statistics().get_count("flotilla_shard_moves_total"))
}

/// Fails if, later than `BASE_RECOVERY_TIME + transfer_time` from now, a commit fails, a shard moves, or
/// a running node has less than half of its share of the shards.
async fn wait_until_stable(
    load: &Load,
    cause: &str,
    transfer_time: Duration,
) -> Result<(), Failure> {
    let (start_time, initial_counts) = (get_time(), count_disruptions(load));
    let (mut recovery_time, mut counts) = (Duration::ZERO, initial_counts);
    let limit = BASE_RECOVERY_TIME + transfer_time;
    let describe_progress = |counts: (u64, u64), shard_counts: &[u32]| {
        let (failure_count, move_count) =
            (counts.0 - initial_counts.0, counts.1 - initial_counts.1);
        format!(
            "{failure_count} failed commits, {move_count} moves, shards {shard_counts:?}, link ratio {}, {:?}",
            load.config.link_ratio,
            load.outcomes.borrow()
        )
    };
    loop {
        sleep(POLL_INTERVAL).await;
        let elapsed_time = get_time() - start_time;
        let machines = load.cluster.get_running_machines();
        let shard_counts: Vec<_> =
            machines.iter().map(|machine| machine.get_shard_count()).collect();
        let is_balanced = shard_counts.iter().all(|count| 2 * count >= load.config.shards_per_node);
        let previous_counts = std::mem::replace(&mut counts, count_disruptions(load));
        if counts != previous_counts || !is_balanced {
            recovery_time = elapsed_time;
        }
        require(recovery_time <= limit, || {
            format!(
                "no recovery within {limit:.1?} of {cause}: {}",
                describe_progress(counts, &shard_counts)
            )
        })?;
        if elapsed_time >= recovery_time + STABLE_DURATION {
            tracing::info!(
                ?recovery_time,
                ?limit,
                "recovered from {cause}: {}",
                describe_progress(counts, &shard_counts)
            );
            return Ok(());
        }
    }
}

/// The load of a shard varies by chance, which may justify one move for each node.
async fn require_no_relapse(load: &Load) -> Result<(), Failure> {
    load.outcomes.take();
    let (_, initial_move_count) = count_disruptions(load);
    sleep(STEADY_DURATION).await;
    load.require_no_failure()?;
    let move_count = count_disruptions(load).1 - initial_move_count;
    require(move_count <= load.config.node_count as u64, || {
        format!("{move_count} shards moved in {STEADY_DURATION:?} after the last recovery")
    })
}
