//! How much of its processors this process uses, and how much is left.

use std::time::Duration;

use flotilla_runtime::ProcessorTimes;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::ClockId;

use crate::clock::read_clock;

pub fn read_processor_times(core_count: usize) -> Option<ProcessorTimes> {
    let (statistics, cpus) =
        (std::fs::read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    let tick_rate = rustix::param::clock_ticks_per_second() as f64;
    let [idle, busy, stolen] =
        count_ticks(&statistics, |index| index < CpuSet::MAX_CPU && cpus.is_set(index))
            .map(|tick_count| Duration::from_secs_f64(tick_count as f64 / tick_rate));
    let used = read_clock(ClockId::ProcessCPUTime);
    Some(ProcessorTimes { used, idle, busy, stolen, core_count })
}

/// Returns the idle, the busy and the stolen ticks of the allowed processors.
fn count_ticks(statistics: &str, is_allowed: impl Fn(usize) -> bool) -> [u64; 3] {
    let parse_line = |line: &str| {
        let (index, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
        let columns: Vec<u64> = columns.split(' ').map_while(|text| text.parse().ok()).collect();
        let [user, nice, system, idle, iowait, irq, softirq, steal] = *columns.first_chunk()?;
        is_allowed(index.parse().ok()?).then_some([
            idle + iowait,
            user + nice + system + irq + softirq,
            steal,
        ])
    };
    let lines = statistics.lines().filter_map(parse_line);
    lines.fold([0; 3], |sums, ticks| std::array::from_fn(|index| sums[index] + ticks[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_those_of_the_allowed_processors() {
        let statistics = "cpu  9 9 9 9000 9 9 9 9 0 0\ncpu0 1 2 3 400 5 6 7 8 0 0\n\
                          cpu1 1 2 3 100 0 6 7 8 0 0\ncpu10 1 2 3 20 1 6 7 8 0 0\nintr 1 2 3 4 5\n";
        assert_eq!(count_ticks(statistics, |index| index != 1), [426, 38, 16]);
        assert!(read_processor_times(1).is_some_and(|times| !times.used.is_zero()));
    }
}
