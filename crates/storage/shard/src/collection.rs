//! Deletes the log of a sealed incarnation once snapshots cover it.

use flotilla_format::keys::{format_manifest_key, format_node_key};
use flotilla_format::{IncarnationId, Manifest, NodeRecord};
use flotilla_log::delete_log_objects;
use flotilla_store::{ObjectError, Store};
use futures::future::try_join_all;

use crate::claim::read_sealed_sections;

const MAX_CONCURRENT_READS: usize = 8;

/// Returns whether the log of `target` is deleted, or else is still needed or queued for deletion.
pub async fn collect_sealed_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
) -> Result<bool, ObjectError> {
    let Some(sections) = read_sealed_sections(store, target).await? else { return Ok(false) };
    for shards in Vec::from_iter(sections).chunks(MAX_CONCURRENT_READS) {
        let checks = shards.iter().map(|(shard, sections)| async move {
            let manifest = store.read_value::<Manifest>(&format_manifest_key(*shard)).await?.value;
            Ok(sections.iter().all(|section| section.last_sequence <= manifest.checkpoint))
        });
        if try_join_all(checks).await?.contains(&false) {
            return Ok(false);
        }
    }
    // Checkpoints only advance, so no claim can inherit these segments any more.
    let key = format_node_key(target);
    let mut record = store.read_value::<NodeRecord>(&key).await?;
    while !record.value.segments.is_empty() {
        let version = record.value.version + 1;
        let emptied = NodeRecord { version, writer, segments: Vec::new(), ..record.value };
        record = store.swap_value(&key, Some(&record.version), emptied).await?.into_current();
    }
    Ok(delete_log_objects(store, target).await)
}
