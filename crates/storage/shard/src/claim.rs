//! The one way to acquire a shard: claim it when it is released, or when its owner is sealed or has
//! granted it. The new manifest names the previous owner's log, from which the claim replays.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_budget::{Demand, Kind};
use flotilla_format::keys::format_manifest_key;
use flotilla_format::{
    Epoch, IncarnationId, InheritedLog, LateReport, Manifest, NodeStatus, ShardId,
};
use flotilla_log::{LogReader, LogReaders};
use flotilla_pages::PageError;
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store, SwapOutcome, Versioned};
use futures::FutureExt;
use futures::future::{join, try_join};

use crate::archive::RecentEntries;
use crate::release::check_epoch;
use crate::replica::compute_buffer_bytes;
use crate::snapshot::StoredSnapshot;
use crate::usage::{claim_reported_usage, read_usage_beside};
use crate::watermark::{StoredWatermark, check_version};
use crate::{Grant, Replica, Shard, ShardContext};

/// How long a replay waits for the write budget while it may keep another node from claiming the shard.
const BLOCKING_ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a released shard.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);

pub enum ClaimOutcome {
    Claimed(Arc<Shard>),
    /// An incarnation that is not sealed owns the shard.
    Owned {
        owner: IncarnationId,
        epoch: Epoch,
    },
    /// The write budget has no capacity for the replay. The shard is released in this epoch,
    /// so any node may claim it.
    Deferred(Epoch),
}

impl ShardContext {
    /// Its requests do not queue behind the page fetches of tenants, which can hold all permits of their class.
    pub fn get_claim_store(&self) -> &Store {
        &self.log_readers.store
    }
}

/// Replays the shard up to the end of `log` while another incarnation owns it, which leaves little
/// for `claim_shard`. Returns `None` if `log` is not of its owner, or if the shard would take
/// the part of the write budget that is kept for takeovers. Call it on `Pool::Background`.
pub async fn prepare_shard(
    context: &ShardContext,
    id: ShardId,
    mut replica: Option<Replica>,
    log: &InheritedLog,
    is_urgent: bool,
) -> Result<Option<Replica>, PageError> {
    if replica.is_none() && !context.budget.has_capacity_for_move() {
        return Ok(None);
    }
    // A later step is short, and the records that arrive during it lengthen the move's pause.
    let is_paced = replica.is_none() && !is_urgent;
    let readers = if is_paced { &context.paced_log_readers } else { &context.log_readers };
    let key = format_manifest_key(id);
    let mut manifest = context.get_claim_store().read_value::<Manifest>(&key).await?;
    while manifest.value.owner == Some(log.incarnation) {
        let version = manifest.value.version;
        let error =
            match load_replica(context, readers, id, manifest, replica.take(), Some(log)).await {
                Ok(replica) => return Ok(replica),
                Err(error) => error,
            };
        // After a snapshot, the owner deletes the records that the previous manifest needed.
        manifest = context.get_claim_store().read_value(&key).await?;
        if manifest.value.version == version {
            return Err(error);
        }
    }
    Ok(None)
}

/// Replays the segments that `owner` has published, while it is suspected or its log is being sealed. Call it
/// on `Pool::Background`.
pub async fn prepare_orphan(
    context: &ShardContext,
    id: ShardId,
    owner: IncarnationId,
) -> Result<Option<Replica>, PageError> {
    let (reader, key) = (context.orphan_log_readers.open_reader(owner), format_manifest_key(id));
    let find_last_sequence =
        async { reader.find_last_sequence(reader.read_record().await?, id).await };
    let (manifest, last_sequence) =
        try_join(context.get_claim_store().read_value::<Manifest>(&key), find_last_sequence)
            .await?;
    if manifest.value.owner != Some(owner) {
        return Ok(None);
    }
    let log = InheritedLog { incarnation: owner, last_sequence, parts: Vec::new() };
    load_replica(context, &context.orphan_log_readers, id, manifest, None, Some(&log)).await
}

