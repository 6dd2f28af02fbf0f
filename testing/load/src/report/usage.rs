//! What the cluster did between two samples of its metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use flotilla_teststore::KeyClass;
use serde::{Deserialize, Serialize};

use super::{ResourceSample, Resources, StoreUsage};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The times of the two samples.
    pub start_s: f64,
    pub end_s: f64,
    pub move_count: u64,
    /// The nodes whose weight was below 1 in any sample.
    pub shedding_node_count: usize,
    pub max_backlog_bytes: u64,
    pub uploaded_bytes: BTreeMap<KeyClass, u64>,
    pub downloaded_bytes: BTreeMap<KeyClass, u64>,
}

impl Resources {
    /// Compares the last samples before the two bounds of `times_s`.
    pub fn measure_usage(&self, times_s: Range<f64>) -> Usage {
        let find_index = |time_s| self.samples.partition_point(|sample| sample.time_s < time_s);
        let (earlier_samples, samples) =
            self.samples[..find_index(times_s.end)].split_at(find_index(times_s.start));
        let (first, Some(last)) = (earlier_samples.last(), samples.last()) else {
            return Usage::default();
        };
        let subtract_bytes = |get_bytes: fn(&StoreUsage) -> u64| {
            let sum_bytes = |sample: &ResourceSample, class| -> u64 {
                sample.store_usage.iter().filter(|usage| usage.class == class).map(get_bytes).sum()
            };
            let get_increase = |class| {
                sum_bytes(last, class)
                    .saturating_sub(first.map_or(0, |first| sum_bytes(first, class)))
            };
            last.store_usage.iter().map(|usage| (usage.class, get_increase(usage.class))).collect()
        };
        let nodes = samples.iter().flat_map(|sample| sample.nodes.iter().enumerate());
        let nodes = nodes.filter_map(|(index, node)| Some((index, node.as_ref()?)));
        let shedding_nodes: BTreeSet<_> =
            nodes.clone().filter(|(_, node)| node.weight < 1.0).map(|(index, _)| index).collect();
        Usage {
            start_s: first.map_or(0.0, |first| first.time_s),
            end_s: last.time_s,
            move_count: last.move_count - first.map_or(0, |first| first.move_count),
            shedding_node_count: shedding_nodes.len(),
            max_backlog_bytes: nodes.map(|(_, node)| node.backlog_bytes).max().unwrap_or(0),
            uploaded_bytes: subtract_bytes(|usage| usage.uploaded_bytes),
            downloaded_bytes: subtract_bytes(|usage| usage.downloaded_bytes),
        }
    }
}
