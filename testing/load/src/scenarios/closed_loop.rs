//! Clients that each send their next request when the last one has ended, to measure capacity.

use std::sync::Arc;

use anyhow::Result;
use clap::Args;

use super::Analysis;
use crate::client::Outcome;
use crate::data::content::create_rng;
use crate::options::Options;
use crate::run::Run;
use crate::run::recorder::Class;
use crate::run::worker::{RowChoice, Worker};
use crate::run::workload::{SCENARIO_STREAM, send_standard_commit};

/// About the latency of a request to an idle node, by which the threads are sized.
const EXPECTED_LATENCY_S: f64 = 0.02;

#[derive(Args)]
pub struct ClosedLoop {
    /// The requests in flight
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    concurrency: u32,
    /// Send point reads instead of commits
    #[arg(long)]
    reads: bool,
}

impl ClosedLoop {
    pub fn adjust_options(options: &mut Options) {
        let workload = &mut options.workload;
        (workload.commit_rate, workload.read_rate, workload.import_concurrency) = (0, 0, 0);
    }

    pub fn estimate_rate(&self) -> f64 {
        f64::from(self.concurrency) / EXPECTED_LATENCY_S
    }

    pub async fn execute(&self, run: &Arc<Run>, workers: &[Arc<Worker>]) -> Result<Analysis> {
        let class = if self.reads { Class::Read } else { Class::Commit };
        run.sleep_until(std::time::Duration::ZERO).await;
        for (index, worker) in (0..self.concurrency).zip(workers.iter().cycle()) {
            worker.spawn(send_requests(worker.clone(), class, SCENARIO_STREAM + u64::from(index)));
        }
        run.sleep_until(run.duration).await;
        Ok(Box::new(move |samples, report| {
            let samples = samples.iter().filter(|sample| sample.class == class);
            let count = samples.filter(|sample| sample.outcome == Outcome::Success).count() as f64;
            report.figures.extend([
                ("requests_per_s".to_owned(), count / report.duration_s),
                ("requests_per_cpu_s".to_owned(), count / report.resources.node_cpu_s),
            ]);
        }))
    }
}

async fn send_requests(worker: Arc<Worker>, class: Class, stream_id: u64) {
    let run = &worker.run;
    let mut rng = create_rng(run.seed, stream_id);
    while !run.stop.is_cancelled() && run.get_elapsed() < run.duration {
        let time = run.get_elapsed();
        let database = run.active_set.choose_skewed(&mut rng, time);
        let request = worker.begin_request(class, database, time, &mut rng);
        match class {
            Class::Read => worker.send_read(request, RowChoice::Random, &mut rng).await,
            _ => send_standard_commit(&worker, request, &mut rng).await,
        };
    }
}