/// Claims and loads a shard that this incarnation is neither serving, claiming nor releasing. `min_epoch`
/// is one that the shard is known to have reached. Call it on `Pool::Background`.
pub async fn claim_shard(
    context: &Arc<ShardContext>,
    id: ShardId,
    min_epoch: Epoch,
    replica: Option<Replica>,
    grant: Option<Grant>,
) -> Result<ClaimOutcome, PageError> {
    let (runtime, store, key) =
        (&context.runtime, context.get_claim_store(), format_manifest_key(id));
    let start_time = runtime.get_monotonic_time();
    let watermark_store = store.clone();
    let read_watermark = async move { StoredWatermark::read_object(&watermark_store, id).await };
    let watermark = runtime.run_on(Pool::Background, read_watermark).shared();
    let find_grant =
        |manifest: &Manifest| grant.as_ref().filter(|grant| grant.is_valid_for(manifest));
    let mut replica = replica.filter(|replica| replica.manifest.value.epoch >= min_epoch);
    // If the replica's manifest is outdated, the swap fails and returns the current one.
    let mut current = match &replica {
        Some(replica) => replica.manifest.clone(),
        None => store.read_value::<Manifest>(&key).await?,
    };
    loop {
        check_epoch(id, &current.value, min_epoch)?;
        let reader = current.value.owner.map(|owner| context.log_readers.open_reader(owner));
        let (mut usage_report, mut late_report) = (None, None);
        let log = match (&reader, find_grant(&current.value)) {
            (None, _) => None,
            // An earlier claim was stored but not completed, or a release was undone.
            _ if current.value.owner == Some(context.incarnation) => context.locate_own_records(id),
            (Some(_), Some(grant)) => {
                late_report.clone_from(&grant.late_report);
                Some(grant.log.clone())
            }
            (Some(reader), None) => {
                let log;
                (log, usage_report) =
                    read_usage_beside(context, reader, locate_sealed_records(reader, id)).await;
                late_report = (usage_report.is_none())
                    .then(|| LateReport::new(reader.get_incarnation(), current.value.checkpoint));
                match log? {
                    None if replica.take().is_some() => {
                        current = store.read_value(&key).await?;
                        continue;
                    }
                    None => {
                        let (owner, epoch) = (reader.get_incarnation(), current.value.epoch);
                        return Ok(ClaimOutcome::Owned { owner, epoch });
                    }
                    log => log,
                }
            }
        };
        // A grant spares a move the wait for the watermark.
        let min_version = match find_grant(&current.value) {
            Some(grant) => grant.manifest_version,
            None => watermark.clone().await.value.version,
        };
        if let Err(error) = check_version(id, &current.value, min_version)
            && !is_mutated(Mutation::IgnoreManifestEpoch)
        {
            let previous = std::mem::replace(&mut current, store.read_value(&key).await?);
            if previous.value == current.value {
                return Err(error.into());
            }
            continue;
        }
        let claim_time = runtime.get_elapsed_time(start_time);
        let mut manifest = current.value.clone();
        if is_mutated(Mutation::DropInheritedLogs) {
            manifest.inherited.clear();
        }
        log.iter().for_each(|log| manifest.inherit_log(log.clone()));
        usage_report.inspect(|report| claim_reported_usage(&mut manifest, id, report));
        let late_report = manifest.late_report.take().or(late_report);
        manifest.record_claim(context.incarnation);
        context.start_history(&mut manifest);
        let swap = async {
            let outcome = store.swap_value(&key, Some(&current.version), manifest).await?;
            let mut watermark = watermark.clone().await;
            if let SwapOutcome::Stored(manifest) = &outcome {
                watermark.raise_to(context, id, &manifest.value).await;
            }
            Ok::<_, ObjectError>((outcome, watermark))
        };
        let load = load_replica(
            context,
            &context.log_readers,
            id,
            current.clone(),
            replica.take(),
            log.as_ref(),
        );
        let (outcome, loaded) = if current.value.owner.is_some() {
            // All that `current` needs exists as long as it is stored, so neither need await the other.
            join(swap, load).await
        } else {
            // A shard that cannot be loaded stays released, so that `Repairer` may change it.
            match load.await {
                Err(error) if store.read_value::<Manifest>(&key).await?.value == current.value => {
                    return Err(error);
                }
                Ok(None) => return Ok(ClaimOutcome::Deferred(current.value.epoch)),
                loaded => (swap.await, loaded),
            }
        };
        let (outcome, watermark) = outcome?;
        match (outcome, loaded) {
            (SwapOutcome::Stored(Versioned { value, version }), loaded @ (Err(_) | Ok(None))) => {
                let released =
                    Manifest { version: value.version + 1, owner: None, late_report, ..value };
                current = store.swap_value(&key, Some(&version), released).await?.into_current();
                loaded?;
            }
            (SwapOutcome::Stored(manifest), Ok(Some(replica))) => {
                if grant.is_none() && !manifest.value.inherited.is_empty() {
                    let load_time = runtime.get_elapsed_time(start_time) - claim_time;
                    let replay_time = load_time.saturating_sub(replica.read_time);
                    let phases = [
                        ("claim", claim_time),
                        ("fetch", replica.read_time),
                        ("replay", replay_time),
                    ];
                    for (phase, time) in phases {
                        metrics::gauge!("flotilla_last_takeover_phase_seconds", "phase" => phase)
                            .set(time);
                    }
                }
                let shard = start_shard(context, &manifest, watermark, replica);
                late_report.into_iter().for_each(|report| shard.add_late_report(report));
                return Ok(ClaimOutcome::Claimed(shard));
            }
            (SwapOutcome::Superseded(manifest), loaded) => {
                (current, replica) = (manifest, loaded.ok().flatten())
            }
        }
    }
}

