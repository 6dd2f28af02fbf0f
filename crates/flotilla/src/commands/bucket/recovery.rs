//! The `restore` command, which rebuilds a cluster from its archive.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flotilla_format::{DatabaseName, ShardId};
use flotilla_node::{RecoveryEngine, Timestamp};
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::archive::RecoveryReport;
use flotilla_store::{Store, check_store};
use flotilla_system::SystemPlatform;
use serde::Serialize;

use super::READ_TIMEOUT;
use super::archive::{describe_error, describe_problems, open_recovery};
use crate::commands::exit::Failure;
use crate::commands::output::{format_size, print_change};
use crate::commands::run_until_signal;
use crate::store_arguments::{connect_archive, connect_store, describe_store};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "\
It only reads the archive. After an interruption, the same command continues. Then start nodes on --store with the
cluster's FLOTILLA_ADMIN_TOKEN, and with a new --archive and new --log-store prefixes.

Environment:
  AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN
  FLOTILLA_ARCHIVE_ACCESS_KEY_ID, FLOTILLA_ARCHIVE_SECRET_ACCESS_KEY, FLOTILLA_ARCHIVE_SESSION_TOKEN
  as for `flotilla node`.")]
pub struct RecoveryArguments {
    /// The --archive of the cluster
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    from: String,

    /// An empty prefix for the new cluster
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    store: String,

    /// Rebuild the state at this RFC 3339 time, with all later revocations of tokens [default: the latest]
    #[arg(long, value_name = "TIME")]
    timestamp: Option<Timestamp>,

