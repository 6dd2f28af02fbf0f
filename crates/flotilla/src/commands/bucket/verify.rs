//! The `verify` command.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use flotilla_format::archive::{TIMELINE_KEY, Timeline};
use flotilla_format::keys::{GENERATION_KEY, GENERATION_MARKER_PREFIX};
use flotilla_format::{BackupPolicy, DatabaseName, Generation, REGION_BYTES, ShardId};
use flotilla_log::list_incarnations;
use flotilla_pages::{PageError, Version};
use flotilla_shard::inspect::{ShardView, verify_receipt_files};
use flotilla_store::{ObjectError, Store};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use tokio::sync::{Mutex, Semaphore};

use super::history::list_history_problems;
use super::layers::{MAX_ATTEMPT_COUNT, is_pack_replaced};
use super::node_records::verify_log;
use super::objects::{CONCURRENT_READ_COUNT, Damage, ObjectCheck};
use super::{Bucket, BucketArguments, describe_damage, run_on_bucket};
use crate::commands::exit::Failure;
use crate::commands::output::{format_size, print_result, start_progress};

const CONCURRENT_SHARD_COUNT: usize = 32;
const CONCURRENT_REGION_COUNT: usize = 32;
/// A smaller database takes a part of them, so that more are read at once.
const PERMITS_PER_REGION: u32 = 8;
/// For each shard.
const CONCURRENT_DATABASE_COUNT: usize = 16;
const DATABASES_PER_PREFETCH: usize = 256;

#[derive(clap::Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    bucket: BucketArguments,

    /// Also read the pages and records of the history of this last duration, and not only its steps
    // It is off because a day of history can be a hundred times the live data.
    // Give it after damage of the bucket, or regularly with a short duration (journal/history.md).
    #[arg(long, value_name = "DURATION")]
    history: Option<humantime::Duration>,
}

#[derive(Default, Serialize)]
struct Report {
    shard_count: u32,
    /// The databases without a problem, and their size.
    database_count: u64,
    size_bytes: u64,
    problems: Vec<Problem>,
    /// They are no problem, since the others have every commit.
    unavailable_log_stores: Vec<String>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Problem {
    /// `None` for an object of a log or of the cluster.
    shard: Option<ShardId>,
    /// `None` unless a single database is affected.
    database: Option<DatabaseName>,
    message: String,
}

impl Report {
    /// Adds `message`, with which a read has failed, and the rest of `damage`.
    fn add_problems(
        &mut self,
        shard: ShardId,
        database: Option<&DatabaseName>,
        message: String,
        mut damage: Damage,
    ) {
        damage.0.retain(|key, _| !message.contains(key));
        self.problems.extend(
            [message].into_iter().chain(damage.0.into_values()).map(|message| Problem {
                shard: Some(shard),
                database: database.cloned(),
                message,
            }),
        );
    }
}

struct Verifier<'a> {
    bucket: &'a Bucket,
    region_permits: Semaphore,
    progress: ProgressBar,
    checked_count: AtomicU64,
}

struct ShardCheck<'a> {
    verifier: &'a Verifier<'a>,
    shard: ShardId,
    /// The latest state that has been read.
    view: Mutex<ShardView>,
}

pub fn verify_bucket(
    VerifyArguments { bucket: arguments, history }: &VerifyArguments,
) -> Result<()> {
    run_on_bucket(arguments, async |bucket| {
        ensure!(
            history.is_none() || !bucket.is_archive,
            "--history needs a main bucket; --timestamp selects an earlier state of an archive"
        );
        let shard_count = bucket.reader.shard_count;
        let verifier = Verifier::new(&bucket);
        let mut report = Report {
            shard_count,
            unavailable_log_stores: bucket.log_store_errors.clone(),
            problems: verifier.verify_node_records().await?,
            ..Report::default()
        };
        let mut shards = stream::iter(0..shard_count)
            .map(|shard| verifier.verify_shard(ShardId(shard)))
            .buffer_unordered(CONCURRENT_SHARD_COUNT);
        while let Some(shard_report) = shards.try_next().await? {
            report.database_count += shard_report.database_count;
            report.size_bytes += shard_report.size_bytes;
            report.problems.extend(shard_report.problems);
        }
        if !bucket.is_archive {
            let check = verify_cluster_objects(bucket.store.clone());
            report.problems.extend(verifier.run_check(None, check).await?);
            verifier.progress.set_message("verifying the history:");
            for (shard, message) in list_history_problems(&bucket, history.map(Into::into)).await? {
                report.problems.push(Problem { shard, database: None, message });
            }
        }
        verifier.progress.finish_and_clear();
        report.problems.sort_by_key(|problem| (problem.shard, problem.database.clone()));
        print_result(arguments.json, &report, format_report)?;
        ensure!(report.problems.is_empty(), Failure::BucketDamaged(report.problems.len()));
        Ok(())
    })
}

