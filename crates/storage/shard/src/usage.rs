//! Keeps each database's usage totals without making a read change its shard. `journal/usage.md` has the reasons.
//!
//! A request raises the *unlogged* totals, which one report of the incarnation stores for all shards, and which a claim
//! takes from there. They join the shard's contents with any snapshot, or with a record. No step loads a database.

use std::ops::RangeBounds;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::format_usage_key;
use flotilla_format::{
    Change, DatabaseId, DatabaseName, LateReport, Manifest, Sequence, ShardId, StoredFormat, Usage,
    UsageReport, UsageTotals,
};
use flotilla_log::LogReader;
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{PutCondition, PutOutcome};
use futures::FutureExt;
use futures::future::{Either, join, select};

use crate::contents::ShardContents;
use crate::database::Database;
use crate::shard::ShardState;
use crate::watermark::create_condition;
use crate::{OwnedShards, Shard, ShardContext};

/// A report has one database for each this many bytes of `max_idle_database_bytes`: by default 16,384, in about 700 KB.
const IDLE_BYTES_PER_REPORTED_DATABASE: u64 = 2048;
/// The excess is logged in this many parts in each period. One burst would delay commits.
const EXCESS_CHECKS_PER_PERIOD: u32 = 32;
/// How long a claim waits for a report once the store has answered its other reads.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct UnloggedUsage {
    /// Each of its databases exists.
    totals: UsageTotals,
    /// Since the last report.
    has_grown: bool,
    pub(crate) late_report: Option<LateReport>,
    /// The totals of the manifests up to this version are in an archived base or in records.
    archived_version: u64,
}

impl ShardContents {
    /// A loaded database always has the totals of `usage` too.
    pub fn raise_usage(&mut self, name: &DatabaseName, id: DatabaseId, totals: Usage) {
        self.usage.raise_totals(name, id, totals);
        if let Some(database) = self.databases.get_mut(name) {
            self.usage.apply_to_metadata(&mut database.metadata);
        }
    }

    /// Adds the totals of the databases that have not been deleted since the checkpoint.
    pub fn inherit_usage(&mut self, usage: &UsageTotals) {
        usage.iterate_totals().for_each(|(name, id, totals)| self.raise_usage(name, id, totals));
        self.usage.remove_deleted(&self.deletions);
    }
}

/// Returns the result of `other_reads`, and the report of `reader` unless only that hangs. Service comes before
/// billing, so `Shard::add_late_report` then follows.
pub(crate) async fn read_usage_beside<'a, T>(
    context: &ShardContext,
    reader: &'a LogReader,
    other_reads: impl Future<Output = T>,
) -> (T, Option<&'a UsageReport>) {
    match select(pin!(other_reads), reader.read_usage().boxed()).await {
        Either::Right((report, other_reads)) => (other_reads.await, Some(report)),
        Either::Left((result, read)) => {
            let report = context.runtime.run_with_timeout(REPORT_TIMEOUT, read).await;
            if report.is_none() {
                let incarnation = reader.get_incarnation();
                tracing::warn!(%incarnation, "serving a shard before its usage report has arrived");
            }
            (result, report)
        }
    }
}

/// Adds the totals of `report` to the `manifest` of a claim, so that no later claim needs that report.
pub(crate) fn claim_reported_usage(manifest: &mut Manifest, id: ShardId, report: &UsageReport) {
    find_reported_usage(report, id, manifest.checkpoint)
        .inspect(|usage| manifest.usage.merge_totals(usage));
}

fn find_reported_usage(
    report: &UsageReport,
    id: ShardId,
    checkpoint: Sequence,
) -> Option<&UsageTotals> {
    // A later snapshot has all of them, and the deletions before it are unknown.
    report.shards.get(&id).filter(|(sequence, _)| *sequence >= checkpoint).map(|(_, usage)| usage)
}

impl ShardState {
    /// Returns all totals that the stored entry of their database may lack.
    pub fn collect_usage(&self) -> UsageTotals {
        let mut usage = self.contents.usage.clone();
        usage.merge_totals(&self.unlogged_usage.totals);
        usage
    }

