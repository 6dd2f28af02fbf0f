//! The options `--archive` and `--history-retention`, as far as they need no store request.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use flotilla_node::{BackupOptions, NodeConfig};
use flotilla_store::StoreUrl;

use super::NodeArguments;

pub fn create_backup_options(arguments: &NodeArguments) -> Result<BackupOptions> {
    let stores = arguments.stores.clone();
    let connect_archive = move |url: &StoreUrl| {
        stores.connect_archive(&url.to_string()).map_err(|error| format!("{error:#}"))
    };
    let archive_url = arguments.archive.as_deref().map(str::parse::<StoreUrl>).transpose();
    let archive_url = archive_url.context("cannot use --archive")?;
    let main_url: StoreUrl = arguments.stores.store.parse()?;
    if let Some(url) = &archive_url {
        ensure!(*url != main_url, "--archive must not be --store, whose loss it is to survive");
        connect_archive(url).map_err(anyhow::Error::msg).context("cannot use --archive")?;
    }
    Ok(BackupOptions {
        retention: arguments.history_retention.map(Into::into),
        default_retention: NodeConfig::new(String::new()).history_retention,
        allows_shorter_retention: arguments.change_history_retention,
        archive_url,
        allows_other_archive: arguments.change_archive,
        is_copy: arguments.store_is_copy,
        allows_archive_adoption: arguments.adopt_archive || arguments.adopt_log_stores,
        main_name: main_url.get_name(),
        connect_archive: Arc::new(connect_archive),
    })
}
