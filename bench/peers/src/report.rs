//! The results of a run, as text and as JSON.

use std::fmt::{self, Display};
use std::time::Duration;

use flotilla_teststore::{Counters, RequestKind};
use serde::Serialize;

use crate::system::SystemKind;

#[derive(Serialize)]
pub struct Report {
    pub system: SystemKind,
    pub rate: u32,
    pub duration_seconds: u32,
    pub seed: u64,
    /// Small writes, including failed ones.
    pub commit: Option<LatencySummary>,
    pub large_commit: Option<LatencySummary>,
    /// Bare 1 KB PUTs during the same run.
    pub floor: Option<LatencySummary>,
    pub store: RequestSummary,
    pub failed_count: usize,
    pub verified_count: usize,
}

#[derive(Serialize)]
pub struct LatencySummary {
    count: usize,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl LatencySummary {
    pub fn from_latencies(mut latencies: Vec<Duration>) -> Option<Self> {
        latencies.sort_unstable();
        let get_quantile_ms = |per_mille: usize| {
            let index = (latencies.len() * per_mille).div_ceil(1_000).checked_sub(1)?;
            Some(latencies[index].as_secs_f64() * 1e3)
        };
        Some(Self {
            count: latencies.len(),
            p50_ms: get_quantile_ms(500)?,
            p99_ms: get_quantile_ms(990)?,
            p999_ms: get_quantile_ms(999)?,
            max_ms: get_quantile_ms(1_000)?,
        })
    }
}

#[derive(Serialize)]
pub struct RequestSummary {
    requests_per_commit: f64,
    writes_per_commit: f64,
    uploaded_bytes_per_commit: f64,
    uploaded_bytes_per_payload_byte: f64,
}

impl RequestSummary {
    /// Summarizes the requests of `caller` between the samples `before` and `after`.
    pub fn from_counters(
        before: &Counters,
        after: &Counters,
        caller: &str,
        commit_count: usize,
        payload_bytes: u64,
    ) -> Self {
        let [all_before, all_after] =
            [before, after].map(|counters| counters.sum_requests(|row| row.caller == caller));
        let [puts_before, puts_after] = [before, after].map(|counters| {
            counters.sum_requests(|row| row.caller == caller && row.kind == RequestKind::Put)
        });
        let uploaded_bytes = (all_after.uploaded_bytes - all_before.uploaded_bytes) as f64;
        let commit_count = commit_count as f64;
        Self {
            requests_per_commit: (all_after.request_count - all_before.request_count) as f64
                / commit_count,
            writes_per_commit: (puts_after.request_count - puts_before.request_count) as f64
                / commit_count,
            uploaded_bytes_per_commit: uploaded_bytes / commit_count,
            uploaded_bytes_per_payload_byte: uploaded_bytes / payload_bytes as f64,
        }
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:?}: {} writes/s for {} s",
            self.system, self.rate, self.duration_seconds
        )?;
        writeln!(formatter, "latency (ms)    count      p50      p99    p99.9      max")?;
        let rows = [
            ("commit", &self.commit),
            ("10 MB commit", &self.large_commit),
            ("floor", &self.floor),
        ];
        for (name, summary) in rows {
            if let Some(LatencySummary { count, p50_ms, p99_ms, p999_ms, max_ms }) = summary {
                writeln!(
                    formatter,
                    "{name:<12} {count:>8} {p50_ms:>8.2} {p99_ms:>8.2} {p999_ms:>8.2} {max_ms:>8.2}"
                )?;
            }
        }
        let store = &self.store;
        writeln!(
            formatter,
            "per commit: {:.3} requests, {:.3} writes, {:.0} bytes uploaded ({:.2} per payload byte)",
            store.requests_per_commit,
            store.writes_per_commit,
            store.uploaded_bytes_per_commit,
            store.uploaded_bytes_per_payload_byte
        )?;
        writeln!(formatter, "{} failed, {} verified", self.failed_count, self.verified_count)
    }
}
