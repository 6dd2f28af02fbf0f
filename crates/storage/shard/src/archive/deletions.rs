//! What a recovery takes from the deletions and revocations that follow its state, and which late changes it omits.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::{DatabaseId, DatabaseName, DatabaseSettings, DeletionEvent, Sequence};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use futures::StreamExt;

use super::copies::LateCopy;
use super::replay::Replay;
use super::source::ShardSource;
use crate::database::Database;

/// By this much, the clock of an own issuer may be ahead.
const MAX_ISSUER_SKEW_MS: u64 = 5000;

/// A database before one of its records.
pub(super) struct EarlierDatabase {
    pub name: DatabaseName,
    pub database: Database,
    /// Why it may lack earlier records too.
    causes: BTreeSet<String>,
}

impl ShardSource<'_> {
    /// Returns each database of `ends` before that record, unless its objects have expired or the archive began later.
    pub async fn read_earlier_databases(
        &self,
        ends: Vec<(DatabaseName, Sequence, DatabaseId)>,
    ) -> Vec<EarlierDatabase> {
        let (mut ends_by_base, mut databases) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for end in ends {
            let base_index = self.bases.iter().rposition(|key| key.checkpoint < end.1);
            ends_by_base.entry(base_index.map_or(0, |index| index + 1)).or_default().push(end);
        }
        for (earlier_count, ends) in ends_by_base {
            let sequences = ends.iter().map(|(name, sequence, _)| (name.clone(), *sequence));
            let Ok(mut earlier) =
                self.replay_before_deletions(earlier_count, sequences.collect()).await
            else {
                continue;
            };
            earlier.load_databases(ends.iter().map(|(name, ..)| name.clone()).collect()).await;
            for (name, _, id) in ends {
                // The packs of an expired base are deleted before it.
                let is_usable = |database: &Database| {
                    let mut layers = database.stored.layers.iter();
                    database.metadata.id == id
                        && layers.all(|layer| self.packs.contains_key(&layer.reference.pack))
                };
                let Some(database) = earlier.contents.databases.remove(&name).filter(is_usable)
                else {
                    continue;
                };
                let problems = &earlier.problems;
                let is_incomplete =
                    problems.has_gap || problems.incomplete_databases.contains(&name);
                let causes = if is_incomplete { problems.causes.clone() } else { BTreeSet::new() };
                databases.push(EarlierDatabase { name, database, causes });
            }
        }
        databases
    }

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
    /// Returns the deletions after `complete_time_ms`, in order.
    pub async fn read_late_events(
        &mut self,
        source: &ShardSource<'_>,
        complete_time_ms: u64,
    ) -> Vec<DeletionEvent> {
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
        events
    }

    /// Adds the databases of the late `events` whose names are free, since another shard may lack the fork that
    /// preceded such a deletion.
    pub async fn omit_late_deletions(
        &mut self,
        source: &ShardSource<'_>,
        events: &[DeletionEvent],
    ) {
        let mut last_events = BTreeMap::from_iter(events.iter().map(|event| (&event.name, event)));
        self.load_databases(last_events.keys().copied().cloned().collect()).await;
        last_events.retain(|name, _| !self.contents.databases.contains_key(*name));
        let ends = last_events
            .values()
            .map(|event| (event.name.clone(), event.sequence, event.metadata.id));
        for EarlierDatabase { name, mut database, causes } in
            source.read_earlier_databases(ends.collect()).await
        {
            let event = last_events[&name];
            if database.get_logged_version().transaction_id < event.transaction_id
                && !causes.is_empty()
            {
                self.problems.causes.extend(causes);
                self.problems.incomplete_databases.insert(name.clone());
            }
            database.metadata.settings = event.metadata.settings;
            self.insert_earlier_database(source, name, database);
        }
    }

    /// Puts each database whose copy may be missing back to its state after that copy. It keeps its latest settings.
    pub async fn end_sources_of_missing_copies(
        &mut self,
        source: &ShardSource<'_>,
        events: &[DeletionEvent],
    ) {
        let mut copies = source.list_missing_copies().await;
        self.load_databases(copies.keys().cloned().collect()).await;
        let is_copied_state = |copy: &LateCopy, database: &Database| {
            let version = database.get_logged_version();
            (version.database_id, version.transaction_id)
                == (copy.source_id, copy.mark.transaction_id)
        };
        copies.retain(|name, copy| {
            self.contents.databases.get(name).is_none_or(|latest| !is_copied_state(copy, latest))
        });
        let ends = copies.iter().map(|(name, copy)| (name.clone(), copy.sequence, copy.source_id));
        for EarlierDatabase { name, mut database, .. } in
            source.read_earlier_databases(ends.collect()).await
        {
            if !is_copied_state(&copies[&name], &database) {
                continue;
            }
            let latest = self.contents.databases.get(&name).map(|latest| &latest.metadata);
            let mut states =
                latest.into_iter().chain(events.iter().rev().map(|event| &event.metadata));
            let lineage = database.metadata.id.get_lineage();
            match states.find(|metadata| metadata.id.get_lineage() == lineage) {
                Some(metadata) => database.metadata.settings = metadata.settings,
                None => source.revoke_tokens(&mut database.metadata.settings),
            }
            let is_own = |event: &DeletionEvent| event.metadata.id.get_lineage() == lineage;
            if latest.is_some_and(|latest| latest.id.get_lineage() != lineage)
                || events.iter().any(|event| {
                    event.name == name && !is_own(event) && event.sequence > copies[&name].sequence
                })
            {
                source.revoke_issuer_tokens(&mut database.metadata.settings);
            }
            self.insert_earlier_database(source, name, database);
        }
    }

    fn insert_earlier_database(
        &mut self,
        source: &ShardSource<'_>,
        name: DatabaseName,
        mut database: Database,
    ) {
        let lineage = database.metadata.id.get_lineage();
        if self.created_lineages.get(&name).is_some_and(|last| *last != lineage) {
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
