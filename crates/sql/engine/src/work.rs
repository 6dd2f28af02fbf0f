//! What the execution of a request has cost, for its database's usage.

use std::cell::Cell;
use std::time::Duration;

use flotilla_runtime::Runtime;

use crate::Volume;

/// The thread's clock takes a system call, and two for each job took 3 µs. So of the jobs that end within this time,
/// a busy thread measures only a sample. A longer job may count too little by as much (journal/usage.md).
const CPU_CLOCK_PERIOD: Duration = Duration::from_micros(500);
/// One short job in this many is measured, and counts this many times.
const SAMPLE_WEIGHT: u32 = 32;
/// A thread that has begun no job for this long has the time to measure the next one.
const IDLE_TIME: Duration = Duration::from_millis(2);

thread_local! {
    /// The monotonic time at which this thread's CPU time was last read, and that reading.
    static CPU_CLOCK_READING: Cell<Option<(Duration, Duration)>> = const { Cell::new(None) };
}

/// One part of a request's work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The counts include failed statements, and those that were rolled back.
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub cpu_time: Duration,
    /// Whether a response with status 200 has an error.
    pub has_error: bool,
    pub has_timeout: bool,
    pub has_memory_failure: bool,
}

impl Work {
    pub(crate) fn record_error(&mut self, code: &str) {
        self.has_error = true;
        self.has_timeout |= code == "STATEMENT_TIMEOUT";
        self.has_memory_failure |= matches!(code, "SQLITE_NOMEM" | "OUT_OF_MEMORY");
    }
}

/// The CPU time of one job. Elapsed time never counts, since a starved or blocked thread does not compute.
struct CpuMeasurement {
    start_time: Duration,
    /// Exact unless `weight` is 0, and an upper bound otherwise.
    start_cpu_time: Duration,
    /// The factor for a short job. It is chosen before the job runs, so the expected result is the true one.
    weight: u32,
}

impl CpuMeasurement {
    fn start(now: Duration, read_cpu_clock: impl FnOnce() -> Duration) -> Self {
        const FIBONACCI_HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
        let reading = CPU_CLOCK_READING
            .get()
            .and_then(|(time, cpu_time)| Some((now.checked_sub(time)?, cpu_time)));
        let hash = u64::from(now.subsec_nanos()).wrapping_mul(FIBONACCI_HASH_FACTOR);
        let weight = match reading {
            Some((age, _)) if age >= IDLE_TIME => 1,
            Some(_) if hash <= u64::MAX / u64::from(SAMPLE_WEIGHT) => SAMPLE_WEIGHT,
            Some((age, cpu_time)) if age < CPU_CLOCK_PERIOD => {
                return Self { start_time: now, start_cpu_time: cpu_time + age, weight: 0 };
            }
            Some(_) => 0,
            None => 1,
        };
        let start_cpu_time = read_cpu_clock();
        CPU_CLOCK_READING.set(Some((now, start_cpu_time)));
        Self { start_time: now, start_cpu_time, weight }
    }

    fn finish(&self, now: Duration, read_cpu_clock: impl FnOnce() -> Duration) -> Option<Duration> {
        let weight = if now < self.start_time + CPU_CLOCK_PERIOD { self.weight } else { 1 };
        (weight > 0).then(|| read_cpu_clock().saturating_sub(self.start_cpu_time) * weight)
    }
}

/// Reports the calling thread's CPU time when it is dropped.
pub(crate) struct CpuTimer<'a> {
    runtime: &'a Runtime,
    volume: &'a dyn Volume,
    measurement: CpuMeasurement,
}

impl<'a> CpuTimer<'a> {
    pub fn start(runtime: &'a Runtime, volume: &'a dyn Volume) -> Self {
        let now = runtime.get_monotonic_time();
        Self {
            runtime,
            volume,
            measurement: CpuMeasurement::start(now, || runtime.get_thread_cpu_time()),
        }
    }
}

impl Drop for CpuTimer<'_> {
    fn drop(&mut self) {
        let now = self.runtime.get_monotonic_time();
        if let Some(cpu_time) = self.measurement.finish(now, || self.runtime.get_thread_cpu_time())
        {
            self.volume.record_work(Work { cpu_time, ..Work::default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB_COUNT: u32 = 100_000;

    /// Runs equal jobs on simulated clocks. Returns the counted part of their CPU time, and the readings for each job.
    fn run_jobs(cpu_us: u64, blocked_us: u64, pause_us: u64) -> (f64, f64) {
        CPU_CLOCK_READING.set(None);
        let (mut now, mut cpu_time, mut counted_time, mut reading_count) =
            (Duration::ZERO, Duration::ZERO, Duration::ZERO, 0);
        let mut read_clock = |cpu_time| {
            reading_count += 1;
            cpu_time
        };
        for _ in 0..JOB_COUNT {
            let measurement = CpuMeasurement::start(now, || read_clock(cpu_time));
            cpu_time += Duration::from_micros(cpu_us);
            now += Duration::from_micros(cpu_us + blocked_us);
            counted_time += measurement.finish(now, || read_clock(cpu_time)).unwrap_or_default();
            now += Duration::from_micros(pause_us) + Duration::from_nanos(7);
        }
        (counted_time.div_duration_f64(cpu_time), f64::from(reading_count) / f64::from(JOB_COUNT))
    }

    #[test]
    fn short_jobs_of_a_starved_thread_count_only_their_cpu_time() {
        for blocked_us in [0, 100, 400] {
            let (fraction, _) = run_jobs(30, blocked_us, 20);
            assert!((0.95..1.05).contains(&fraction), "{fraction} at blocked_us {blocked_us}");
        }
    }

    #[test]
    fn long_jobs_and_those_of_an_idle_thread_are_exact() {
        assert_eq!([run_jobs(600, 900, 0).0, run_jobs(30, 400, 2000).0], [1.0; 2]);
    }

    #[test]
    fn busy_thread_rarely_reads_its_clock() {
        let (_, reading_count) = run_jobs(30, 0, 20);
        assert!(reading_count < 0.17, "{reading_count} readings for each job");
    }
}
