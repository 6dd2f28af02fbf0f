//! Replaces all pages of a database in one commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_format::{DatabaseName, LayerBuilder, REGION_BYTES, Receipt};
use flotilla_pages::{Layer, Layers, Page, ReadHistory, Version};

use super::HistoryError;
use crate::{Commit, DatabaseView, Shard, ShardError};

/// Fields of SQLite's file header, each with four big-endian bytes.
const CHANGE_COUNTER_OFFSET: usize = 24;
const PAGE_COUNT_OFFSET: usize = 28;
const SCHEMA_COOKIE_OFFSET: usize = 40;
/// 0 until the first table is created.
const TEXT_ENCODING_OFFSET: usize = 56;
const VERSION_VALID_FOR_OFFSET: usize = 92;

fn read_field(page: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| page[offset + index]))
}

impl Shard {
    /// Commits the layers of `restored`, which hold a whole SQLite file in the database's page size, with `pages`, which
    /// change or extend it. The caller holds the database's write lock until it returns, which is once the commit is
    /// durable. Call it on `Pool::Background`.
    pub async fn restore_pages(
        self: Arc<Self>,
        name: DatabaseName,
        restored: Arc<Version>,
        pages: BTreeMap<u32, Page>,
        receipt: Option<Receipt>,
    ) -> Result<DatabaseView, HistoryError> {
        let id = restored.database_id;
        let page_count = pages.keys().copied().fold(restored.page_count, u32::max);
        let current = self.get_latest_version(&name, id)?;
        let write = self.write_changed_pages(&current, &restored, pages, page_count);
        let mut layers =
            self.stopped.run_until_cancelled(write).await.ok_or(ShardError::Stopped)??;
        layers.extend(restored.layers.iter().cloned());
        layers.sort_by_key(|layer| layer.reference.region);
        let layers = Layers::from(layers);
        let base_transaction_id = current.transaction_id;
        // It would keep its pages charged while the commit waits for the write budget.
        drop(current);
        let shard = self.clone();
        let commit = Commit { base_transaction_id, page_count, pages: Default::default(), receipt };
        let commit = move || shard.commit_layer_list(&name, id, commit, |_| layers, |_| true);
        let (ticket, database) = self.context.runtime.run_blocking(commit).await?;
        self.wait_for_commit(ticket).await?;
        Ok(database)
    }

    /// Stores `pages`, and the first page of `restored` with counters that no version up to `current` has had, as SQLite's
    /// backup does. Connections compare those to decide whether their cached pages and their schema are valid.
    async fn write_changed_pages(
        &self,
        current: &Version,
        restored: &Version,
        mut pages: BTreeMap<u32, Page>,
        page_count: u32,
    ) -> Result<Vec<Arc<Layer>>, HistoryError> {
        let (page_store, history) = (&self.context.page_store, ReadHistory::default());
        let mut page = Arc::unwrap_or_clone(match pages.remove(&1) {
            Some(page) => page,
            None => page_store.read_page(restored, 1, &history).await?,
        });
        let current_page = match current.page_count {
            0 => Ok(vec![0; page.len()].into()),
            _ => page_store.read_page(current, 1, &history).await,
        };
        if let Ok(current_page) = &current_page
            && let [old @ (1..), new @ (1..)] =
                [&current_page[..], &page].map(|page| read_field(page, TEXT_ENCODING_OFFSET))
            && old != new
        {
            return Err(HistoryError::OtherEncoding);
        }
        // A restore is the remedy for a database with a damaged page.
        let compute_counter = |offset: usize| match &current_page {
            Ok(current_page) => read_field(current_page, offset).wrapping_add(1),
            Err(_) => self.context.runtime.generate_random_u64() as u32 >> 1,
        };
        let change_counter = compute_counter(CHANGE_COUNTER_OFFSET);
        for (offset, value) in [
            (CHANGE_COUNTER_OFFSET, change_counter),
            (PAGE_COUNT_OFFSET, page_count),
            (SCHEMA_COOKIE_OFFSET, compute_counter(SCHEMA_COOKIE_OFFSET)),
            (VERSION_VALID_FOR_OFFSET, change_counter),
        ] {
            page[offset..offset + 4].copy_from_slice(&value.to_be_bytes());
        }
        pages.insert(1, page.into());
        let mut builders = BTreeMap::<u32, LayerBuilder>::new();
        for (page_number, page) in pages {
            let region = (page_number - 1) / (REGION_BYTES / restored.page_size);
            builders.entry(region).or_default().add_page(page_number, &page);
        }
        let (mut layers, mut writer) = (Vec::new(), self.create_pack_writer());
        for (region, builder) in builders {
            layers.push(writer.add_layer(region, builder).await);
        }
        writer.finish().await;
        Ok(layers)
    }
}
