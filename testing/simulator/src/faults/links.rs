//! Faults of the connections between peers and to the store.

use std::rc::Rc;

use super::trigger::{REQUEST_CLASSES, choose_phase};
use super::{end_interceptions, generate_fault_duration};
use crate::client::Target;
use crate::cluster::Cluster;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, sleep};

fn choose_effect() -> Effect {
    let delay = random::generate_log_uniform_duration(32..2048);
    random::choose_item(&[Effect::Hold, Effect::Hold, Effect::Fail, Effect::Delay(delay)])
}

impl Cluster {
    pub(super) async fn partition_peers(self: &Rc<Self>) {
        let (machine, mut interceptions) = self.choose_victim().await;
        let index = machine.index;
        // Bit `i` of `side` is set for the machines on the victim's side.
        let side = if random::generate_bool(0.6) { 0 } else { random::generate_u64() } | 1 << index;
        let (cuts_outbound, cuts_inbound) =
            random::choose_item(&[(true, true), (true, false), (false, true)]);
        interceptions.extend(self.cut_links(choose_effect(), move |source, target| {
            match (side >> source & 1, side >> target & 1) {
                (1, 0) => cuts_outbound,
                (0, 1) => cuts_inbound,
                _ => false,
            }
        }));
        self.wait_for_fault_end(index).await;
        end_interceptions(interceptions);
    }

    pub(super) async fn cut_machine_from_store(self: &Rc<Self>) {
        let (machine, mut interceptions) = self.choose_victim().await;
        let index = machine.index;
        let is_cut = move |request: &crate::environment::StoreRequest| request.machine == index;
        interceptions.push(self.intercept_store(choose_phase(), choose_effect(), is_cut));
        self.wait_for_fault_end(index).await;
        end_interceptions(interceptions);
    }

    /// A node that loses only its heartbeats is replaced while it continues to work.
    pub(super) async fn isolate_machine(self: &Rc<Self>) {
        let (machine, mut interceptions) = self.choose_victim().await;
        let index = machine.index;
        let prefixes: &[&str] =
            random::choose_item(&[&[""][..], &["heartbeats/"], &["heartbeats/", "nodes/"]]);
        interceptions.extend(self.cut_from_peers(index));
        interceptions.push(self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index && prefixes.iter().any(|p| request.key.starts_with(p))
        }));
        self.wait_for_fault_end(index).await;
        end_interceptions(interceptions);
    }

    pub(super) async fn interrupt_store(self: &Rc<Self>) {
        let (machine, mut interceptions) = self.choose_victim().await;
        let effect = random::choose_item(&[Effect::Hold, Effect::Fail]);
        interceptions.push(self.intercept_store(choose_phase(), effect, |_| true));
        self.workload.record_store_outage_start();
        self.wait_for_fault_end(machine.index).await;
        self.workload.record_store_outage_end();
        end_interceptions(interceptions);
    }

    pub(super) async fn delay_object_class(self: &Rc<Self>) {
        let (method, prefix) = random::choose_item(REQUEST_CLASSES);
        let machine = random::generate_bool(0.5).then(|| self.choose_running_machine().index);
        let probability = random::choose_item(&[0.3, 0.7, 1.0]);
        let interception = self.intercept_store(choose_phase(), choose_effect(), move |request| {
            request.is_request_for(method, prefix)
                && machine.is_none_or(|index| index == request.machine)
                && random::generate_bool(probability)
        });
        self.start_operations(Target::Any);
        sleep(generate_fault_duration()).await;
        end_interceptions(vec![interception]);
    }

    pub(super) async fn delay_one_request(self: &Rc<Self>) {
        let prefix = random::choose_item(&["log/", "nodes/", "shards/", "segments/", "layers/"]);
        let method = random::choose_item(&[Method::Put, Method::Put, Method::Delete]);
        self.start_operations(Target::Any);
        let _held_request = self.hold_next_request(move |r| r.is_request_for(method, prefix)).await;
        sleep(random::generate_log_uniform_duration(512..4096)).await;
    }
}