/// Returns the errors of the small objects that a starting node reads, and that a cluster may lack.
async fn verify_cluster_objects(store: Store) -> Result<Vec<ObjectError>, ObjectError> {
    // A marker follows the first generation.
    let has_marker = !store.list(GENERATION_MARKER_PREFIX).await.is_empty();
    let errors = [
        store.read_value::<Generation>(GENERATION_KEY).await.err(),
        store.read_value::<BackupPolicy>(BackupPolicy::KEY).await.err(),
        store.read_value::<Timeline>(TIMELINE_KEY).await.err(),
    ];
    let is_problem = |error: &ObjectError| match error {
        ObjectError::Missing(key) => has_marker && key == GENERATION_KEY,
        ObjectError::Unreadable(..) => true,
    };
    Ok(errors.into_iter().flatten().filter(is_problem).collect())
}

/// Describes the damage of `shards`.
pub(super) async fn list_shard_problems(
    bucket: &Bucket,
    shards: Vec<ShardId>,
) -> Result<Vec<String>> {
    let verifier = Verifier::new(bucket);
    let reports = stream::iter(&shards).map(|shard| verifier.verify_shard(*shard));
    let reports: Vec<_> = reports.buffered(CONCURRENT_SHARD_COUNT).try_collect().await?;
    verifier.progress.finish_and_clear();
    let problems = shards.iter().zip(reports).flat_map(|(shard, report)| {
        report
            .problems
            .into_iter()
            .map(move |problem| format!("shard {shard}: {}", problem.message))
    });
    Ok(problems.collect())
}

impl<'a> Verifier<'a> {
    fn new(bucket: &'a Bucket) -> Self {
        let region_permits = Semaphore::new(CONCURRENT_REGION_COUNT * PERMITS_PER_REGION as usize);
        let progress = start_progress(None, "verifying");
        Self { bucket, region_permits, progress, checked_count: AtomicU64::new(0) }
    }

