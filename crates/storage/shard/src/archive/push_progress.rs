//! Gives an earlier state the latest progress of Turso's replicas, which would otherwise push the undone changes again
//! (journal/turso-push.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_budget::Kind;
use flotilla_format::DatabaseName;
use flotilla_pages::{Page, PageStore, Version};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};

use super::replay::Replay;
use super::source::{MAX_CONCURRENT_READS, ShardSource};

/// Takes a later and an earlier state, and returns the pages that change or extend the earlier one. It needs SQL, which
/// this crate lacks.
pub type CopyPushProgress = Box<
    dyn Fn(Arc<PageStore>, [Arc<Version>; 2]) -> BoxFuture<'static, Result<ChangedPages, String>>
        + Send
        + Sync,
>;
type ChangedPages = BTreeMap<u32, Page>;

impl Replay {
    /// Reads pages only of the databases that have changed between this state at `time_ms` and `latest`.
    pub async fn copy_push_progress(
        &mut self,
        latest: &mut Self,
        source: &ShardSource<'_>,
        time_ms: u64,
    ) {
        let Some(copy) = source.recovery.copy_push_progress.get() else { return };
        let (later_versions, mut copies) =
            (self.find_last_versions(latest, source, time_ms).await, Vec::new());
        for (name, later) in later_versions {
            let earlier = self.contents.databases[&name].get_logged_version().clone();
            if later.database_id != earlier.database_id
                || later.transaction_id > earlier.transaction_id
            {
                let page_store = source.recovery.page_store.clone();
                copies.push(async move { (name, copy(page_store, [later, earlier]).await) });
            }
        }
        let mut copies = stream::iter(copies).buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((name, result)) = copies.next().await {
            match result {
                Ok(pages) => self.apply_pages(&name, pages),
                Err(cause) => drop(self.problems.causes.insert(format!(
                    "Turso's replicas of database {name} may repeat their later pushes: {cause}"
                ))),
            }
        }
    }

    /// Returns the state that each database has in `latest`, or had at its last deletion.
    async fn find_last_versions(
        &mut self,
        latest: &mut Self,
        source: &ShardSource<'_>,
        time_ms: u64,
    ) -> BTreeMap<DatabaseName, Arc<Version>> {
        self.load_all_databases().await;
        latest.load_all_databases().await;
        let (mut versions, mut deleted_lineages) = (BTreeMap::new(), BTreeMap::new());
        for (name, database) in &self.contents.databases {
            let lineage = database.metadata.id.get_lineage();
            match latest.contents.databases.get(name) {
                Some(later) if later.metadata.id.get_lineage() == lineage => {
                    versions.insert(name.clone(), later.get_logged_version().clone());
                }
                _ => drop(deleted_lineages.insert(name, lineage)),
            }
        }
        if !deleted_lineages.is_empty() {
            let mut ends = BTreeMap::new();
            for event in latest.read_late_events(source, time_ms).await {
                if deleted_lineages.get(&event.name) == Some(&event.metadata.id.get_lineage()) {
                    ends.insert(
                        event.name.clone(),
                        (event.name, event.sequence, event.metadata.id),
                    );
                }
            }
            for deleted in source.read_earlier_databases(ends.into_values().collect()).await {
                versions.insert(deleted.name, deleted.database.get_logged_version().clone());
            }
        }
        versions
    }

    fn apply_pages(&mut self, name: &DatabaseName, pages: ChangedPages) {
        let Some(last_page_number) = pages.keys().last().copied() else { return };
        let database = self.contents.databases.get_mut(name).expect("the database is loaded");
        let mut charge = database.account.force_charge(Kind::Pages, 0);
        let version = database.get_version_for_replay();
        version.apply_pages(version.page_count.max(last_page_number), pages, &mut charge);
    }
}
