//! The commands that read the bucket itself. They need no node, and only `repair --yes` writes.

mod archive;
mod changes;
mod download;
mod export;
mod history;
mod layers;
mod list;
mod log_stores;
mod node_records;
mod objects;
mod recovery;
mod repair;
mod verify;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flotilla_format::ShardId;
use flotilla_format::keys::CLUSTER_KEY;
use flotilla_node::Timestamp;
use flotilla_pages::{PageError, Version};
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::inspect::{BucketReader, NameRange, ShardView};
use flotilla_store::{LogBucketSettings, Store, StoreBackends, StoreError};
use flotilla_system::SystemPlatform;

pub use export::{BucketExportArguments, export_from_bucket};
pub use list::list_bucket;
pub use recovery::{RecoveryArguments, recover_cluster};
pub use repair::{RepairArguments, repair_bucket};
pub use verify::{VerifyArguments, verify_bucket};

use self::log_stores::{abandon_log_stores, open_log_stores};
use super::exit::Failure;
use super::run_until_signal;
use crate::store_arguments::StoreArguments;

/// `Store` retries forever, so each step has a timeout.
const READ_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[command(after_help = "\
Environment:
  AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN
  configure the store, as for `flotilla node`. Only `repair --yes` needs write permission.")]
pub struct BucketArguments {
    #[command(flatten)]
    stores: StoreArguments,

    /// If --store is an archive, read its state at this RFC 3339 time [default: the latest]
    #[arg(long, value_name = "TIME")]
    timestamp: Option<Timestamp>,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

struct Bucket {
    runtime: Runtime,
    store: Store,
    reader: Arc<BucketReader>,
    /// Of the log buckets that the command does without.
    log_store_errors: Vec<String>,
    is_archive: bool,
}

impl Bucket {
    async fn list_name_ranges(&self, shard: ShardId) -> Result<Vec<NameRange>> {
        let reader = self.reader.clone();
        self.run_read(async move { reader.list_name_ranges(shard).await }).await
    }

    async fn read_view(&self, shard: ShardId, range: NameRange) -> Result<ShardView> {
        let reader = self.reader.clone();
        self.run_read(async move { reader.read_view(shard, &range).await }).await
    }

    async fn read_later_view(&self, view: &ShardView) -> Result<Option<ShardView>> {
        let (reader, view) = (self.reader.clone(), view.clone());
        self.run_read(async move { reader.read_later_view(&view).await }).await
    }

    async fn read_region(&self, version: &Arc<Version>, region: u32) -> Result<Vec<u8>> {
        let (reader, version) = (self.reader.clone(), version.clone());
        self.run_read(async move { reader.read_region(&version, region).await }).await
    }

    /// Runs `read` on the threads that own the store's connections.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T, PageError>> + Send + 'static,
    ) -> Result<T> {
        let read = self.runtime.run_on(Pool::Background, read);
        let output = self.runtime.run_with_timeout(READ_TIMEOUT, read).await;
        Ok(output
            .with_context(|| format!("the store's requests failed for {READ_TIMEOUT:?}"))??)
    }
}

fn run_on_bucket(
    arguments: &BucketArguments,
    command: impl AsyncFnOnce(Bucket) -> Result<()>,
) -> Result<()> {
    run_without_log_stores(arguments, Vec::new(), command)
}

/// Like `run_on_bucket`, after it has given up the log buckets `abandoned_names`.
fn run_without_log_stores(
    arguments: &BucketArguments,
    abandoned_names: Vec<String>,
    command: impl AsyncFnOnce(Bucket) -> Result<()>,
) -> Result<()> {
    let platform = SystemPlatform::new().context("cannot start threads")?;
    let runtime = Runtime::new(platform.clone());
    platform.run_main(run_until_signal(async {
        let (backends, settings) = arguments.stores.connect_stores()?;
        let archive = arguments.stores.connect_archive(&arguments.stores.store)?;
        let gap_count = Arc::<AtomicUsize>::default();
        let opening = open_bucket(
            Store::new(runtime.clone(), &backends),
            settings,
            abandoned_names,
            archive,
            arguments.timestamp,
            gap_count.clone(),
        );
        let bucket = runtime.run_on(Pool::Background, opening).await;
        command(
            bucket.with_context(|| format!("cannot read {}", arguments.stores.describe_store()))?,
        )
        .await?;
        let gap_count = gap_count.load(Relaxed);
        ensure!(gap_count == 0, Failure::ArchiveGaps(gap_count));
        Ok(())
    }))
}

/// `archive` reaches the archive that the prefix of `store` may be.
async fn open_bucket(
    mut store: Store,
    settings: LogBucketSettings,
    abandoned_names: Vec<String>,
    archive: StoreBackends,
    time: Option<Timestamp>,
    gap_count: Arc<AtomicUsize>,
) -> Result<Bucket> {
    // A single request, so that a wrong endpoint or wrong credentials are reported at once.
    let cluster = store.try_get(CLUSTER_KEY).await;
    let is_archive = cluster.is_err();
    match cluster {
        Err(StoreError::NotFound) => {
            let runtime = store.get_runtime();
            let Some(recovery) = archive::open_archive(runtime, &archive, time).await? else {
                bail!("it has no cluster: the object {CLUSTER_KEY:?} does not exist")
            };
            match recovery.complete_time_ms {
                Some(time_ms) => {
                    eprintln!("This archive has every change before {}.", Timestamp(time_ms))
                }
                None => eprintln!("warning: this archive is not complete for any time yet"),
            }
            store = archive::create_view(runtime, &archive, recovery, gap_count);
        }
        result => {
            result?;
            ensure!(
                time.is_none(),
                "--timestamp needs an archive; `flotilla db export` reads a cluster's history"
            );
        }
    };
    abandon_log_stores(&store, &settings, &abandoned_names).await?;
    let (store, log_store_errors) = open_log_stores(store, settings).await?;
    for error in &log_store_errors {
        eprintln!("warning: continuing without the log store {error}");
    }
    let reader = Arc::new(BucketReader::open(store.clone()).await?);
    Ok(Bucket { runtime: store.get_runtime().clone(), store, reader, log_store_errors, is_archive })
}

/// Separates damage, as the inner error, from a failure to reach the store.
fn describe_damage<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(error) => match error.downcast_ref() {
            None | Some(PageError::Timeout(_)) => Err(error),
            Some(damage) => Ok(Err(damage.to_string())),
        },
    }
}
