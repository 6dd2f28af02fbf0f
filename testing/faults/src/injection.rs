//! The faults of a random schedule, each from its injection to its removal.

use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{CacheState, LinkState, Node};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::Harness;

const SIGTERM: i32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, then a restart with or without the cache
    Kill,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// SIGTERM, then a restart
    Terminate,
    /// SIGKILL of all nodes, then a restart
    KillAll,
    /// No traffic between one node and its peers
    Partition,
    /// Some links of one node are blocked, in one direction or for responses only
    PartialPartition,
    /// One node cannot reach the store
    StoreCut,
    /// One node can reach neither the store nor its peers
    Isolation,
    /// No node can reach the store
    StoreOutage,
    /// Some requests are applied, and then lose their response or get status 500
    LostResponses,
    /// Some writes and deletions are applied seconds later
    LateWrites,
    /// Some requests get status 409, 500 or 503
    StoreErrors,
    /// Listings are shuffled, with 3 keys per page
    ShortListings,
    /// One class of uploads is suspended until the fault ends
    HeldUploads,
}

impl FaultKind {
    pub fn requires_test_store(self) -> bool {
        self >= Self::StoreCut
    }

    pub(crate) fn controls_process(self) -> bool {
        self <= Self::KillAll
    }
}

/// One fault. `node` is the victim of those kinds that have one.
pub(crate) struct Injection<'a> {
    pub harness: &'a Harness,
    pub kind: FaultKind,
    pub node: Arc<Node>,
    pub duration: Duration,
    pub random: Xoshiro256PlusPlus,
}