    async fn verify_node_records(&self) -> Result<Vec<Problem>> {
        let store = self.bucket.store.clone();
        let ids = self.bucket.run_read(async move { Ok(list_incarnations(&store).await) }).await?;
        let verify_record = async |(id, is_collected)| {
            let (store, reader) = (self.bucket.store.clone(), self.bucket.reader.clone());
            self.run_check(None, async move { verify_log(&store, &reader, id, is_collected).await })
                .await
        };
        let results = stream::iter(ids).map(verify_record).buffered(CONCURRENT_SHARD_COUNT);
        Ok(results.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns a problem for each error of `check`.
    async fn run_check(
        &self,
        shard: Option<ShardId>,
        check: impl Future<Output = Result<Vec<ObjectError>, ObjectError>> + Send + 'static,
    ) -> Result<Vec<Problem>> {
        let check = async move { Ok(check.await.unwrap_or_else(|error| vec![error])) };
        let errors = self.bucket.run_read(check).await?.into_iter();
        Ok(errors
            .map(|error| Problem { shard, database: None, message: error.to_string() })
            .collect())
    }

    async fn verify_shard(&self, shard: ShardId) -> Result<Report> {
        let mut report = Report::default();
        if let Err(message) = describe_damage(self.verify_databases(shard, &mut report).await)? {
            let damage = ObjectCheck::new(self.bucket).verify_shard(shard).await?;
            report.add_problems(shard, None, message, damage);
        }
        let store = self.bucket.store.clone();
        let check = async move { verify_receipt_files(&store, shard).await };
        report.problems.extend(self.run_check(Some(shard), check).await?);
        let reader = self.bucket.reader.clone();
        let check = async move { reader.check_watermark(shard).await.map(|()| Vec::new()) };
        report.problems.extend(self.run_check(Some(shard), check).await?);
        // Each check reports an unreadable manifest.
        let mut distinct = BTreeSet::new();
        report.problems.retain(|problem| distinct.insert(problem.clone()));
        Ok(report)
    }

    /// Holds one range of names at a time, so its memory does not grow with the number of idle databases.
    async fn verify_databases(&self, shard: ShardId, report: &mut Report) -> Result<()> {
        for range in self.bucket.list_name_ranges(shard).await? {
            let view = self.bucket.read_view(shard, range).await?;
            let mut databases = Vec::from_iter(
                view.databases.iter().map(|(name, found)| (name.clone(), found.version.clone())),
            );
            // Those of a group are then in few packs.
            databases.sort_by_key(|(_, version)| {
                version.layers.first().map(|layer| (layer.reference.pack, layer.reference.offset))
            });
            let check = ShardCheck { verifier: self, shard, view: view.into() };
            for group in databases.chunks(DATABASES_PER_PREFETCH) {
                let reader = self.bucket.reader.clone();
                let versions = Vec::from_iter(group.iter().map(|(_, version)| version.clone()));
                let prefetch = async move {
                    reader.prefetch_small_databases(&versions).await;
                    Ok(())
                };
                self.bucket.run_read(prefetch).await?;
                check.verify_group(group, report).await?;
            }
        }
        Ok(())
    }
}

impl ShardCheck<'_> {
    async fn verify_group(
        &self,
        databases: &[(DatabaseName, Arc<Version>)],
        report: &mut Report,
    ) -> Result<()> {
        let mut results = stream::iter(databases)
            .map(async |(name, _)| {
                let result = match describe_damage(self.verify_database(name).await)? {
                    Ok(size_bytes) => Ok(size_bytes),
                    Err(message) => Err((message, self.list_damaged_packs(name).await?)),
                };
                anyhow::Ok((result, name))
            })
            .buffer_unordered(CONCURRENT_DATABASE_COUNT);
        while let Some((result, name)) = results.try_next().await? {
            match result {
                Ok(Some(size_bytes)) => {
                    report.database_count += 1;
                    report.size_bytes += size_bytes;
                }
                Ok(None) => {}
                Err((message, damage)) => {
                    report.add_problems(self.shard, Some(name), message, damage)
                }
            }
            let count = self.verifier.checked_count.fetch_add(1, Ordering::Relaxed) + 1;
            self.verifier.progress.set_message(format!("verifying: {count} databases,"));
        }
        Ok(())
    }

    /// Returns the size of the database, or `None` if it has been deleted.
    async fn verify_database(&self, name: &DatabaseName) -> Result<Option<u64>> {
        let Some(version) = find_version(&*self.view.lock().await, name) else { return Ok(None) };
        let permit_count = version.get_size().div_ceil((REGION_BYTES / PERMITS_PER_REGION).into());
        let permit_count = permit_count.min(PERMITS_PER_REGION.into()) as u32;
        stream::iter((0..version.get_region_count()).map(Ok))
            .try_for_each_concurrent(CONCURRENT_REGION_COUNT, async |region| {
                let _permit = self.verifier.region_permits.acquire_many(permit_count).await?;
                self.verify_region(name, &version, region).await
            })
            .await?;
        Ok(Some(version.get_size()))
    }

    /// Checks each layer of a database whose read has ended at its first error.
    async fn list_damaged_packs(&self, name: &DatabaseName) -> Result<Damage> {
        let mut damage = Damage::default();
        let Some(version) = find_version(&*self.view.lock().await, name) else { return Ok(damage) };
        let permit_count = CONCURRENT_READ_COUNT.min(version.layers.len()) as u32;
        let _permit =
            self.verifier.region_permits.acquire_many(permit_count * PERMITS_PER_REGION).await?;
        let layers = version.layers.iter().map(|layer| (layer.reference, Some(version.page_size)));
        ObjectCheck::new(self.verifier.bucket)
            .verify_layers(self.shard, layers, &mut damage)
            .await?;
        let latest =
            describe_damage(self.read_latest_version(name).await)?.unwrap_or(Some(version));
        let layers = latest.iter().flat_map(|latest| latest.layers.iter());
        damage.retain_packs(self.shard, layers.map(|layer| layer.reference.pack));
        Ok(damage)
    }

    async fn verify_region(
        &self,
        name: &DatabaseName,
        version: &Arc<Version>,
        region: u32,
    ) -> Result<()> {
        let Verifier { bucket, progress, .. } = self.verifier;
        let mut attempt_count = 1;
        let latest = loop {
            let error = match bucket.read_region(version, region).await {
                Ok(bytes) => {
                    progress.inc(bytes.len() as u64);
                    return Ok(());
                }
                Err(error) if error.is::<PageError>() => error,
                Err(error) => return Err(error),
            };
            match self.read_latest_version(name).await? {
                None => return Ok(()),
                Some(latest) if is_pack_replaced(&error, self.shard, &latest) => break latest,
                Some(_) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
                Some(_) => return Err(error),
            }
        };
        // A busy owner could overtake every read of the whole region, so each layer is checked by itself.
        let layers = latest.layers.iter().map(|layer| layer.reference);
        for layer in layers.filter(|layer| layer.region == region) {
            if let Err(error) = bucket.verify_layer(self.shard, layer, Some(latest.page_size)).await
                && let Some(latest) = self.read_latest_version(name).await?
                && !is_pack_replaced(&error, self.shard, &latest)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn read_latest_version(&self, name: &DatabaseName) -> Result<Option<Arc<Version>>> {
        let mut view = self.view.lock().await;
        if let Some(later) = self.verifier.bucket.read_later_view(&view).await? {
            *view = later;
        }
        Ok(find_version(&view, name))
    }
}

fn find_version(view: &ShardView, name: &DatabaseName) -> Option<Arc<Version>> {
    view.databases.get(name).map(|database| database.version.clone())
}

fn format_report(report: &Report) -> String {
    let problems = report.problems.iter().map(|Problem { shard, database, message }| {
        match (shard, database) {
            (_, Some(name)) => format!("database {name}: {message}\n"),
            (Some(shard), None) => format!("shard {shard}: {message}\n"),
            (None, None) => format!("{message}\n"),
        }
    });
    format!(
        "{}Shards: {}. Intact databases: {} ({}). Problems: {}.",
        String::from_iter(problems),
        report.shard_count,
        report.database_count,
        format_size(report.size_bytes),
        report.problems.len()
    )
}
