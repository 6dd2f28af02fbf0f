//! What a recovery takes from the deletions and revocations that follow its state.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::{DatabaseName, DatabaseSettings, DeletionEvent};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use futures::StreamExt;

use super::replay::Replay;
use super::source::ShardSource;

/// By this much, the clock of an own issuer may be ahead.
const MAX_ISSUER_SKEW_MS: u64 = 5000;

impl ShardSource<'_> {
    fn get_unix_time_ms(&self) -> u64 {
        self.recovery.archive.get_runtime().get_unix_time().as_millis() as u64
    }

    /// An own issuer's tokens have only a name, so those of a later database of that name would open this one.
    fn revoke_issuer_tokens(&self, settings: &mut DatabaseSettings) {
        if !is_mutated(Mutation::RecoverNamesakeTokens) {
            let time_ms = self.get_unix_time_ms() + MAX_ISSUER_SKEW_MS;
            settings.tokens_valid_from_ms = settings.tokens_valid_from_ms.max(time_ms);
        }
    }

    fn revoke_tokens(&self, settings: &mut DatabaseSettings) {
        settings.revoke_tokens(self.get_unix_time_ms());
        self.revoke_issuer_tokens(settings);
    }
}

impl Replay {
    /// Adds the databases that were deleted after `complete_time_ms` and whose names are free, since another shard may
    /// lack the fork that preceded such a deletion.
    pub async fn omit_late_deletions(&mut self, source: &ShardSource<'_>, complete_time_ms: u64) {
        let late_bases = source.bases.iter().filter(|key| key.time_ms > complete_time_ms);
        let (mut reads, mut events) =
            (source.read_bases(late_bases.copied().collect()), Vec::new());
        while let Some(base) = reads.next().await {
            match base {
                Ok(base) => events.extend(base.deletions),
                // It has expired since the listing, because the complete time is older than the retention.
                Err(ObjectError::Missing(_)) => {}
                Err(error) => drop(self.problems.causes.insert(error.to_string())),
            }
        }
        events.extend(self.contents.deletions.iter().cloned());
        events.retain(|event| event.unix_time_ms > complete_time_ms && !event.is_reversal);
        events.sort_by_key(|event| event.sequence);
        let last_events: BTreeMap<_, _> =
            events.into_iter().map(|event| (event.name.clone(), event)).collect();
        self.load_databases(last_events.keys().cloned().collect()).await;
        let mut events_by_base = BTreeMap::<_, Vec<_>>::new();
        for event in last_events.into_values() {
            if !self.contents.databases.contains_key(&event.name) {
                let base_index =
                    source.bases.iter().rposition(|key| key.checkpoint < event.sequence);
                events_by_base
                    .entry(base_index.map_or(0, |index| index + 1))
                    .or_default()
                    .push(event);
            }
        }
        for (earlier_count, events) in events_by_base {
            let ends = events.iter().map(|event| (event.name.clone(), event.sequence));
            // The base may have expired, or the archive may have begun later.
            let Ok(mut earlier) =
                source.replay_before_deletions(earlier_count, ends.collect()).await
            else {
                continue;
            };
            earlier.load_databases(events.iter().map(|event| event.name.clone()).collect()).await;
            events
                .into_iter()
                .for_each(|event| self.add_deleted_database(source, &mut earlier, event));
        }
    }

    fn add_deleted_database(
        &mut self,
        source: &ShardSource<'_>,
        earlier: &mut Self,
        event: DeletionEvent,
    ) {
        let DeletionEvent { name, metadata, transaction_id, .. } = event;
        let database = earlier.contents.databases.remove(&name);
        let Some(mut database) = database.filter(|database| database.metadata.id == metadata.id)
        else {
            return;
        };
        // The packs of an expired base are deleted before it.
        let mut layers = database.stored.layers.iter();
        if !layers.all(|layer| source.packs.contains_key(&layer.reference.pack)) {
            return;
        }
        if database.get_logged_version().transaction_id < transaction_id
            && (earlier.problems.has_gap || earlier.problems.incomplete_databases.contains(&name))
        {
            self.problems.causes.extend(earlier.problems.causes.iter().cloned());
            self.problems.incomplete_databases.insert(name.clone());
        }
        database.metadata.settings = metadata.settings;
        if self.created_lineages.get(&name).is_some_and(|last| *last != metadata.id.get_lineage()) {
            source.revoke_issuer_tokens(&mut database.metadata.settings);
        }
        self.contents.catalog.deleted.remove(&name);
        self.contents.databases.insert(name, database);
    }

