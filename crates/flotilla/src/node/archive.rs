//! The checks of `--archive` at a node's start.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::archive::check_timeline;
use flotilla_store::{Store, StoreBackends, StoreUrl};

use super::NodeArguments;

/// A node starts also while its archive is down, and then repeats the check before its first write to it.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

pub fn connect_archive(arguments: &NodeArguments) -> Result<Option<StoreBackends>> {
    let Some(text) = &arguments.archive else { return Ok(None) };
    let url: StoreUrl = text.parse().context("cannot use --archive")?;
    ensure!(
        url != arguments.stores.store.parse()?,
        "--archive must not be --store, whose loss it is to survive"
    );
    arguments.stores.connect_archive(text).context("cannot use --archive").map(Some)
}

pub async fn check_archive(
    runtime: &Runtime,
    store: &StoreBackends,
    archive: Option<&StoreBackends>,
) -> Result<()> {
    let Some(archive) = archive else { return Ok(()) };
    let [store, archive] = [store, archive].map(|backends| Store::new(runtime.clone(), backends));
    let check = runtime
        .run_until_dropped(Pool::Background, async move { check_timeline(&store, &archive).await });
    let Some(result) = runtime.run_with_timeout(CHECK_TIMEOUT, check).await else {
        tracing::warn!(
            "--archive does not answer, or refuses these credentials; the node starts without it and retries"
        );
        return Ok(());
    };
    result.context("cannot use --archive")
}
