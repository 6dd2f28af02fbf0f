//! A seeded sequence of rounds, each with up to three overlapping faults.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::injection::Injection;
use crate::{FaultKind, Harness};

const MAX_FAULTS_PER_ROUND: usize = 3;
/// The other rounds begin while the cluster is still recovering.
const RECOVERY_PROBABILITY: f64 = 0.6;

#[derive(Clone, Debug, Default)]
pub struct ScheduleSummary {
    pub round_count: u64,
    /// The faults that affected a process, a transfer or a request.
    pub fault_counts: BTreeMap<FaultKind, u64>,
    /// The longest time from the end of a round until all nodes were healthy and all databases had
    /// committed.
    pub max_recovery_time: Duration,
}

pub struct Schedule {
    kinds: Vec<FaultKind>,
    /// Each kind leads one round before any leads another, so a short run has all of them.
    pending_kinds: Vec<FaultKind>,
    max_fault_duration: Duration,
    random: Xoshiro256PlusPlus,
    pub summary: ScheduleSummary,
}

impl Schedule {
    pub fn new(seed: u64, kinds: Vec<FaultKind>, max_fault_duration: Duration) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (pending_kinds, summary) = Default::default();
        Self { kinds, pending_kinds, max_fault_duration, random, summary }
    }

    /// Prints each fault to standard error. No fault remains afterwards.
    pub async fn run_round(&mut self, harness: &Harness) -> Result<()> {
        self.summary.round_count += 1;
        let mut nodes = harness.cluster.get_nodes();
        nodes.shuffle(&mut self.random);
        let mut injections = Vec::new();
        for (index, kind) in self.choose_kinds()?.into_iter().enumerate() {
            // Faults on processes need distinct nodes. The others may share a victim with them.
            let node_index =
                if kind.controls_process() { index } else { self.random.random_range(0..=index) };
            let Some(node) = nodes.get(node_index).cloned() else { continue };
            let delay = self.max_fault_duration.mul_f64(self.random.random_range(0.0..0.3));
            let duration = self.max_fault_duration.mul_f64(self.random.random_range(0.02..1.0));
            let random = Xoshiro256PlusPlus::from_rng(&mut self.random);
            injections
                .push(run_injection(Injection { harness, kind, node, duration, random }, delay));
        }
        for kind in try_join_all(injections).await?.into_iter().flatten() {
            *self.summary.fault_counts.entry(kind).or_default() += 1;
        }
        harness.check_processes()?;
        if self.random.random_bool(RECOVERY_PROBABILITY) {
            self.wait_for_recovery(harness).await?;
        }
        Ok(())
    }

    /// Waits until all nodes are healthy and all databases commit, without any restart.
    pub async fn wait_for_recovery(&mut self, harness: &Harness) -> Result<()> {
        let start_time = harness.get_elapsed_time();
        harness.cluster.wait_until_healthy().await?;
        harness.commit_to_all_databases(&harness.cluster.get_nodes()).await?;
        let recovery_time = harness.get_elapsed_time() - start_time;
        eprintln!("{} recovered after {recovery_time:.1?}", format_time(harness));
        self.summary.max_recovery_time = self.summary.max_recovery_time.max(recovery_time);
        Ok(())
    }

    fn choose_kinds(&mut self) -> Result<Vec<FaultKind>> {
        if self.pending_kinds.is_empty() {
            self.pending_kinds = self.kinds.clone();
            self.pending_kinds.shuffle(&mut self.random);
        }
        let mut kinds = vec![self.pending_kinds.pop().context("the schedule has no fault kinds")?];
        for _ in 1..self.random.random_range(1..=MAX_FAULTS_PER_ROUND) {
            let kind = *self.kinds.choose(&mut self.random).expect("kinds is not empty");
            if kinds.iter().all(|other| is_compatible(kind, *other)) {
                kinds.push(kind);
            }
        }
        Ok(kinds)
    }
}

fn is_compatible(first: FaultKind, second: FaultKind) -> bool {
    let kinds = [first, second];
    let controls_all_processes =
        kinds.contains(&FaultKind::KillAll) && kinds.iter().all(|kind| kind.controls_process());
    !controls_all_processes && kinds != [FaultKind::StoreOutage; 2]
}

async fn run_injection(injection: Injection<'_>, delay: Duration) -> Result<Option<FaultKind>> {
    sleep(delay).await;
    let Injection { harness, kind, duration, .. } = injection;
    let node_index = injection.node.index;
    eprintln!("{} {kind:?} for {duration:.1?}, node {node_index}", format_time(harness));
    Ok(injection.run().await?.then_some(kind))
}

/// Has the time of the nodes' logs and that of the history.
fn format_time(harness: &Harness) -> String {
    let elapsed_s = harness.get_elapsed_time().as_secs_f64();
    format!("{} {elapsed_s:8.3} s", humantime::format_rfc3339_millis(SystemTime::now()))
}
