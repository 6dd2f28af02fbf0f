//! Lists the deleted databases that the history still has, and undeletes one.

use std::collections::BTreeMap;

use flotilla_format::{
    Change, ContinuedTotals, DatabaseMetadata, DatabaseName, DeletionEvent, HistoryRef, Manifest,
    Receipt, Sequence, StepLocation,
};
use flotilla_store::ObjectError;
use futures::{StreamExt, stream};

use super::{HistoryError, create_step_search};
use crate::database::Database;
use crate::{DatabaseView, NewDatabase, Shard, ShardError};

const MAX_CONCURRENT_STEPS: usize = 8;

/// The last deletion of a lineage, which no undelete has followed.
pub struct DeletedDatabase {
    pub event: DeletionEvent,
    /// Whether another database has had its name since.
    pub is_name_reused: bool,
    /// The shard's last record when this was read.
    read_sequence: Sequence,
}

pub(crate) fn describe_event(
    name: &DatabaseName,
    database: &Database,
    sequence: Sequence,
    unix_time_ms: u64,
    is_reversal: bool,
) -> DeletionEvent {
    let (metadata, version) = (database.metadata, database.get_logged_version());
    DeletionEvent {
        name: name.clone(),
        sequence,
        unix_time_ms: unix_time_ms.max(metadata.last_commit_at_ms),
        is_reversal,
        metadata,
        transaction_id: version.transaction_id,
        page_size: version.page_size,
        page_count: version.page_count,
    }
}

impl Shard {
    pub fn has_unsnapshotted_deletion(&self, name: &DatabaseName) -> bool {
        let state = self.state.lock();
        state.contents.deletions.iter().any(|event| event.name == *name && !event.is_reversal)
    }

    /// Visits the events of the steps that are `is_selected`, and then those of `manifest` itself, in order.
    pub(crate) async fn visit_stored_events(
        &self,
        Manifest { history, .. }: &Manifest,
        is_selected: impl Fn(&HistoryRef<StepLocation>) -> bool,
        mut visit_events: impl FnMut(&[DeletionEvent]),
    ) -> Result<(), ObjectError> {
        let steps = Vec::from_iter(history.deletion_steps.iter().copied().filter(is_selected));
        let reads = stream::iter(steps).map(|step| async move {
            create_step_search(&self.context.store, self.id).read_object(step).await
        });
        let mut reads = reads.buffered(MAX_CONCURRENT_STEPS);
        while let Some(step) = reads.next().await {
            visit_events(&step?.deletions);
        }
        visit_events(&history.deletions);
        Ok(())
    }

    /// Returns those whose name `is_selected`, by name and then from the oldest deletion on, as of the last logged
    /// record. Call it on `Pool::Background`.
    pub async fn list_deleted_databases(
        &self,
        is_selected: impl Fn(&DatabaseName) -> bool,
    ) -> Result<Vec<DeletedDatabase>, HistoryError> {
        let Some(start_time_ms) = self.get_history_start_ms() else { return Ok(Vec::new()) };
        let mut events = BTreeMap::new();
        let mut add_events = |added: &[DeletionEvent]| {
            let selected = added.iter().filter(|event| is_selected(&event.name));
            events.extend(
                selected.map(|event| ((event.name.clone(), event.sequence), event.clone())),
            );
        };
        let (manifest, read_sequence) = {
            let state = self.lock_if_serving()?;
            add_events(&state.contents.deletions);
            (self.get_manifest(), state.contents.sequence)
        };
        self.visit_stored_events(&manifest, |step| step.end_time_ms >= start_time_ms, add_events)
            .await?;
        let events = Vec::from_iter(events.into_values());
        let mut databases = Vec::new();
        for events in events.chunk_by(|left, right| left.name == right.name) {
            let last_indexes: BTreeMap<_, _> = events
                .iter()
                .enumerate()
                .map(|(index, event)| (event.metadata.id.get_lineage(), index))
                .collect();
            for (index, event) in events.iter().enumerate() {
                if last_indexes[&event.metadata.id.get_lineage()] == index
                    && !event.is_reversal
                    && event.unix_time_ms >= start_time_ms
                {
                    let is_name_reused = index + 1 < events.len();
                    databases.push(DeletedDatabase {
                        event: event.clone(),
                        is_name_reused,
                        read_sequence,
                    });
                }
            }
        }
        Ok(databases)
    }

    /// Logs the creation of a database with `pages`, and with the settings and tokens that `deleted` had. It is durable
    /// after `wait_until_durable`. After `ShardError::Stopped`, read `deleted` again.
    pub fn undelete_database(
        &self,
        DeletedDatabase { event, is_name_reused, read_sequence }: &DeletedDatabase,
        NewDatabase { page_size, page_count, layers, .. }: NewDatabase,
        receipt: Option<Receipt>,
    ) -> Result<DatabaseView, ShardError> {
        let DeletionEvent { name, metadata, .. } = event;
        let mut settings = metadata.settings;
        // Nodes remember the tokens that the other database has refused, and its external tokens must not open this one.
        // A repair may have given up an undelete, and a revocation after that.
        if *is_name_reused || event.sequence <= self.get_manifest().token_revocation.sequence {
            settings.revoke_tokens(self.context.get_unix_time_ms());
        }
        let mut state = self.lock_if_serving()?;
        if state.contents.databases.contains_key(name) {
            return Err(ShardError::AlreadyExists);
        }
        let manifest = self.get_manifest();
        let mut events = manifest.history.deletions.iter().chain(&state.contents.deletions);
        if state.contents.get_absence_error(name) == ShardError::Stopped
            || events.any(|other| other.name == *name && other.sequence > *read_sequence)
            || manifest
                .history
                .deletion_steps
                .last()
                .is_some_and(|step| step.target.last_sequence > *read_sequence)
        {
            return Err(ShardError::Stopped);
        }
        let (id, created_at_ms) = (metadata.id.get_successor(), metadata.created_at_ms);
        let DatabaseMetadata { written_bytes, usage, .. } = *metadata;
        let totals = ContinuedTotals { transaction_id: event.transaction_id, written_bytes, usage };
        let change =
            Change::Undelete { settings, created_at_ms, page_size, page_count, layers, totals };
        self.log_change(&mut state, name, id, change, receipt);
        Ok(state.get_database(name, id)?.get_view())
    }
}
