//! The one way to acquire a shard: claim it when it is released or when its owner is sealed.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_format::keys::{format_manifest_key, format_node_key};
use flotilla_format::{
    Epoch, IncarnationId, Manifest, NodeRecord, NodeStatus, SectionRef, ShardId,
};
use flotilla_log::read_sections;
use flotilla_pages::{PackSet, PageError};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store, Versioned};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::contents::ShardContents;
use crate::sections::FetchedSections;
use crate::snapshot::StoredSnapshot;
use crate::{Shard, ShardContext};

pub enum ClaimOutcome {
    Claimed(Arc<Shard>),
    /// An incarnation that is not sealed owns the shard.
    Owned {
        owner: IncarnationId,
        epoch: Epoch,
    },
    Failed(PageError),
}

/// `None` if the incarnation is not sealed.
type SealedSections = Option<BTreeMap<ShardId, Vec<SectionRef>>>;
type SharedRead = Arc<OnceCell<Result<SealedSections, ObjectError>>>;

/// Reads each previous owner's segment indexes once for all shards of a claim.
#[derive(Default)]
struct PreviousOwners(Mutex<BTreeMap<IncarnationId, SharedRead>>);

/// Claims and loads the shards `ids`, none of which this incarnation may be serving or claiming.
/// Call it on `Pool::Background`.
pub async fn claim_shards(
    context: &Arc<ShardContext>,
    ids: Vec<ShardId>,
) -> Vec<(ShardId, ClaimOutcome)> {
    let runtime = &context.runtime;
    let mut phase_start_time = runtime.get_monotonic_time();
    let mut phase_times = Vec::new();
    let mut end_phase = |phase: &'static str| {
        phase_times.push((phase, runtime.get_elapsed_time(phase_start_time)));
        phase_start_time = runtime.get_monotonic_time();
    };

    let previous_owners = Arc::new(PreviousOwners::default());
    let claims = ids.iter().map(|&id| {
        runtime
            .run_on(Pool::Background, claim_manifest(context.clone(), id, previous_owners.clone()))
    });
    let (mut outcomes, mut manifests) = (Vec::new(), Vec::new());
    for (&id, result) in ids.iter().zip(join_all(claims).await) {
        match result {
            Ok(manifest) => manifests.push((id, manifest)),
            Err(outcome) => outcomes.push((id, outcome)),
        }
    }
    end_phase("claim");

    let inherited: Vec<_> = manifests.iter().flat_map(|m| &m.1.value.inherited).copied().collect();
    let is_takeover = !inherited.is_empty();
    let mut sections = FetchedSections::fetch(&context.store, inherited).await;
    end_phase("fetch");

    let loads = manifests.into_iter().map(|(id, manifest)| {
        let sections = sections.take(&manifest.value.inherited);
        let load = load_shard(context.clone(), id, manifest, sections);
        runtime.run_on(Pool::Background, async move {
            (id, load.await.map_or_else(ClaimOutcome::Failed, ClaimOutcome::Claimed))
        })
    });
    outcomes.extend(join_all(loads).await);
    end_phase("replay");
    for (phase, time) in phase_times.into_iter().filter(|_| is_takeover) {
        metrics::gauge!("flotilla_last_takeover_phase_seconds", "phase" => phase).set(time);
    }
    outcomes
}

/// Returns the manifest with this incarnation as its owner.
async fn claim_manifest(
    context: Arc<ShardContext>,
    id: ShardId,
    previous_owners: Arc<PreviousOwners>,
) -> Result<Versioned<Manifest>, ClaimOutcome> {
    let (store, key) = (&context.store, format_manifest_key(id));
    let report = |error: ObjectError| ClaimOutcome::Failed(error.into());
    let mut current = store.read_value::<Manifest>(&key).await.map_err(report)?;
    // This incarnation is the owner already if an earlier claim was stored but could not be loaded.
    while current.value.owner != Some(context.incarnation) {
        let mut manifest = current.value;
        if let Some(owner) = manifest.owner {
            let read = previous_owners.0.lock().entry(owner).or_default().clone();
            let sections = read.get_or_init(|| read_sealed_sections(store, owner)).await;
            let Some(sections) = sections.as_ref().map_err(|error| report(error.clone()))? else {
                return Err(ClaimOutcome::Owned { owner, epoch: manifest.epoch });
            };
            inherit_sections(&mut manifest, sections.get(&id));
        }
        manifest.version += 1;
        manifest.epoch += 1;
        manifest.owner = Some(context.incarnation);
        manifest.writer = manifest.owner;
        let outcome = store.swap_value(&key, Some(&current.version), manifest).await;
        current = outcome.map_err(report)?.into_current();
    }
    Ok(current)
}

/// Adds the sections with records after the checkpoint. Older ones may be deleted at any time.
pub(crate) fn inherit_sections(manifest: &mut Manifest, sections: Option<&Vec<SectionRef>>) {
    let checkpoint = if is_mutated(Mutation::InheritAllSections) { 0 } else { manifest.checkpoint };
    let sections = sections.into_iter().flatten();
    manifest.inherited.extend(sections.filter(|section| section.last_sequence > checkpoint));
}

pub(crate) async fn read_sealed_sections(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<SealedSections, ObjectError> {
    let key = format_node_key(incarnation);
    let mut record = store.read_value::<NodeRecord>(&key).await?.value;
    while record.status == NodeStatus::Sealed {
        let error = match read_sections(store, incarnation, &record).await {
            Ok(sections) => return Ok(Some(sections)),
            Err(error) => error,
        };
        // The segments may have been collected since the record was read.
        let current = store.read_value::<NodeRecord>(&key).await?.value;
        if std::mem::replace(&mut record, current) == record {
            return Err(error);
        }
    }
    Ok(None)
}

async fn load_shard(
    context: Arc<ShardContext>,
    id: ShardId,
    manifest: Versioned<Manifest>,
    sections: FetchedSections,
) -> Result<Arc<Shard>, PageError> {
    let packs = PackSet::new(id, context.page_store.clone());
    let entries = sections.decode()?;
    let (store, budget) = (&context.store, &context.budget);
    let contents = ShardContents::load(store, &packs, budget, &manifest.value, entries).await?;
    let epoch = manifest.value.epoch;
    // An earlier owner may have left packs behind, so the first maintenance sweeps for them.
    let stored = StoredSnapshot::new(&manifest, if epoch > 1 { 0 } else { 2 });
    Ok(Shard::new(context, id, epoch, packs, contents, stored))
}