    /// Use the machine's or pod's AWS role instead of AWS_ACCESS_KEY_ID
    #[arg(long)]
    instance_credentials: bool,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary {
    shard_count: u32,
    copied_bytes: u64,
    /// Apart from `problems`, the archive had every change that was acknowledged before it.
    complete_until: Option<Timestamp>,
    /// Later deletions may be omitted.
    deletions_until: Option<Timestamp>,
    timestamp: Option<Timestamp>,
    /// Those with `incomplete_databases`, and those in which any database may be incomplete.
    shards_with_gaps: Vec<ShardId>,
    incomplete_databases: Vec<DatabaseName>,
    /// Those that were created after `complete_until`, and whose pages the archive lacks.
    pending_databases: Vec<DatabaseName>,
    problems: Vec<String>,
}

#[derive(Default)]
struct Progress {
    shard_count: AtomicU64,
    byte_count: AtomicU64,
    /// Those that have changed after `--timestamp`, and have been examined.
    database_count: AtomicU64,
}

pub fn recover_cluster(arguments: &RecoveryArguments) -> Result<()> {
    let platform = SystemPlatform::new().context("cannot start threads")?;
    let runtime = Runtime::new(platform.clone());
    let summary = platform.run_main(run_until_signal(run_recovery(&runtime, arguments)))?;
    print_change(arguments.json, &summary, format_summary)?;
    ensure!(
        summary.shards_with_gaps.is_empty(),
        Failure::ArchiveGaps(summary.shards_with_gaps.len())
    );
    ensure!(summary.problems.is_empty(), Failure::BucketDamaged(summary.problems.len()));
    Ok(())
}

async fn run_recovery(runtime: &Runtime, arguments: &RecoveryArguments) -> Result<Summary> {
    let RecoveryArguments { from, store, timestamp, instance_credentials, .. } = arguments;
    let (archive, timestamp) =
        (connect_archive(from, *instance_credentials).context("cannot use --from")?, *timestamp);
    let target = Store::new(
        runtime.clone(),
        &connect_store(store, *instance_credentials).context("cannot use --store")?,
    );
    let (task_runtime, checked_target) = (runtime.clone(), target.clone());
    let opening = async move {
        open_recovery(&task_runtime, &archive, timestamp, true).await?.context("it has no archive")
    };
    let recovery = runtime.run_on(Pool::Background, opening).await;
    let recovery = recovery.with_context(|| format!("cannot read {}", describe_store(from)))?;
    let context = || format!("cannot restore to {}", describe_store(store));
    let check = runtime.run_on(Pool::Background, async move { check_store(&checked_target).await });
    check.await.map_err(anyhow::Error::msg).with_context(context)?;

    let (shard_count, progress) = (recovery.shard_count, Arc::new(Progress::default()));
    let (engine, task_progress) = (RecoveryEngine::start(runtime), progress.clone());
    recovery.copy_push_progress.get_or_init(|| {
        Box::new(move |page_store, versions| {
            let (engine, progress) = (engine.clone(), task_progress.clone());
            Box::pin(async move {
                let result = engine.copy_push_progress(page_store, versions).await;
                progress.database_count.fetch_add(1, Relaxed);
                result
            })
        })
    });
    let task_progress = progress.clone();
    let record_progress = move |shard_count, byte_count| {
        task_progress.shard_count.fetch_add(shard_count, Relaxed);
        task_progress.byte_count.fetch_add(byte_count, Relaxed);
    };
    let task = runtime.run_on(Pool::Background, async move {
        recovery.recover_cluster(&target, record_progress).await
    });
    let RecoveryReport {
        complete_time_ms,
        deletion_time_ms,
        mut problems,
        shard_problems,
        pending_databases,
    } = tokio::select! {
        result = task => result.map_err(describe_error),
        result = print_progress(&progress, shard_count) => result,
    }
    .with_context(context)?;
    let (mut shards_with_gaps, mut incomplete_databases) = (Vec::new(), Vec::new());
    for (shard, shard_problems) in shard_problems {
        problems.extend(describe_problems(shard, &shard_problems));
        shards_with_gaps.extend(shard_problems.is_incomplete().then_some(shard));
        incomplete_databases.extend(shard_problems.incomplete_databases);
    }
    Ok(Summary {
        shard_count,
        copied_bytes: progress.byte_count.load(Relaxed),
        complete_until: complete_time_ms.map(Timestamp),
        deletions_until: deletion_time_ms.map(Timestamp),
        timestamp,
        shards_with_gaps,
        incomplete_databases,
        pending_databases: pending_databases.into_iter().collect(),
        problems,
    })
}

/// Prints lines, which a log keeps too. It fails once the progress has stopped, since `Store` retries forever.
async fn print_progress(progress: &Progress, total_count: u32) -> Result<RecoveryReport> {
    let (mut previous_counts, mut idle_time) = ([0; 3], Duration::ZERO);
    while idle_time < READ_TIMEOUT {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let counts = [&progress.shard_count, &progress.byte_count, &progress.database_count]
            .map(|count| count.load(Relaxed));
        eprintln!(
            "restored {} of {total_count} shards; copied {}",
            counts[0],
            format_size(counts[1])
        );
        idle_time =
            if counts == previous_counts { idle_time + PROGRESS_INTERVAL } else { Duration::ZERO };
        previous_counts = counts;
    }
    bail!(
        "the stores' requests failed for {READ_TIMEOUT:?}; the same command continues the recovery"
    )
}

fn format_summary(summary: &Summary) -> String {
    let mut lines = vec![format!(
        "Restored {} shards, and copied {}.",
        summary.shard_count,
        format_size(summary.copied_bytes)
    )];
    lines.push(match (summary.complete_until, summary.timestamp) {
        (Some(end), Some(time)) => format!("Repeat the deletions after {time}, and the revocations of tokens after {end}."),
        (Some(end), None) => format!("Every change before {end} is restored. Repeat later deletions and revocations of tokens."),
        (None, _) => "The archive was never complete, so any change may be missing. Revoke all tokens.".to_owned(),
    });
    if let (Some(end), None) = (summary.complete_until, summary.timestamp) {
        lines.push(format!("Some later commits are restored too. `--timestamp {end}` omits them."));
        lines.extend(
            summary
                .pending_databases
                .iter()
                .map(|name| format!("Database {name} was created later, and is not restored.")),
        );
        if let Some(time) = summary.deletions_until.filter(|time| *time < end) {
            lines.push(format!("The archive lacks packs from after {time}, so repeat the deletions after that time too. `--timestamp {time}` has the source of a missing fork as it was before."));
        }
    }
    if let count @ 1.. = summary.shards_with_gaps.len() {
        lines.push(format!(
            "But a gap in the archive may leave {count} shards at an earlier state."
        ));
    } else if !summary.problems.is_empty() {
        lines.push("But the archive is damaged.".to_owned());
    }
    lines.extend(summary.problems.iter().cloned());
    lines.join("\n")
}
