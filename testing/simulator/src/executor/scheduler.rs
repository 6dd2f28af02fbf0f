use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::rc::Rc;
use std::sync::{Arc, Once};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use slotmap::{SlotMap, new_key_type};
use xxhash_rust::xxh3::Xxh3Default;

use super::clock::Clock;
use super::process::{Process, ProcessId};
use super::timer::Timers;
use super::{SCHEDULER, random, sleep, spawn, try_with_scheduler, with_scheduler};

/// More steps than this without an advance of time mean that some task spins.
const MAX_STEPS_PER_INSTANT: u64 = 5_000_000;
const MAX_RUN_TIME: Duration = Duration::from_secs(4 * 3600);
const PREEMPTION_RANGE_MS: std::ops::Range<u64> = 1..64;

new_key_type! { pub struct TaskKey; }

struct Task {
    process: ProcessId,
    /// `None` while the task is being polled.
    future: Option<(LocalBoxFuture<'static, ()>, Waker)>,
    is_scheduled: bool,
}

pub struct Scheduler {
    pub time: Duration,
    pub seed: u64,
    pub rng: fastrand::Rng,
    pub trace: Xxh3Default,
    pub timers: Timers,
    pub processes: Vec<Process>,
    pub current_process: ProcessId,
    pub ready_tasks: Vec<TaskKey>,
    tasks: SlotMap<TaskKey, Task>,
    preemption_probability: f64,
    step_count: u64,
    failure: Option<String>,
}

/// The result of one run.
pub struct Execution<T> {
    /// The main task's output, or the reason why the run was aborted.
    pub output: Result<T, String>,
    /// Equal for two runs that took the same steps and recorded the same events.
    pub trace_hash: u64,
    pub step_count: u64,
    pub virtual_time: Duration,
}

struct TaskWaker(TaskKey);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        try_with_scheduler(|scheduler| {
            if let Some(task) = scheduler.tasks.get_mut(self.0)
                && !task.is_scheduled
            {
                task.is_scheduled = true;
                scheduler.ready_tasks.push(self.0);
            }
        });
    }
}

enum Action {
    Poll(TaskKey, LocalBoxFuture<'static, ()>, Waker),
    Preempt(TaskKey),
    Wake(Option<Waker>),
}

impl Scheduler {
    fn new(seed: u64) -> Self {
        let clock = Clock::new(Duration::ZERO, Duration::ZERO);
        Self {
            time: Duration::ZERO,
            seed,
            rng: fastrand::Rng::with_seed(seed),
            trace: Xxh3Default::new(),
            timers: Timers::default(),
            processes: vec![Process::new("environment".to_owned(), clock)],
            current_process: ProcessId::ENVIRONMENT,
            ready_tasks: Vec::new(),
            tasks: SlotMap::default(),
            preemption_probability: 0.0,
            step_count: 0,
            failure: None,
        }
    }

    pub fn add_task(&mut self, process: ProcessId, future: LocalBoxFuture<'static, ()>) {
        let key = self.tasks.insert_with_key(|key| Task {
            process,
            future: Some((future, Arc::new(TaskWaker(key)).into())),
            is_scheduled: true,
        });
        self.ready_tasks.push(key);
    }

    /// Chooses a ready task at random. Time advances only when there is none.
    fn choose_action(&mut self) -> Result<Action, String> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        while !self.ready_tasks.is_empty() {
            let index = self.rng.u32(..self.ready_tasks.len() as u32) as usize;
            let key = self.ready_tasks.swap_remove(index);
            let Some(task) = self.tasks.get_mut(key) else { continue };
            let process = &mut self.processes[task.process.0];
            if process.remaining_step_count == Some(0) {
                process.deferred_tasks.push(key);
                continue;
            }
            if task.process != ProcessId::ENVIRONMENT
                && self.rng.f64() < self.preemption_probability
            {
                return Ok(Action::Preempt(key));
            }
            process.remaining_step_count = process.remaining_step_count.map(|count| count - 1);
            self.current_process = task.process;
            self.step_count += 1;
            task.is_scheduled = false;
            let (future, waker) = task.future.take().expect("a ready task is not being polled");
            return Ok(Action::Poll(key, future, waker));
        }
        let (time, waker) = self.timers.expire_next_timer(MAX_RUN_TIME).ok_or_else(|| {
            format!("the run did not end within {MAX_RUN_TIME:?} of virtual time")
        })?;
        self.time = self.time.max(time);
        Ok(Action::Wake(waker))
    }
}

