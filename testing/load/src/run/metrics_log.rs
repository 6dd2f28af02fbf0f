//! Writes the nodes' metrics to a file during a run, so that a bad run can be explained afterwards.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use flotilla_testkit::Metrics;

pub struct MetricsLog(File);

impl MetricsLog {
    pub fn create(directory: &Path) -> Result<Self> {
        let path = directory.join("metrics.jsonl");
        let file = std::fs::create_dir_all(directory).and_then(|()| File::create(&path));
        Ok(Self(file.with_context(|| format!("cannot write {path:?}"))?))
    }

    /// Writes one line with the series that differ from `previous`.
    pub fn append_changes(
        &mut self,
        time: Duration,
        node_index: usize,
        current: &Metrics,
        previous: Option<&Metrics>,
    ) -> std::io::Result<()> {
        let is_changed = |(series, value): &(&String, &f64)| {
            previous.is_none_or(|previous| previous.0.get(*series) != Some(value))
        };
        let changes: BTreeMap<_, _> = current.0.iter().filter(is_changed).collect();
        let line = serde_json::json!({"time_s": time.as_secs_f64(), "node": node_index, "metrics": changes});
        self.0.write_all(format!("{line}\n").as_bytes())
    }
}