    /// Call it once a manifest has `usage`, which is from `collect_usage`. The totals of `entry_ids` are in its entries.
    pub fn apply_stored_usage(
        &mut self,
        usage: &UsageTotals,
        entry_ids: impl Iterator<Item = DatabaseId>,
    ) {
        for (name, id, totals) in usage.iterate_totals() {
            // Otherwise the contents have the totals, or the database is deleted.
            if self.unlogged_usage.totals.get_totals(id).is_some() {
                self.contents.raise_usage(name, id, totals);
                self.unlogged_usage.totals.remove_stored(id, totals);
            }
        }
        for id in entry_ids {
            usage.get_totals(id).inspect(|totals| self.contents.usage.remove_stored(id, *totals));
        }
    }
}

impl Shard {
    /// Does nothing if the database is deleted or the shard has stopped.
    pub fn add_usage(&self, name: &DatabaseName, id: DatabaseId, mut usage: Usage) {
        let Ok(mut state) = self.lock_if_serving() else { return };
        state.unlogged_usage.has_grown = true;
        if let Some(late_report) = &mut state.unlogged_usage.late_report {
            *late_report.increments.entry(id).or_default() += usage;
        }
        if let Some((_, totals)) = state.unlogged_usage.totals.0.get_mut(&id) {
            *totals += usage;
        } else if let Ok(database) = state.get_database(name, id) {
            usage += database.metadata.usage;
            state.unlogged_usage.totals.raise_totals(name, id, usage);
        }
    }

    /// Adds `late_report` once it arrives. Call it before the claimed shard serves a request. Totals merge by
    /// their maximum, so the report's are first raised by the usage since the claim.
    pub(crate) fn add_late_report(self: &Arc<Self>, mut late_report: LateReport) {
        let (shard, reader) =
            (self.clone(), self.context.log_readers.open_reader(late_report.incarnation));
        let mut state = self.state.lock();
        late_report.record_deletions(&state.contents.deletions);
        state.unlogged_usage.late_report = Some(late_report);
        drop(state);
        self.context.runtime.spawn(Pool::Foreground, async move {
            let Some(report) = shard.stopped.run_until_cancelled(reader.read_usage()).await else {
                return;
            };
            let Ok(mut state) = shard.lock_if_serving() else { return };
            let LateReport { checkpoint, increments, deleted_ids, .. } =
                state.unlogged_usage.late_report.take().expect("only this task takes it");
            let mut usage =
                find_reported_usage(report, shard.id, checkpoint).cloned().unwrap_or_default();
            usage.0.retain(|id, _| !deleted_ids.contains(id));
            for (id, (name, mut totals)) in usage.0 {
                totals += increments.get(&id).copied().unwrap_or_default();
                state
                    .unlogged_usage
                    .totals
                    .0
                    .entry(id)
                    .and_modify(|(_, unlogged)| unlogged.raise_to(totals));
                shard.log_record(
                    &mut state,
                    shard.create_record(&name, id, Change::Usage { totals }),
                );
            }
        });
    }

    /// Adds the usage so far of the databases with `ids` to their metadata. It is durable after `wait_until_durable`.
    pub(crate) fn log_usage(&self, ids: impl RangeBounds<DatabaseId>) {
        // Commits get the lock between two records.
        let ids =
            Vec::from_iter(self.state.lock().unlogged_usage.totals.0.range(ids).map(|(id, _)| *id));
        for id in ids {
            let Ok(mut state) = self.lock_if_serving() else { return };
            self.log_database_usage(&mut state, id);
        }
    }

    /// Like `log_usage`, for a caller who gets the totals of the loaded `database`, or of all. A recovery must have them.
    pub fn log_requested_usage(&self, database: Option<(&DatabaseName, DatabaseId)>) {
        let log_totals = || match database {
            Some((_, id)) => self.log_usage(id..=id),
            None => self.log_usage(..),
        };
        log_totals();
        // A snapshot or a claim stores totals without a record, and the archive gets their base later.
        let version = self.get_manifest().version;
        if self.context.get_backup_policy().archive_url.is_none()
            || self.state.lock().unlogged_usage.archived_version >= version
            || is_mutated(Mutation::ReturnUnarchivedUsage)
        {
            return;
        }
        if let Some((name, id)) = database {
            self.add_usage(name, id, Usage::default());
            return log_totals();
        }
        {
            let ShardState { contents, unlogged_usage, .. } = &mut *self.state.lock();
            unlogged_usage.totals.merge_totals(&contents.usage);
            for (name, Database { metadata, .. }) in &contents.databases {
                unlogged_usage.totals.raise_totals(name, metadata.id, metadata.usage);
            }
        }
        log_totals();
        self.record_archived_usage(version);
    }