/// Runs `main`, and all tasks that it starts, until `main` completes or the run is aborted.
pub fn run_to_completion<T: 'static>(
    seed: u64,
    main: impl Future<Output = T> + 'static,
) -> Execution<T> {
    install_panic_hook();
    SCHEDULER.set(Some(Scheduler::new(seed)));
    let main_output = Rc::new(Cell::new(None));
    let output_cell = main_output.clone();
    spawn(async move { output_cell.set(Some(main.await)) });
    let output = run_steps(&main_output);
    // The environment is last, because destructors in the other processes may use it.
    for index in (0..with_scheduler(|scheduler| scheduler.processes.len())).rev() {
        ProcessId(index).kill();
    }
    let mut scheduler = SCHEDULER.take().expect("the scheduler was set above");
    scheduler.trace.update(&scheduler.rng.get_seed().to_le_bytes());
    Execution {
        output: output.and_then(|output| scheduler.failure.map_or(Ok(output), Err)),
        trace_hash: scheduler.trace.digest(),
        step_count: scheduler.step_count,
        virtual_time: scheduler.time,
    }
}

fn run_steps<T>(main_output: &Cell<Option<T>>) -> Result<T, String> {
    let (mut instant, mut instant_step_count) = (Duration::ZERO, 0);
    loop {
        let (action, time) =
            with_scheduler(|scheduler| (scheduler.choose_action(), scheduler.time));
        instant_step_count = if time == instant { instant_step_count + 1 } else { 0 };
        instant = time;
        if instant_step_count > MAX_STEPS_PER_INSTANT {
            return Err(format!("tasks ran {MAX_STEPS_PER_INSTANT} steps at time {time:?}"));
        }
        match action? {
            Action::Poll(key, future, waker) => poll_task(key, future, waker),
            Action::Wake(waker) => waker.into_iter().for_each(Waker::wake),
            Action::Preempt(key) => spawn(async move {
                sleep(random::generate_log_uniform_duration(PREEMPTION_RANGE_MS)).await;
                with_scheduler(|scheduler| scheduler.ready_tasks.push(key));
            }),
        }
        if let Some(output) = main_output.take() {
            return Ok(output);
        }
    }
}

fn poll_task(key: TaskKey, mut future: LocalBoxFuture<'static, ()>, waker: Waker) {
    let poll = || future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending();
    // The panic hook has recorded any panic as the run's failure.
    let is_pending = panic::catch_unwind(AssertUnwindSafe(poll)).unwrap_or(false);
    let mut future = Some((future, waker));
    with_scheduler(|scheduler| match scheduler.tasks.get_mut(key) {
        Some(task) if is_pending => task.future = future.take(),
        _ => drop(scheduler.tasks.remove(key)),
    });
}

pub fn drop_tasks(process: ProcessId) {
    let (tasks, previous_process) = with_scheduler(|scheduler| {
        let all_tasks = scheduler.tasks.iter();
        let keys: Vec<_> =
            all_tasks.filter(|(_, task)| task.process == process).map(|(key, _)| key).collect();
        let tasks: Vec<_> = keys.into_iter().map(|key| scheduler.tasks.remove(key)).collect();
        (tasks, std::mem::replace(&mut scheduler.current_process, process))
    });
    for task in tasks {
        drop(panic::catch_unwind(AssertUnwindSafe(|| drop(task))));
    }
    with_scheduler(|scheduler| scheduler.current_process = previous_process);
}

/// Ends the run after the current step. The first `reason` is the run's failure.
fn abort_run(reason: String) {
    with_scheduler(|scheduler| scheduler.failure = scheduler.failure.take().or(Some(reason)));
}

/// Delays each step of a node by milliseconds with `probability`, as a busy machine would.
pub fn set_preemption_probability(probability: f64) {
    with_scheduler(|scheduler| scheduler.preemption_probability = probability);
}

/// Returns the duration of a preemption, with `factor` times the probability that a step has.
pub fn draw_preemption(factor: f64) -> Option<Duration> {
    let probability = with_scheduler(|scheduler| scheduler.preemption_probability) * factor;
    random::generate_bool(probability)
        .then(|| random::generate_log_uniform_duration(PREEMPTION_RANGE_MS))
}

/// Makes a panic fail the run even if product code catches it.
fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let is_in_task = SCHEDULER
                .try_with(|scheduler| scheduler.try_borrow().is_ok_and(|value| value.is_some()));
            if is_in_task == Ok(true) {
                tracing::error!("{panic}\n{}", std::backtrace::Backtrace::capture());
                abort_run(panic.to_string());
            } else {
                default_hook(panic);
            }
        }));
    });
}
