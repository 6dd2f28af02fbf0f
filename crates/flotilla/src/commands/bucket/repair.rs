//! The `repair` command.

use std::fmt::Write;
use std::sync::Arc;

use anyhow::{Result, ensure};
use flotilla_format::ShardId;
use flotilla_shard::repair::{Repairer, ShardLoss};
use futures::{StreamExt, stream};
use serde::Serialize;

use super::verify::describe_damage;
use super::{Bucket, BucketArguments, run_on_bucket};
use crate::commands::exit::Failure;
use crate::commands::output::{format_time, print_result};

const CONCURRENT_SHARD_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct RepairArguments {
    #[command(flatten)]
    bucket: BucketArguments,

    /// Give up the reported records, which needs write permission. Without it, nothing is changed
    #[arg(long)]
    yes: bool,

    /// Give up all databases of this shard if its manifest is missing or damaged; can be repeated
    #[arg(long, value_name = "SHARD", requires = "yes")]
    reset_shard: Vec<u32>,
}

#[derive(Default, Serialize)]
struct Report {
    is_applied: bool,
    /// Any database of their nodes may lose its last commits before the node failed.
    lost_batches: Vec<String>,
    /// They were unreadable when their log was sealed. Nothing is lost.
    restored_batches: Vec<String>,
    losses: Vec<ShardLoss>,
    unrepaired: Vec<String>,
}

pub fn repair_bucket(arguments: &RepairArguments) -> Result<()> {
    run_on_bucket(&arguments.bucket, async |bucket| {
        let report = repair_shards(&bucket, arguments).await?;
        print_result(arguments.bucket.json, &report, format_report)?;
        let found_count =
            report.lost_batches.len() + report.restored_batches.len() + report.losses.len();
        let problem_count = report.unrepaired.len() + if arguments.yes { 0 } else { found_count };
        ensure!(problem_count == 0, Failure::BucketDamaged(problem_count));
        Ok(())
    })
}

async fn repair_shards(bucket: &Bucket, arguments: &RepairArguments) -> Result<Report> {
    let (store, is_applied) = (bucket.store.clone(), arguments.yes);
    let repairer = bucket.run_read(async move { Ok(Repairer::open(store, is_applied).await?) });
    let repairer = Arc::new(repairer.await?);
    let mut report = Report { is_applied, ..Report::default() };
    for log in &repairer.damaged_logs {
        let keys =
            if log.has_loss { &mut report.lost_batches } else { &mut report.restored_batches };
        keys.push(log.key.clone());
    }
    let repairs = stream::iter(0..bucket.reader.shard_count).map(async |shard| {
        let (repairer, is_reset) = (repairer.clone(), arguments.reset_shard.contains(&shard));
        let repair = async move {
            if is_reset {
                repairer.reset_shard(ShardId(shard)).await;
            }
            repairer.repair_shard(ShardId(shard)).await
        };
        (shard, bucket.run_read(repair).await)
    });
    for (shard, result) in repairs.buffered(CONCURRENT_SHARD_COUNT).collect::<Vec<_>>().await {
        match describe_damage(result)? {
            Ok(loss) => report.losses.extend(loss),
            Err(message) => report.unrepaired.push(format!("shard {shard}: {message}")),
        }
    }
    if report.unrepaired.is_empty() {
        bucket.run_read(async move { Ok(repairer.remove_unreadable_segments().await?) }).await?;
    }
    Ok(report)
}

fn format_report(report: &Report) -> String {
    let mut text = String::new();
    let mut add_line = |line: String| writeln!(text, "{line}").unwrap_or_default();
    for key in &report.restored_batches {
        add_line(format!("batch {key} is readable again, and none of its records is lost"));
    }
    for key in &report.lost_batches {
        add_line(format!(
            "batch {key} is lost: any database of its node may lose its last changes"
        ));
    }
    for loss in &report.losses {
        let count = loss.lost_record_count.map_or("unknown".to_owned(), |count| count.to_string());
        add_line(format!("shard {}: {}; lost records: {count}", loss.shard, loss.cause));
        for (name, count) in &loss.dropped_changes {
            add_line(format!(
                "  database {name} also loses the changes that depend on them: {count}"
            ));
        }
        for (name, time_ms) in &loss.last_commit_times_ms {
            let verb = if loss.dropped_changes.contains_key(name) { "loses" } else { "may lose" };
            add_line(format!(
                "  database {name} {verb} the commits after that of {}",
                format_time(*time_ms)
            ));
        }
    }
    for message in &report.unrepaired {
        add_line(format!("not repairable: {message}"));
    }
    let summary = match (text.is_empty(), report.is_applied) {
        (true, _) => "No shard needs a repair.",
        (false, true) => "The listed records have been given up.",
        (false, false) => {
            "Nothing was changed. Restore the objects, or give up their records with --yes."
        }
    };
    text + summary
}
