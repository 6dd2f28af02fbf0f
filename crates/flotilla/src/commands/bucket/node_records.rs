//! Checks node records and their segments, which garbage collection reads even if no shard needs them.

use std::collections::BTreeSet;

use flotilla_format::keys::{
    HEARTBEAT_PREFIX, NODE_PREFIX, format_node_key, format_segment_key, parse_key_id,
};
use flotilla_format::{IncarnationId, NodeRecord, Section, SegmentIndex, SegmentRef};
use flotilla_store::{ObjectError, Store, decode_object};

/// Returns the incarnations that have a record, or must have one because they have a heartbeat.
pub async fn list_incarnations(store: &Store) -> BTreeSet<IncarnationId> {
    let objects = [store.list(NODE_PREFIX).await, store.list(HEARTBEAT_PREFIX).await].concat();
    objects.iter().filter_map(|object| parse_key_id(&object.key)).map(IncarnationId).collect()
}

pub async fn verify_node_record(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<(), ObjectError> {
    let key = format_node_key(incarnation);
    for segment in store.read_value::<NodeRecord>(&key).await?.value.segments {
        // A running node deletes a segment after it has removed it from the record.
        if let Err(error) = verify_segment(store, incarnation, segment).await
            && store.read_value::<NodeRecord>(&key).await?.value.segments.contains(&segment)
        {
            return Err(error);
        }
    }
    Ok(())
}

async fn verify_segment(
    store: &Store,
    incarnation: IncarnationId,
    segment: SegmentRef,
) -> Result<(), ObjectError> {
    let key = format_segment_key(incarnation, segment.id);
    let bytes = store.get(&key, None).await.ok_or_else(|| ObjectError::Missing(key.clone()))?.bytes;
    // A range past the end yields no bytes, which fail to decode.
    let get_bytes = |offset: u32, length: u32| {
        bytes.get(offset as usize..offset as usize + length as usize).unwrap_or_default()
    };
    let index: SegmentIndex = decode_object(&key, get_bytes(0, segment.index_length))?;
    index.locate_sections(incarnation, segment).try_for_each(|(_, section)| {
        decode_object::<Section>(&key, get_bytes(section.offset, section.length)).map(drop)
    })
}
