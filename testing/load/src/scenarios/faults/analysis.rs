//! Splits a run with faults into periods, and measures each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::client::Outcome;
use crate::report::{Period, Report};
use crate::run::recorder::{Class, Sample};
use crate::scenarios::downtime::Downtime;
use crate::scenarios::import_periods::ImportPeriods;

const RECOVERED_P99_MS: f64 = 25.0;
/// A request that is in flight at an event counts toward it, unless it was already this late.
const MAX_IN_FLIGHT_TIME: Duration = Duration::from_millis(500);
const TARGET_RECOVERY_TIME: Duration = Duration::from_secs(15);
const TIMELINE_STEP: Duration = Duration::from_secs(5);

pub struct InjectedEvent {
    pub name: String,
    pub times: Range<Duration>,
}

#[derive(Default)]
pub struct History {
    pub events: Vec<InjectedEvent>,
    pub kills: Vec<Downtime>,
    pub drains: Vec<Downtime>,
    pub quorum_outages: Vec<Range<Duration>>,
}

struct PeriodAnalyzer<'a> {
    history: &'a History,
    /// Sorted by `get_attribution_time`.
    samples: Vec<&'a Sample>,
    failed_samples: &'a BTreeMap<String, Vec<Sample>>,
    imports: ImportPeriods,
    report: &'a Report,
    end: Duration,
}

fn get_attribution_time(sample: &Sample) -> Duration {
    sample.get_end_time().min(sample.get_scheduled_time() + MAX_IN_FLIGHT_TIME)
}

impl History {
    pub fn analyze_run(
        &self,
        samples: &[Sample],
        failed_samples: &BTreeMap<String, Vec<Sample>>,
        end: Duration,
        report: &mut Report,
    ) {
        let imports = ImportPeriods::from_samples(samples);
        let mut samples: Vec<_> = samples.iter().collect();
        samples.sort_by_key(|sample| get_attribution_time(sample));
        let analyzer =
            PeriodAnalyzer { history: self, samples, failed_samples, imports, report, end };
        (report.phases, report.timeline) = (analyzer.measure_phases(), analyzer.measure_timeline());
        for event in &self.events {
            report.add_event(event.times.start, event.name.clone());
        }
        for phase in &report.phases {
            for (name, value) in phase.list_figures() {
                let name = format!("{}_{name}", phase.name.replace('-', "_"));
                let worst = report.figures.entry(name).or_default();
                *worst = worst.max(value);
            }
        }
    }

    fn is_through_survivor(&self, sample: &Sample) -> bool {
        !self.kills.iter().chain(&self.drains).any(|downtime| downtime.affects_request(sample))
    }
}

