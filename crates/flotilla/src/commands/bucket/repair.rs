//! The `repair` command.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use flotilla_format::ShardId;
use flotilla_node::check_log_bucket_binding;
use flotilla_shard::repair::{DamagedBatch, Repairer, ShardLoss, ShardRepair};
use flotilla_store::StoreUrl;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::verify::list_shard_problems;
use super::{Bucket, BucketArguments, run_without_log_stores};
use crate::commands::exit::Failure;
use crate::commands::output::{format_time, print_line, print_result};

const CONCURRENT_SHARD_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct RepairArguments {
    #[command(flatten)]
    bucket: BucketArguments,

    /// Give up the reported records, which needs write permission. Without it, nothing is changed
    #[arg(long)]
    yes: bool,

    /// Give up all databases of this shard if its manifest is missing or damaged, which makes all nodes rejoin, or the records that an outdated one cannot read; can be repeated
    #[arg(long, value_name = "SHARD", requires = "yes")]
    reset_shard: Vec<u32>,

    /// Give up this log store, which is gone for good, and the last commits that no other has; all nodes must be stopped; can be repeated
    #[arg(long, value_name = "s3://BUCKET/PREFIX", requires = "yes")]
    abandon_log_store: Vec<String>,
}

#[derive(Default, Serialize)]
struct Report {
    is_applied: bool,
    /// Any database of their nodes may lose its last commits before the node failed.
    lost_batches: BTreeSet<String>,
    /// They were unreadable when their log was sealed. Nothing is lost.
    restored_batches: BTreeSet<String>,
    /// All their records have an intact copy.
    recovered_shards: Vec<ShardId>,
    reset_shards: Vec<ShardId>,
    losses: Vec<ShardLoss>,
    unrepaired: Vec<String>,
}

impl Report {
    fn add_repair(&mut self, repair: &ShardRepair) {
        if let Some(DamagedBatch { key, is_restored }) = repair.damaged_batch.clone() {
            let keys =
                if is_restored { &mut self.restored_batches } else { &mut self.lost_batches };
            keys.insert(key);
        }
        match &repair.loss {
            Some(loss) => self.losses.push(loss.clone()),
            None if repair.is_reset => self.reset_shards.push(repair.shard),
            None => self.recovered_shards.push(repair.shard),
        }
    }
}

pub fn repair_bucket(arguments: &RepairArguments) -> Result<()> {
    let names =
        arguments.abandon_log_store.iter().map(|url| Ok(url.parse::<StoreUrl>()?.get_name()));
    let abandoned_names: Vec<_> = names.collect::<Result<_>>()?;
    run_without_log_stores(&arguments.bucket, abandoned_names, async |bucket| {
        anyhow::ensure!(
            !bucket.is_archive,
            "--store is an archive, which `repair` does not change"
        );
        // A reset seals all logs.
        if !arguments.reset_shard.is_empty() {
            let store = bucket.store.clone();
            bucket.run_read(async move { Ok(check_log_bucket_binding(&store).await) }).await??;
        }
        let repairer = Arc::new(Repairer::new(bucket.store.clone()));
        let (report, repairs) = plan_repairs(&bucket, &repairer, arguments).await?;
        // The report precedes the first write, so that an interrupted run has named all that it gave up.
        print_result(arguments.bucket.json, &report, format_report)?;
        let mut open_count = repairs.len();
        if arguments.yes && open_count > 0 {
            open_count = apply_repairs(&bucket, &repairer, repairs).await?;
            if open_count == 0 && !arguments.bucket.json {
                let has_loss = !report.losses.is_empty() || !report.reset_shards.is_empty();
                print_line(if has_loss {
                    "The listed records have been given up."
                } else {
                    "The listed shards have been repaired."
                })?;
            }
        }
        let problem_count = report.unrepaired.len() + open_count;
        ensure!(problem_count == 0, Failure::BucketDamaged(problem_count));
        Ok(())
    })
}

