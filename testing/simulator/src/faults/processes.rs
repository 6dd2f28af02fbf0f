//! Faults of processes and their clocks.

use std::rc::Rc;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_log::{FreezeOutcome, freeze_log, seal_log};
use futures::future::join_all;

use super::trigger::pause_at_random_step;
use super::{end_interceptions, generate_fault_duration};
use crate::client::Target;
use crate::cluster::Cluster;
use crate::environment::{Effect, Method};
use crate::executor::{random, run_with_timeout, sleep};
use crate::machine::Machine;
use crate::statistics::count_event;

/// The time after which a supervisor kills a process that is still draining.
const DRAIN_TIMEOUT_RANGE_MS: std::ops::Range<u64> = 32..8192;

impl Cluster {
    pub(super) async fn crash_machine(self: &Rc<Self>, is_power_loss: bool) {
        let (machine, mut interceptions) = self.choose_victim().await;
        pause_at_random_step(&machine).await;
        if is_power_loss {
            interceptions.extend(self.cut_from_peers(machine.index));
        }
        machine.kill();
        restart_after_delay(&machine).await;
        end_interceptions(interceptions);
    }

    pub(super) async fn crash_machines_in_cascade(self: &Rc<Self>) {
        let first_machine = self.choose_running_machine();
        self.start_operations(Target::Any);
        pause_at_random_step(&first_machine).await;
        first_machine.kill();
        self.start_operations(Target::Any);
        let prefix = random::choose_item(&["nodes/", "log/", "segments/", "shards/"]);
        let held_request =
            self.hold_next_request(move |r| r.is_request_for(Method::Put, prefix)).await;
        if let Some((machine, interception)) = held_request {
            pause_at_random_step(&machine).await;
            if random::generate_bool(0.5) {
                machine.kill();
                restart_after_delay(&machine).await;
            } else {
                self.resume_after_delay(&machine).await;
            }
            end_interceptions(vec![interception]);
        }
        restart_after_delay(&first_machine).await;
    }

    pub(super) async fn restart_all_machines(self: &Rc<Self>) {
        let (_, interceptions) = self.choose_victim().await;
        let machines = self.get_running_machines();
        let is_graceful = random::generate_bool(0.3);
        join_all(machines.iter().map(async |machine| {
            if is_graceful {
                shut_down_with_timeout(machine).await;
            } else {
                pause_at_random_step(machine).await;
                machine.kill();
            }
            restart_after_delay(machine).await;
        }))
        .await;
        self.choose_machine().start();
        end_interceptions(interceptions);
    }

    pub(super) async fn pause_machine(self: &Rc<Self>) {
        let (machine, interceptions) = self.choose_victim().await;
        pause_at_random_step(&machine).await;
        self.resume_after_delay(&machine).await;
        end_interceptions(interceptions);
    }

    async fn resume_after_delay(self: &Rc<Self>, machine: &Machine) {
        let Some(process) = machine.get_process().map(|process| process.id) else { return };
        if !self.has_read_leases() && random::generate_bool(0.5) {
            count_event("fault.pause_with_stopped_clock");
            process.adjust_clock(Duration::ZERO, 0);
        }
        self.wait_for_fault_end(machine.index).await;
        process.adjust_clock(Duration::ZERO, 100);
        process.resume();
    }

    pub(super) async fn disturb_monotonic_clock(self: &Rc<Self>) {
        let machine = self.choose_running_machine();
        let Some(process) = machine.get_process().map(|process| process.id) else { return };
        let (jump, rate_percent) = if self.has_read_leases() {
            // A lease assumes that the rates of two clocks differ by less than its margin.
            (Duration::ZERO, random::choose_item(&[95, 105]))
        } else if !self.has_wall_clock_faults.get() && random::generate_bool(0.4) {
            // Long jumps of both clocks would expire idempotency keys, as documented.
            count_event("fault.long_clock_jump");
            (random::generate_log_uniform_duration(1 << 16..1 << 27), 100)
        } else if random::generate_bool(0.4) {
            (random::generate_log_uniform_duration(128..1 << 16), 100)
        } else {
            (Duration::ZERO, random::choose_item(&[0, 20, 400]))
        };
        self.start_operations(Target::Any);
        sleep(random::generate_log_uniform_duration(1..32)).await;
        process.adjust_clock(jump, rate_percent);
        self.wait_for_fault_end(machine.index).await;
        process.adjust_clock(Duration::ZERO, 100);
    }

    pub(super) async fn disturb_wall_clock(self: &Rc<Self>) {
        let machine = self.choose_running_machine();
        let Some(process) = machine.get_process() else { return };
        let error_ms = random::generate_log_uniform_duration(1024..1 << 27).as_millis() as i64;
        process.platform.set_wall_clock_error(error_ms * random::choose_item(&[-1, 1]));
        self.wait_for_fault_end(machine.index).await;
        process.platform.set_wall_clock_error(0);
    }

    pub(super) async fn drain_machine(self: &Rc<Self>) {
        let machine = self.choose_running_machine();
        self.start_operations(Target::Any);
        shut_down_with_timeout(&machine).await;
        restart_after_delay(&machine).await;
    }

    pub(super) async fn seal_healthy_node(self: &Rc<Self>) {
        let (machine, interceptions) = self.choose_victim().await;
        self.seal_machine(&machine).await;
        end_interceptions(interceptions);
    }

    pub(super) async fn seal_machine(self: &Rc<Self>, machine: &Machine) {
        let Some(incarnation) = machine.get_incarnation() else { return };
        let (index, mut interceptions) = (machine.index, Vec::new());
        if random::generate_bool(0.5) {
            // The node does not see that it is frozen, and so continues to write.
            interceptions.push(self.intercept_store(
                super::trigger::choose_phase(),
                Effect::Hold,
                move |request| request.machine == index && request.key.starts_with("nodes/"),
            ));
        }
        let sealers = (0..random::generate_integer(1..3)).map(async |_| {
            self.start_operations(Target::Any);
            sleep(random::generate_log_uniform_duration(1..32)).await;
            run_with_timeout(generate_fault_duration(), seal_from_outside(self, incarnation)).await;
        });
        join_all(sealers).await;
        self.wait_for_fault_end(index).await;
        end_interceptions(interceptions);
    }

    fn has_read_leases(&self) -> bool {
        !self.config.node.read_lease.is_zero()
    }
}

/// Seals `target` with the production code, from a process that is no member and tells nobody.
pub async fn seal_from_outside(cluster: &Cluster, target: IncarnationId) {
    let writer = IncarnationId(random::generate_u64());
    let sealing = cluster.run_store_tool(async move |store| {
        let (FreezeOutcome::Frozen(record) | FreezeOutcome::AlreadyFrozen(record)) =
            freeze_log(&store, writer, target).await?;
        seal_log(&store, writer, target, record, Default::default()).await
    });
    let result = sealing.await;
    count_event("fault.seal_from_outside");
    tracing::info!("sealed {target} from outside: {result:?}");
}

async fn shut_down_with_timeout(machine: &Machine) {
    let timeout = random::generate_log_uniform_duration(DRAIN_TIMEOUT_RANGE_MS);
    if run_with_timeout(timeout, machine.shut_down()).await.is_none() {
        count_event("fault.kill_during_drain");
        machine.kill();
    }
}

/// Usually restarts the machine after a while, with its old disk or an empty one.
pub(super) async fn restart_after_delay(machine: &Rc<Machine>) {
    sleep(generate_fault_duration()).await;
    if random::generate_bool(0.3) && machine.get_process().is_none() {
        machine.disk.erase();
    }
    if random::generate_bool(0.85) {
        machine.start();
    }
}
