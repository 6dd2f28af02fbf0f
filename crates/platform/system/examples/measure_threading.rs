//! Compares the SQL pool with tokio's `spawn_blocking`, and the two timers.
//!
//! `taskset -c 0-7 cargo run --release -p flotilla-system --example measure_threading`

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;

const RUN_DURATION: Duration = Duration::from_secs(3);
const SHORT_JOB_TIME: Duration = Duration::from_micros(100);
const IMPORT_STEP_COUNT: usize = 500;

#[derive(Clone, Copy, Debug)]
enum Executor {
    Flotilla,
    Tokio,
}

impl Executor {
    async fn run_job(self, runtime: &Runtime, job: impl FnOnce() + Send + 'static) {
        match self {
            Self::Flotilla => runtime.run_blocking(job).await,
            Self::Tokio => tokio::task::spawn_blocking(job).await.unwrap(),
        }
    }
}

fn main() {
    let platform = SystemPlatform::new().unwrap();
    let runtime = Runtime::new(platform.clone());
    platform.run_main(async {
        for (job_rate, endless_job_count) in [(1500, 0), (15_000, 0), (15_000, 100)] {
            for executor in [Executor::Flotilla, Executor::Tokio] {
                print!("{executor:?}, {job_rate} jobs/s, {endless_job_count} endless: ");
                measure_jobs(&runtime, executor, job_rate, endless_job_count).await;
            }
        }
        for is_precise in [true, false] {
            let task = measure_timer(runtime.clone(), is_precise);
            let delays = format_percentiles(runtime.run_on(Pool::Log, task).await);
            println!("3 ms timer, is_precise {is_precise}: late by {delays}");
        }
    });
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn compute_step() {
    let end_time = read_clock(ClockId::ThreadCPUTime) + SHORT_JOB_TIME;
    while read_clock(ClockId::ThreadCPUTime) < end_time {}
}

/// Prints the time that a short job takes beyond its computation, then the time of an import.
async fn measure_jobs(runtime: &Runtime, executor: Executor, job_rate: u32, endless_count: usize) {
    let is_stopped = Arc::new(AtomicBool::new(false));
    for _ in 0..endless_count {
        let (inner, is_stopped) = (runtime.clone(), is_stopped.clone());
        runtime.spawn(Pool::Foreground, async move {
            let job_runtime = inner.clone();
            let job = move || {
                while !is_stopped.load(Relaxed) {
                    compute_step();
                    job_runtime.yield_blocking();
                }
            };
            executor.run_job(&inner, job).await;
        });
    }
    runtime.sleep(RUN_DURATION).await;

    let initial_cpu_time = read_clock(ClockId::ProcessCPUTime);
    let delays = run_short_jobs(runtime, executor, job_rate).await;
    let cpu_time = (read_clock(ClockId::ProcessCPUTime) - initial_cpu_time) / delays.len() as u32;

    let (start_time, inner) = (Instant::now(), runtime.clone());
    let import = move || {
        for _ in 0..IMPORT_STEP_COUNT {
            compute_step();
            inner.yield_blocking();
        }
    };
    executor.run_job(runtime, import).await;
    let (delays, import_time) = (format_percentiles(delays), start_time.elapsed());
    println!("{delays}, CPU per job {cpu_time:.0?}, 50 ms import {import_time:.0?}");
    is_stopped.store(true, Relaxed);
}

/// Submits jobs open loop, and measures each from its submission to its result.
async fn run_short_jobs(runtime: &Runtime, executor: Executor, job_rate: u32) -> Vec<Duration> {
    let job_count = job_rate * RUN_DURATION.as_secs() as u32;
    let (sender, mut receiver) = mpsc::channel(job_count as usize);
    let start_time = Instant::now();
    for index in 0..job_count {
        let send_time = start_time + RUN_DURATION * index / job_count;
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let (inner, sender) = (runtime.clone(), sender.clone());
        runtime.spawn(Pool::Foreground, async move {
            let submission_time = Instant::now();
            executor.run_job(&inner, compute_step).await;
            sender.try_send(submission_time.elapsed() - SHORT_JOB_TIME).unwrap();
        });
    }
    drop(sender);
    let mut delays = Vec::new();
    while receiver.recv_many(&mut delays, usize::MAX).await > 0 {}
    delays
}

async fn measure_timer(runtime: Runtime, is_precise: bool) -> Vec<Duration> {
    let duration = Duration::from_millis(3);
    let mut delays = Vec::new();
    for _ in 0..500 {
        let start_time = Instant::now();
        if is_precise { runtime.sleep_precisely(duration) } else { runtime.sleep(duration) }.await;
        delays.push(start_time.elapsed() - duration);
    }
    delays
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort();
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].as_micros());
    format!("p50 {p50} µs, p99 {p99} µs")
}