impl PeriodAnalyzer<'_> {
    fn measure_phases(&self) -> Vec<Period> {
        let events = &self.history.events;
        let steady =
            InjectedEvent { name: "steady".to_owned(), times: Duration::ZERO..Duration::ZERO };
        let ends = events.iter().map(|event| event.times.start).chain([self.end]);
        let measure_phase = |(event, end): (&InjectedEvent, Duration)| {
            self.measure_period(event.name.clone(), event.times.start..end, event.times.end)
        };
        [&steady].into_iter().chain(events).zip(ends).map(measure_phase).collect()
    }

    fn measure_timeline(&self) -> Vec<Period> {
        let measure_step = |start: Duration| {
            let times = start..self.end.min(start + TIMELINE_STEP);
            let events =
                self.history.events.iter().filter(|event| times.contains(&event.times.start));
            let names: Vec<_> = events.map(|event| event.name.as_str()).collect();
            self.measure_period(names.join(","), times, start)
        };
        (0..)
            .map(|index| TIMELINE_STEP * index)
            .take_while(|start| *start < self.end)
            .map(measure_step)
            .collect()
    }

    fn measure_period(&self, name: String, times: Range<Duration>, event_end: Duration) -> Period {
        let Self { history, report, .. } = self;
        // The last period also has the requests that were in flight at the end of the run.
        let bounds = times.start..if times.end == self.end { Duration::MAX } else { times.end };
        let find_index =
            |time| self.samples.partition_point(|sample| get_attribution_time(sample) < time);
        let samples =
            self.samples[find_index(bounds.start)..find_index(bounds.end)].iter().copied();
        let (commits, stopped_node_commits): (Vec<&Sample>, Vec<_>) = (samples.clone())
            .filter(|sample| matches!(sample.class, Class::Commit | Class::Transaction))
            .partition(|commit| history.is_through_survivor(commit));
        let mut commits_without_imports = commits.clone();
        commits_without_imports.retain(|commit| !self.imports.overlaps_commit(commit));
        let busy_commits: Vec<_> = (samples.clone())
            .filter(|sample| {
                sample.class == Class::BusyCommit && history.is_through_survivor(sample)
            })
            .collect();
        let drains = history.drains.iter().filter(|drain| bounds.contains(&drain.times.end));

        let mut usage =
            report.resources.measure_usage(bounds.start.as_secs_f64()..bounds.end.as_secs_f64());
        usage.move_count +=
            drains.clone().map(|drain| self.count_unsampled_moves(drain)).sum::<u64>();
        Period {
            name,
            start_s: times.start.as_secs_f64(),
            event_s: (event_end - times.start).as_secs_f64(),
            settled_commit: report.measure_latencies(
                commits.iter().copied().filter(|commit| {
                    commit.get_scheduled_time() >= event_end + TARGET_RECOVERY_TIME
                }),
            ),
            commit: report.measure_latencies(commits.iter().copied()),
            failure_counts: self.count_failures(&bounds),
            stopped_node_failure_count: report
                .measure_latencies(stopped_node_commits)
                .get_failure_count(),
            longest_commit_ms: get_longest_ms(&commits),
            longest_commit_without_imports_ms: get_longest_ms(&commits_without_imports),
            slow_seconds: self.list_slow_seconds(&commits, &times),
            slow_seconds_without_imports: self.list_slow_seconds(&commits_without_imports, &times),
            longest_busy_commit_ms: get_longest_ms(&busy_commits),
            busy_commit: report.measure_latencies(busy_commits),
            drains_s: drains.map(|drain| drain.get_duration().as_secs_f64()).collect(),
            payload_bytes: {
                // The payload must cover the same time as the store's counters.
                let [start, end] = [usage.start_s, usage.end_s]
                    .map(|time_s| find_index(Duration::from_secs_f64(time_s)));
                let samples = self.samples[start..end]
                    .iter()
                    .filter(|sample| sample.outcome == Outcome::Success);
                samples.map(|sample| u64::from(sample.payload_bytes)).sum()
            },
            usage,
        }
    }

    fn count_failures(&self, times: &Range<Duration>) -> BTreeMap<String, usize> {
        let is_counted = |sample: &&Sample| {
            times.contains(&get_attribution_time(sample))
                && self.history.is_through_survivor(sample)
        };
        (self.failed_samples.iter())
            .map(|(kind, samples)| (kind.clone(), samples.iter().filter(is_counted).count()))
            .filter(|(_, count)| *count > 0)
            .collect()
    }

    /// A drained node's counter ends with its process. It has moved the shards of its last sample too.
    fn count_unsampled_moves(&self, drain: &Downtime) -> u64 {
        let samples = self.report.resources.samples.iter().rev();
        let mut samples = samples.filter(|sample| sample.time_s < drain.times.end.as_secs_f64());
        samples
            .find_map(|sample| sample.nodes[drain.node_index].as_ref())
            .map_or(0, |node| node.shard_count)
    }

    fn list_slow_seconds(&self, commits: &[&Sample], times: &Range<Duration>) -> Vec<usize> {
        let p99_values = self.report.measure_p99_by_second(commits.iter().copied(), times);
        (0..p99_values.len()).filter(|second| p99_values[*second] >= RECOVERED_P99_MS).collect()
    }
}

/// Returns the longest actual time until a response or a failure.
fn get_longest_ms(commits: &[&Sample]) -> f64 {
    f64::from(commits.iter().map(|commit| commit.latency_us).max().unwrap_or(0)) / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_commit(scheduled_ms: u64, latency_ms: u32, node: u16, outcome: Outcome) -> Sample {
        Sample {
            scheduled_us: scheduled_ms * 1000,
            latency_us: latency_ms * 1000,
            lag_us: 0,
            database: 0,
            payload_bytes: 1000,
            body_bytes: 1000,
            node,
            class: Class::Commit,
            outcome,
        }
    }

    #[test]
    fn kill_has_the_commits_in_flight_but_not_those_through_the_victim() {
        let kill_time = Duration::from_secs(10);
        let history = History {
            events: vec![InjectedEvent { name: "kill".to_owned(), times: kill_time..kill_time }],
            kills: vec![Downtime { node_index: 0, times: kill_time..Duration::MAX }],
            drains: Vec::new(),
            ..History::default()
        };
        let samples = [
            create_commit(9_995, 9000, 0, Outcome::Unknown),
            create_commit(13_500, 1, 1, Outcome::Refused),
            create_commit(5_000, 12, 0, Outcome::Success),
            create_commit(9_995, 800, 1, Outcome::Success),
            Sample {
                database: 1,
                class: Class::Import,
                ..create_commit(16_000, 2000, 1, Outcome::Success)
            },
            Sample { database: 1, ..create_commit(16_500, 1500, 1, Outcome::Success) },
        ];
        let failed_samples = BTreeMap::from([("commit: 503".to_owned(), samples[..2].to_vec())]);
        let mut report = Report { timeout_s: 10.0, ..Report::default() };
        history.analyze_run(&samples, &failed_samples, Duration::from_secs(20), &mut report);
        for (name, expected) in [
            ("steady_longest_ms", 12.0),
            ("steady_failed", 0.0),
            ("kill_failed", 1.0),
            ("kill_longest_ms", 1500.0),
            ("kill_longest_without_imports_ms", 800.0),
            ("kill_recovery_s", 7.0),
            ("kill_recovery_without_imports_s", 4.0),
        ] {
            assert_eq!(report.figures[name], expected, "{name}");
        }
        assert_eq!(report.phases[1].failure_counts["commit: 503"], 1);
        assert_eq!(report.phases[1].stopped_node_failure_count, 1);
    }
}
