use std::time::Duration;

use super::clock::Clock;
use super::scheduler::{TaskKey, drop_tasks};
use super::timer::Sleep;
use super::{random, with_scheduler};

/// A group of tasks with one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProcessId(pub(super) usize);

pub struct Process {
    pub name: String,
    pub clock: Clock,
    pub is_killed: bool,
    /// The number of steps until the process pauses: zero while it is paused.
    pub remaining_step_count: Option<usize>,
    /// Tasks that became ready during a pause.
    pub deferred_tasks: Vec<TaskKey>,
}

impl Process {
    pub fn new(name: String, clock: Clock) -> Self {
        Self {
            name,
            clock,
            is_killed: false,
            remaining_step_count: None,
            deferred_tasks: Vec::new(),
        }
    }
}

impl ProcessId {
    /// Runs the store, the network, the clients and the faults. Its clock shows true time.
    pub const ENVIRONMENT: Self = Self(0);

    /// Creates a process whose clock has a random origin.
    pub fn create(name: String) -> Self {
        let reading = random::generate_duration(Duration::ZERO..Duration::from_secs(1000));
        with_scheduler(|scheduler| {
            scheduler.processes.push(Process::new(name, Clock::new(scheduler.time, reading)));
            Self(scheduler.processes.len() - 1)
        })
    }

    /// Runs `task` in this process, or drops it if the process was killed.
    pub fn spawn(self, task: impl Future<Output = ()> + 'static) {
        if !self.is_killed() {
            with_scheduler(|scheduler| scheduler.add_task(self, Box::pin(task)));
        }
    }

    /// Drops all tasks of the process. Their destructors run, so callers check `is_killed` before
    /// they let the process have any effect.
    pub fn kill(self) {
        self.with_process(|process| process.is_killed = true);
        drop_tasks(self);
    }

    pub fn is_killed(self) -> bool {
        self.with_process(|process| process.is_killed)
    }

    /// Pauses the process once it has run `step_count` more steps.
    pub fn pause_after(self, step_count: usize) {
        self.with_process(|process| process.remaining_step_count = Some(step_count));
    }

    pub fn is_paused(self) -> bool {
        self.with_process(|process| process.remaining_step_count == Some(0))
    }

    pub fn resume(self) {
        with_scheduler(|scheduler| {
            let process = &mut scheduler.processes[self.0];
            process.remaining_step_count = None;
            scheduler.ready_tasks.append(&mut process.deferred_tasks);
        });
    }

    pub fn read_clock(self) -> Duration {
        with_scheduler(|scheduler| scheduler.processes[self.0].clock.get_reading(scheduler.time))
    }

    /// Advances the process's clock by `jump` and sets its rate. A `rate_percent` of 0 stops it.
    pub fn adjust_clock(self, jump: Duration, rate_percent: u32) {
        with_scheduler(|scheduler| {
            let clock = &mut scheduler.processes[self.0].clock;
            clock.adjust(scheduler.time, jump, rate_percent);
            scheduler.timers.reschedule_timers(self, clock);
        });
    }

    /// Sleeps for `duration` on the process's clock.
    pub fn sleep(self, duration: Duration) -> Sleep {
        with_scheduler(|scheduler| {
            let clock = &scheduler.processes[self.0].clock;
            let deadline = clock.get_reading(scheduler.time).saturating_add(duration);
            scheduler.timers.create_sleep(self, clock, deadline)
        })
    }

    fn with_process<T>(self, action: impl FnOnce(&mut Process) -> T) -> T {
        with_scheduler(|scheduler| action(&mut scheduler.processes[self.0]))
    }
}