async fn plan_repairs(
    bucket: &Bucket,
    repairer: &Arc<Repairer>,
    arguments: &RepairArguments,
) -> Result<(Report, Vec<ShardRepair>)> {
    let shard_count = bucket.reader.shard_count;
    for shard in &arguments.reset_shard {
        ensure!(
            *shard < shard_count,
            "--reset-shard {shard} must be below the shard count {shard_count}"
        );
    }
    let plans = stream::iter((0..shard_count).map(ShardId)).map(|shard| {
        let (repairer, may_reset) = (repairer.clone(), arguments.reset_shard.contains(&shard.0));
        bucket.run_read(async move {
            if may_reset && let Some(reset) = repairer.plan_reset(shard).await {
                return Ok((shard, Ok(Some(reset))));
            }
            Ok((shard, repairer.plan_repair(shard).await))
        })
    });
    let (mut report, mut repairs) =
        (Report { is_applied: arguments.yes, ..Report::default() }, Vec::new());
    let mut skipped_shards = Vec::new();
    for (shard, result) in plans.buffered(CONCURRENT_SHARD_COUNT).try_collect::<Vec<_>>().await? {
        match result {
            Ok(Some(ShardRepair { outdated_error: Some(error), .. }))
                if !arguments.reset_shard.contains(&shard.0) =>
            {
                report.unrepaired.push(format!(
                    "shard {shard}: {error}; restore its latest version, or give up what it omits with \
                     --yes --reset-shard {shard}"
                ));
            }
            Ok(Some(repair)) => repairs.push(repair),
            Ok(None) => skipped_shards.push(shard),
            Err(error) => report.unrepaired.push(format!("shard {shard}: {error}")),
        }
    }
    // A reset fences all nodes, and an owner's memory or cache may have the only intact copy of a damaged object.
    if repairs.iter().any(|repair| repair.is_reset) {
        report.unrepaired.extend(list_shard_problems(bucket, skipped_shards.clone()).await?);
    }
    let has_reset = repairs.iter().any(|repair| repair.is_reset);
    let mut checked_shards = if has_reset { Vec::new() } else { skipped_shards };
    checked_shards
        .extend(repairs.iter().filter(|repair| !repair.is_reset).map(|repair| repair.shard));
    let missing_packs = list_missing_packs(bucket, checked_shards).await?;
    if !report.unrepaired.is_empty() {
        report.unrepaired.extend(repairs.extract_if(.., |repair| repair.is_reset).map(|repair| {
            format!(
                "shard {}: it is not reset, since that fences the owners of the other damaged shards; \
                 reset those too, or write to them and wait for their next snapshot, and export and delete \
                 each database with a damaged layer",
                repair.shard
            )
        }));
    }
    report.unrepaired.extend(missing_packs);
    repairs.iter().for_each(|repair| report.add_repair(repair));
    Ok((report, repairs))
}

/// Describes each of `shards` that lacks packs or has a damaged catalog, which no repair restores.
async fn list_missing_packs(bucket: &Bucket, shards: Vec<ShardId>) -> Result<Vec<String>> {
    let checks = stream::iter(shards).map(|shard| {
        let reader = bucket.reader.clone();
        bucket.run_read(async move {
            let keys = reader.list_missing_packs(shard).await?;
            if keys.is_empty() {
                let error = reader.list_name_ranges(shard).await.err();
 return Ok(error.map(|error| format!("shard {shard}: {error}")));
}
            Ok(keys.first().map(|key| {
                format!(
                    "shard {shard}: object {key} is missing from the store (missing packs: {}); restore them, or \
                     delete the databases that `flotilla verify` lists",
                    keys.len()
                )
            }))
        })
    });
    let problems: Vec<_> = checks.buffered(CONCURRENT_SHARD_COUNT).try_collect().await?;
    Ok(problems.into_iter().flatten().collect())
}

/// Returns the number of `repairs` that failed.
async fn apply_repairs(
    bucket: &Bucket,
    repairer: &Arc<Repairer>,
    repairs: Vec<ShardRepair>,
) -> Result<usize> {
    let writes = stream::iter(repairs).map(|repair| {
        let repairer = repairer.clone();
        bucket.run_read(async move { Ok((repair.shard, repairer.apply_repair(repair).await)) })
    });
    let results = writes.buffered(CONCURRENT_SHARD_COUNT).try_collect::<Vec<_>>().await;
    let mut failure_count = 0;
    for (shard, result) in results.context(Failure::OutcomeUnknown)? {
        if let Err(error) = result {
            eprintln!("shard {shard} was not repaired: {error}");
            failure_count += 1;
        }
    }
    Ok(failure_count)
}

fn format_report(report: &Report) -> String {
    let mut text = String::new();
    let mut add_line = |line: String| text += &(line + "\n");
    for key in &report.restored_batches {
        add_line(format!("batch {key} is readable again, and none of its records is lost"));
    }
    for key in &report.lost_batches {
        add_line(format!(
            "batch {key} is lost: any database of its node may lose its last changes"
        ));
    }
    for shard in &report.recovered_shards {
        add_line(format!("shard {shard}: all its records have an intact copy, and none is lost"));
    }
    for shard in &report.reset_shards {
        add_line(format!("shard {shard} is reset: all its databases are lost"));
    }
    for loss in &report.losses {
        let count = loss.lost_record_count.map_or("unknown".to_owned(), |count| count.to_string());
        add_line(format!("shard {}: {}; lost records: {count}", loss.shard, loss.cause));
        if loss.revokes_tokens {
            add_line(
                "  all its databases need new tokens, since a revocation may be lost".to_owned(),
            );
        }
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
        (true, _) => {
            "Found nothing to repair. Shards whose owner is live or not sealed yet were not checked: \
             `flotilla verify` checks them."
        }
        (false, true) => "Applying the repairs.",
        (false, false) => {
            "Nothing was changed. Restore the objects, or give up their records with --yes."
        }
    };
    text + summary
}