/// Returns `None` if the log is not sealed.
async fn locate_sealed_records(
    reader: &LogReader,
    id: ShardId,
) -> Result<Option<InheritedLog>, ObjectError> {
    let record = reader.read_record().await?;
    if record.status != NodeStatus::Sealed {
        return Ok(None);
    }
    let last_sequence = reader.find_last_sequence(record, id).await?;
    let incarnation = reader.get_incarnation();
    Ok(Some(InheritedLog { incarnation, last_sequence, parts: Vec::new() }))
}

/// Continues with `replica` unless a snapshot or a claim has made it obsolete. Returns `None` if the write
/// budget has no capacity within a timeout.
async fn load_replica(
    context: &ShardContext,
    readers: &LogReaders,
    id: ShardId,
    manifest: Versioned<Manifest>,
    replica: Option<Replica>,
    log: Option<&InheritedLog>,
) -> Result<Option<Replica>, PageError> {
    let mut prepared = replica.filter(|replica| replica.is_based_on(&manifest.value));
    let is_released = manifest.value.owner.is_none();
    let mut timeout = if is_released { ADMISSION_TIMEOUT } else { BLOCKING_ADMISSION_TIMEOUT };
    let (runtime, mut min_bytes) = (&context.runtime, 0);
    loop {
        let is_new = prepared.is_none();
        let mut replica = match prepared.take() {
            Some(mut replica) => {
                replica.manifest = manifest.clone();
                replica
            }
            None => {
                let (store, page_store) = (context.store.clone(), context.page_store.clone());
                Replica::new(id, manifest.clone(), store, page_store, &context.budget)
            }
        };
        let read_recent = RecentEntries::read_unarchived(
            replica.recent_entries.take(),
            (context, readers),
            (id, &manifest.value),
            log.or(manifest.value.inherited.last()),
        );
        let ((entries, result), recent_entries) =
            join(replica.read_entries(readers, log), read_recent).await;
        result?;
        let account = &replica.contents.account;
        // The last records of a prepared replica never wait, since its shard has stopped.
        let reservation = if is_new && !entries.is_empty() {
            let demand =
                Demand::Claim(compute_buffer_bytes(&entries, &context.budget).max(min_bytes));
            let start_time = runtime.get_monotonic_time();
            let admission = runtime.run_with_timeout(timeout, account.wait_for_admission(demand));
            let Some(charge) = admission.await.flatten() else { return Ok(None) };
            timeout = timeout.saturating_sub(runtime.get_elapsed_time(start_time));
            charge
        } else {
            account.force_charge(Kind::Inherited, 0)
        };
        replica.recent_entries = recent_entries;
        match replica.replay_within_budget(entries, reservation).await? {
            ControlFlow::Continue(()) => {
                if crate::repair::get_pending_revocation(&manifest.value).is_some() {
                    replica.contents.load_databases(&replica.packs, None).await?;
                }
                if let Some(entries) = &mut replica.recent_entries {
                    entries.move_to_buffer(&context.log, id);
                }
                return Ok(Some(replica));
            }
            // Records do not show the size of their pages. The replay frees its bytes for others, and starts again.
            ControlFlow::Break(bytes) => min_bytes = bytes + bytes / 2,
        }
    }
}

fn start_shard(
    context: &Arc<ShardContext>,
    manifest: &Versioned<Manifest>,
    watermark: StoredWatermark,
    Replica { id, packs, mut contents, .. }: Replica,
) -> Arc<Shard> {
    contents.inherit_usage(&manifest.value.usage);
    let epoch = manifest.value.epoch;
    // An earlier owner may have left packs behind, so the first maintenance sweeps for them.
    let stored = StoredSnapshot::new(manifest, watermark, if epoch > Epoch(1) { 0 } else { 2 });
    Shard::new(context.clone(), id, epoch, packs, contents, stored)
}