    /// Call it if the archive lacks records that may have been revocations.
    pub async fn revoke_all_tokens(&mut self, source: &ShardSource<'_>) {
        self.load_all_databases().await;
        for database in self.contents.databases.values_mut() {
            source.revoke_tokens(&mut database.metadata.settings);
        }
        self.problems
            .causes
            .insert("its tokens are revoked, since revocations may be missing".to_owned());
    }

    /// Gives each database the revocations that it has in `latest`, or had at its last deletion, which a later
    /// base records. One that is in neither loses all its tokens.
    pub async fn apply_revocations(&mut self, mut latest: Self, source: &ShardSource<'_>) {
        self.load_all_databases().await;
        latest.load_all_databases().await;
        let mut unknown_lineages = BTreeSet::new();
        for (name, database) in &mut self.contents.databases {
            let lineage = database.metadata.id.get_lineage();
            match latest.contents.databases.get(name).map(|latest| latest.metadata) {
                Some(metadata) if metadata.id.get_lineage() == lineage => {
                    copy_revocations(&metadata.settings, &mut database.metadata.settings);
                }
                _ => drop(unknown_lineages.insert(lineage)),
            }
        }
        // Those of each name in the latest state, and in the events that have been visited from the last one back.
        let live_lineages = (latest.contents.databases.iter())
            .map(|(name, database)| (name.clone(), database.metadata.id.get_lineage()));
        let mut later_lineages = BTreeMap::<DatabaseName, BTreeSet<_>>::new();
        for (name, lineage) in live_lineages.chain(latest.created_lineages) {
            later_lineages.entry(name).or_default().insert(lineage);
        }
        let later_bases = source.bases.iter().filter(|key| key.checkpoint > self.base.checkpoint);
        let mut reads = source.read_bases(later_bases.rev().copied().collect());
        let (mut events, mut was_last_readable) = (latest.contents.deletions, true);
        loop {
            for DeletionEvent { name, metadata, is_reversal, .. } in events.drain(..).rev() {
                let lineage = metadata.id.get_lineage();
                let lineages = later_lineages.entry(name.clone()).or_default();
                lineages.insert(lineage);
                let database = self.contents.databases.get_mut(&name);
                let Some(database) = database.filter(|_| unknown_lineages.remove(&lineage)) else {
                    continue;
                };
                let settings = &mut database.metadata.settings;
                copy_revocations(
                    latest.settings.get(&lineage).unwrap_or(&metadata.settings),
                    settings,
                );
                // If the last event is a reversal, the deletion after it is unknown.
                if is_reversal {
                    source.revoke_tokens(settings);
                } else if lineages.len() > 1 {
                    source.revoke_issuer_tokens(settings);
                }
            }
            if unknown_lineages.is_empty() {
                break;
            }
            match reads.next().await {
                Some(Ok(base)) => (events, was_last_readable) = (base.deletions, true),
                // The next base has repeated its deletions, unless that is unreadable too.
                Some(Err(error)) if std::mem::take(&mut was_last_readable) => {
                    self.problems.causes.insert(error.to_string());
                }
                _ => break,
            }
        }
        for database in self.contents.databases.values_mut() {
            if unknown_lineages.contains(&database.metadata.id.get_lineage()) {
                source.revoke_tokens(&mut database.metadata.settings);
            }
        }
    }
}

fn copy_revocations(latest: &DatabaseSettings, settings: &mut DatabaseSettings) {
    settings.token_generation = latest.token_generation;
    settings.tokens_valid_from_ms = latest.tokens_valid_from_ms;
}
