//! Chooses the machine and the moment of a fault.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::client::Target;
use crate::cluster::Cluster;
use crate::environment::{Effect, Interception, Method, Phase, StoreRequest};
use crate::executor::{random, run_with_timeout, wait_until};
use crate::machine::Machine;

const TRIGGER_TIMEOUT: Duration = Duration::from_millis(1500);

/// The requests with which the protocol makes progress.
pub const REQUEST_CLASSES: &[(Method, &str)] = &[
    (Method::Put, "log/"),
    (Method::Put, "blobs/"),
    (Method::Put, "segments/"),
    (Method::Put, "nodes/"),
    (Method::Put, "layers/"),
    (Method::Put, "shards/"),
    (Method::Get, "nodes/"),
    (Method::Get, "shards/"),
    (Method::Get, "segments/"),
    (Method::Get, "layers/"),
    (Method::List, ""),
    (Method::Delete, ""),
];

pub fn choose_phase() -> Phase {
    random::choose_item(&[Phase::Request, Phase::Response])
}

impl Cluster {
    pub(super) fn choose_machine(&self) -> Rc<Machine> {
        random::choose_item(&self.machines)
    }

    pub(super) fn choose_running_machine(&self) -> Rc<Machine> {
        match &self.get_running_machines()[..] {
            [] => self.choose_machine(),
            machines => random::choose_item(machines),
        }
    }

    /// Holds the next store request that matches `filter`, and returns the machine that sent it.
    pub(super) async fn hold_next_request(
        &self,
        filter: impl Fn(&StoreRequest) -> bool + Send + 'static,
    ) -> Option<(Rc<Machine>, Interception)> {
        let sender = Arc::new(OnceLock::new());
        let first_sender = sender.clone();
        let interception = self.intercept_store(choose_phase(), Effect::Hold, move |request| {
            filter(request) && first_sender.set(request.machine).is_ok()
        });
        run_with_timeout(TRIGGER_TIMEOUT, interception.wait_for_match()).await?;
        Some((self.machines.get(*sender.get()?)?.clone(), interception))
    }

    /// Chooses a busy machine: often one that is in the middle of a store request of a random
    /// class, which then stays in flight until the returned interceptions end.
    pub(super) async fn choose_victim(self: &Rc<Self>) -> (Rc<Machine>, Vec<Interception>) {
        self.start_operations(Target::Any);
        let (method, prefix) = random::choose_item(REQUEST_CLASSES);
        if random::generate_bool(0.6)
            && let Some((machine, interception)) =
                self.hold_next_request(move |request| request.is_request_for(method, prefix)).await
        {
            return (machine, Vec::from_iter(random::generate_bool(0.5).then_some(interception)));
        }
        (self.choose_running_machine(), Vec::new())
    }
}

/// Pauses the machine's process after a random number of steps.
pub async fn pause_at_random_step(machine: &Machine) {
    let Some(process) = machine.get_process().map(|process| process.id) else { return };
    let max_step_count = random::choose_item(&[1, 8, 64, 256]);
    process.pause_after(random::generate_integer(0..max_step_count));
    wait_until(Duration::from_millis(100), || process.is_paused()).await;
    process.pause_after(0);
}