impl Injection<'_> {
    /// Injects and removes the fault. Returns whether it affected a process, a transfer or a request.
    pub async fn run(mut self) -> Result<bool> {
        let caller = self.node.access_key_id.clone();
        match self.kind {
            FaultKind::Kill | FaultKind::Terminate | FaultKind::KillAll => {
                self.restart_nodes().await
            }
            FaultKind::Pause => {
                self.node.pause();
                sleep(self.duration).await;
                self.node.resume();
                Ok(true)
            }
            FaultKind::Partition | FaultKind::PartialPartition => {
                let links = self.choose_blocked_links();
                Ok(self.block_links(links).await)
            }
            FaultKind::StoreCut => {
                let fault = self.choose_cut().with_caller(caller);
                self.inject_store_faults(vec![fault]).await
            }
            FaultKind::Isolation => {
                let (links, fault) =
                    (self.choose_blocked_links(), self.choose_cut().with_caller(caller));
                let (has_blocked, has_triggered) =
                    tokio::join!(self.block_links(links), self.inject_store_faults(vec![fault]));
                Ok(has_triggered? && has_blocked)
            }
            FaultKind::StoreOutage => {
                let fault = self.choose_cut();
                self.inject_store_faults(vec![fault]).await
            }
            FaultKind::LostResponses => {
                let faults = self.build_intermittent([
                    FaultEffect::LoseResponse,
                    FaultEffect::FailAfterApplying,
                ]);
                self.inject_store_faults(faults).await
            }
            FaultKind::LateWrites => {
                let delay_ms = self.random.random_range(50..15_000);
                let faults = self.build_intermittent([FaultEffect::ApplyLate { delay_ms }]);
                let faults = [RequestKind::Put, RequestKind::Delete]
                    .map(|kind| faults[0].clone().with_kind(kind));
                self.inject_store_faults(faults.into()).await
            }
            FaultKind::StoreErrors => {
                let effects =
                    [FaultEffect::Conflict, FaultEffect::InternalError, FaultEffect::SlowDown];
                let faults = self.build_intermittent(effects);
                self.inject_store_faults(faults).await
            }
            FaultKind::ShortListings => {
                let fault = Fault::new(FaultEffect::ShuffleListing { page_size: 3 });
                self.inject_store_faults(vec![fault]).await
            }
            FaultKind::HeldUploads => {
                use KeyClass::{Blobs, Heartbeats, Layers, Log, Nodes, Segments, Shards};
                let class = self.choose(&[Log, Blobs, Segments, Layers, Shards, Nodes, Heartbeats]);
                let mut fault = Fault::new(FaultEffect::Hold)
                    .with_kind(RequestKind::Put)
                    .with_class(class)
                    .with_probability(self.choose(&[0.3, 1.0]));
                fault.caller = self.random.random_bool(0.5).then_some(caller);
                self.inject_store_faults(vec![fault]).await
            }
        }
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).expect("options is not empty")
    }

    fn choose_cut(&mut self) -> Fault {
        use FaultEffect::{Hang, Hold, Refuse, SlowDown};
        Fault::new(self.choose(&[Hang, Hold, Refuse, SlowDown]))
    }

    fn build_intermittent<const N: usize>(&mut self, effects: [FaultEffect; N]) -> Vec<Fault> {
        let probability = self.choose(&[0.01, 0.05, 0.2]);
        effects.map(|effect| Fault::new(effect).with_probability(probability)).into()
    }

    fn choose_blocked_links(&mut self) -> Vec<(usize, usize, LinkState)> {
        let victim = self.node.index;
        let peers = (0..self.harness.cluster.get_nodes().len()).filter(|index| *index != victim);
        let outgoing = peers.clone().map(|peer| (victim, peer));
        let incoming = peers.map(|peer| (peer, victim));
        let (links, state): (Vec<_>, _) = if self.kind == FaultKind::PartialPartition {
            let links = match self.random.random_range(0..3) {
                0 => outgoing.collect(),
                1 => incoming.collect(),
                _ => outgoing.chain(incoming).filter(|_| self.random.random()).collect(),
            };
            (links, self.choose(&[LinkState::Blocked, LinkState::ResponsesBlocked]))
        } else {
            (outgoing.chain(incoming).collect(), LinkState::Blocked)
        };
        links.into_iter().map(|(source, target)| (source, target, state)).collect()
    }

    async fn block_links(&self, links: Vec<(usize, usize, LinkState)>) -> bool {
        let network = self.harness.cluster.get_network();
        let initial_count = network.get_blocked_transfer_count();
        for &(source, target, state) in &links {
            network.set_link_state(source, target, state);
        }
        sleep(self.duration).await;
        for &(source, target, _) in &links {
            network.set_link_state(source, target, LinkState::Connected);
        }
        network.get_blocked_transfer_count() > initial_count
    }

    async fn inject_store_faults(&self, faults: Vec<Fault>) -> Result<bool> {
        let (store, workload) = (self.harness.cluster.get_store(), &self.harness.workload);
        let is_outage = self.kind == FaultKind::StoreOutage;
        let mut ids = Vec::new();
        for fault in faults {
            ids.push(store.add_fault(fault).await?);
        }
        if is_outage {
            workload.record_store_outage_start();
        }
        sleep(self.duration).await;
        if is_outage {
            workload.record_store_outage_end();
        }
        let mut trigger_count = 0;
        for id in ids {
            trigger_count += store.get_trigger_count(id).await?;
            store.remove_fault(id).await?;
        }
        Ok(trigger_count > 0)
    }

    async fn restart_nodes(&mut self) -> Result<bool> {
        let cluster = &self.harness.cluster;
        let cache_state = self.choose(&[CacheState::Kept, CacheState::Deleted]);
        self.node.check_process()?;
        match self.kind {
            FaultKind::KillAll => {
                self.harness.check_processes()?;
                cluster.kill_all_nodes();
                sleep(self.duration / 4).await;
                cluster.start_stopped_nodes(cache_state).await?;
                return Ok(true);
            }
            FaultKind::Terminate => {
                // SIGTERM itself ends a process that has not installed its handler yet.
                let status = self.node.terminate().await?;
                let is_expected = status.success() || status.signal() == Some(SIGTERM);
                ensure!(is_expected, "node {} ended its drain with {status}", self.node.index);
            }
            _ => self.node.kill(),
        }
        sleep(self.duration).await;
        self.node.start(cache_state).await?;
        Ok(true)
    }
}
