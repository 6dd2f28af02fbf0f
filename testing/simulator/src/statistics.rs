//! Counts what happened in a run: injected faults, requests, and the product's own counters.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use metrics::{
    Counter, CounterFn, Gauge, GaugeFn, Histogram, Key, KeyName, Metadata, Recorder, SharedString,
    Unit,
};

/// Counts the times that a node has reported a weight below 1.
pub const LOWERED_WEIGHT_EVENT: &str = "node.lowered_weight";

thread_local! {
    static STATISTICS: RefCell<Statistics> = RefCell::default();
}

/// The number of occurrences of each event, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(pub BTreeMap<String, u64>);

impl Statistics {
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Returns the total of the events whose names start with `prefix`.
    pub fn sum_counts(&self, prefix: &str) -> u64 {
        self.0.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.0.insert(name.to_owned(), count)),
        }
    }
}

pub fn count_event(name: &str) {
    count_events(name, 1);
}

pub fn count_events(name: &str, count: u64) {
    STATISTICS.with_borrow_mut(|statistics| statistics.add_count(name, count));
}

/// Returns the counts of the current run so far.
pub fn get_statistics() -> Statistics {
    STATISTICS.with_borrow(Clone::clone)
}

/// Calls `run`, and returns its output with the events that it counted.
pub fn collect_statistics<T>(run: impl FnOnce() -> T) -> (T, Statistics) {
    STATISTICS.take();
    let output = metrics::with_local_recorder(&CounterRecorder, run);
    (output, STATISTICS.take())
}

/// Records the counters of the `metrics` crate, without their labels.
struct CounterRecorder;

struct NamedCounter(Key);

impl CounterFn for NamedCounter {
    fn increment(&self, value: u64) {
        count_events(self.0.name(), value);
    }

    fn absolute(&self, _value: u64) {}
}

struct WeightGauge;

impl GaugeFn for WeightGauge {
    fn increment(&self, _value: f64) {}

    fn decrement(&self, _value: f64) {}

    fn set(&self, weight: f64) {
        count_events(LOWERED_WEIGHT_EVENT, (weight < 1.0).into());
    }
}

impl Recorder for CounterRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(Arc::new(NamedCounter(key.clone())))
    }

    fn register_gauge(&self, key: &Key, _: &Metadata<'_>) -> Gauge {
        match key.name() {
            "flotilla_weight" => Gauge::from_arc(Arc::new(WeightGauge)),
            _ => Gauge::noop(),
        }
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
