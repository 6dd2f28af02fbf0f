//! The faults that the random scenario draws from. Each ends by itself.

mod damage;
mod links;
mod operator;
mod processes;
mod repair;
mod trigger;
mod zones;

use std::rc::Rc;
use std::time::Duration;

use crate::client::Target;
use crate::cluster::Cluster;
use crate::environment::Interception;
use crate::executor::{random, sleep};
use crate::statistics::count_event;

pub use operator::COPY_LOG_BUCKETS;
pub use processes::seal_from_outside;
pub use repair::RepairFindings;
pub use zones::ZoneFault;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    Crash,
    /// A crash that closes no connection.
    PowerLoss,
    /// A crash, and then a crash or pause of a node that takes over.
    CascadedCrash,
    ClusterRestart,
    Pause,
    /// A stopped, slow, fast or jumping monotonic clock.
    MonotonicClock,
    WallClock,
    Drain,
    Join,
    /// One or two sealers fence a healthy node.
    WrongSuspicion,
    PeerPartition,
    StoreCut,
    /// A cut from the peers, and from all or part of the store.
    Isolation,
    StoreOutage,
    /// Requests for one kind of object are held, delayed or failed.
    ObjectClassDelay,
    /// One request is held for seconds.
    RequestDelay,
    /// `flotilla repair --yes` runs.
    Repair,
}

impl Cluster {
    /// Injects `fault`, and returns when it has ended.
    pub async fn inject_fault(self: &Rc<Self>, fault: Fault) {
        tracing::info!("injecting {fault}");
        count_event(&format!("fault.{fault}"));
        match fault {
            Fault::Crash => self.crash_machine(false).await,
            Fault::PowerLoss => self.crash_machine(true).await,
            Fault::CascadedCrash => self.crash_machines_in_cascade().await,
            Fault::ClusterRestart => self.restart_all_machines().await,
            Fault::Pause => self.pause_machine().await,
            Fault::MonotonicClock => self.disturb_monotonic_clock().await,
            Fault::WallClock => self.disturb_wall_clock().await,
            Fault::Drain => self.drain_machine().await,
            Fault::Join => self.choose_machine().start(),
            Fault::WrongSuspicion => self.seal_healthy_node().await,
            Fault::PeerPartition => self.partition_peers().await,
            Fault::StoreCut => self.cut_machine_from_store().await,
            Fault::Isolation => self.isolate_machine().await,
            Fault::StoreOutage => self.interrupt_store().await,
            Fault::ObjectClassDelay => self.delay_object_class().await,
            Fault::Repair => self.run_repair().await,
            Fault::RequestDelay => self.delay_one_request().await,
        }
        tracing::info!("{fault} has ended");
    }

    /// Starts a few operations, so that a fault meets requests in flight.
    fn start_operations(self: &Rc<Self>, target: Target) {
        let duration = random::generate_log_uniform_duration(1..32);
        self.add_pending_operations(self.run_burst(
            target,
            random::generate_integer(1..6),
            duration,
        ));
    }

    /// Waits for the duration of a fault of `machine`. Near the end, clients use the other nodes and
    /// then this one, which shows whether it serves state that a successor has replaced.
    async fn wait_for_fault_end(self: &Rc<Self>, machine: usize) {
        sleep(generate_fault_duration()).await;
        self.start_operations(Target::AnyExcept(machine));
        sleep(random::generate_log_uniform_duration(16..256)).await;
        self.start_operations(Target::Only(machine));
        sleep(random::generate_log_uniform_duration(4..64)).await;
    }
}

/// Returns a duration that is shorter than failure detection, longer, or now and then longer than the
/// collection of a sealed log.
fn generate_fault_duration() -> Duration {
    random::generate_log_uniform_duration(match random::generate_integer(0..20) {
        0 => 4096..16_384,
        1..10 => 1024..4096,
        _ => 4..1024,
    })
}

/// Ends `interceptions`, either delivering the held messages or failing them.
fn end_interceptions(interceptions: Vec<Interception>) {
    if random::generate_bool(0.4) {
        interceptions.into_iter().for_each(Interception::discard_messages);
    }
}