    pub(crate) fn record_archived_usage(&self, manifest_version: u64) {
        let version = &mut self.state.lock().unlogged_usage.archived_version;
        *version = manifest_version.max(*version);
    }

    pub(crate) fn log_remaining_usage(&self, state: &mut ShardState) {
        while let Some(id) = state.unlogged_usage.totals.0.keys().next().copied() {
            self.log_database_usage(state, id);
        }
    }

    pub(crate) fn log_database_usage(&self, state: &mut ShardState, id: DatabaseId) {
        let Some((name, totals)) = state.unlogged_usage.totals.0.remove(&id) else { return };
        self.log_record(state, self.create_record(&name, id, Change::Usage { totals }));
    }
}

impl OwnedShards {
    /// Call it on `Pool::Foreground`, since it takes the locks that commits need.
    pub async fn log_requested_usage(self: Arc<Self>) {
        for shard in self.get_all() {
            shard.log_requested_usage(None);
            tokio::task::coop::consume_budget().await;
        }
    }

    /// A crash loses the usage of about `period`. Call it on `Pool::Foreground`.
    pub async fn store_usage_periodically(
        self: Arc<Self>,
        context: Arc<ShardContext>,
        period: Duration,
    ) {
        join(self.write_usage_reports(&context, period), self.log_excess_usage(&context, period))
            .await;
    }

    async fn write_usage_reports(&self, context: &ShardContext, period: Duration) {
        let (mut version, mut condition) = (0, PutCondition::Absent);
        let mut timer = context.runtime.sleep(period);
        loop {
            timer.await;
            timer = context.runtime.sleep(period);
            version += 1;
            let Some(report) = self.collect_usage_report(version).await else { continue };
            // The previous report is the only copy of the totals whose records are not durable.
            context.log.wait_until_durable(context.log.get_last_lsn()).await;
            let (store, key) =
                (context.checkpoint_store.clone(), format_usage_key(context.incarnation));
            // Without the condition, a delayed write could replace a later report.
            let write = async move {
                let bytes = report.encode();
                loop {
                    match store.put_if(&key, bytes.clone(), condition).await {
                        PutOutcome::Stored(version) => return PutCondition::Matches(version),
                        PutOutcome::Superseded(object) => {
                            condition = create_condition(object.as_ref())
                        }
                    }
                }
            };
            condition = context.runtime.run_on(Pool::Background, write).await;
        }
    }

    /// Returns `None` if no request has ended since the last call.
    async fn collect_usage_report(&self, version: u64) -> Option<UsageReport> {
        let (mut report, mut has_grown) =
            (UsageReport { version, ..UsageReport::default() }, false);
        for shard in self.get_all() {
            tokio::task::coop::consume_budget().await;
            let ShardState { contents, unlogged_usage, .. } = &mut *shard.state.lock();
            has_grown |= std::mem::take(&mut unlogged_usage.has_grown);
            if !unlogged_usage.totals.0.is_empty() {
                report.shards.insert(shard.id, (contents.sequence, unlogged_usage.totals.clone()));
            }
        }
        has_grown.then_some(report)
    }

    /// Bounds the report. The shards with the most databases go first, since each then needs a snapshot.
    async fn log_excess_usage(&self, context: &ShardContext, period: Duration) {
        let max_count = context.config.max_idle_database_bytes / IDLE_BYTES_PER_REPORTED_DATABASE;
        loop {
            // Records would accumulate while the log or the checkpoints are stalled, and totals do not.
            let durability = context.log.wait_until_durable(context.log.get_last_lsn());
            join(context.runtime.sleep(period / EXCESS_CHECKS_PER_PERIOD), durability).await;
            let count_databases = |shard: Arc<Shard>| {
                let count = shard.state.lock().unlogged_usage.totals.0.len();
                (count as u64, shard)
            };
            let mut shards = Vec::from_iter(self.get_all().into_iter().map(count_databases));
            let mut total_count: u64 = shards.iter().map(|(count, _)| count).sum();
            if total_count > max_count && !context.is_write_budget_short() {
                shards.sort_by_key(|(count, _)| *count);
                while let Some((count, shard)) = shards.pop().filter(|_| total_count > max_count) {
                    shard.log_usage(..);
                    total_count -= count;
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
    }
}
