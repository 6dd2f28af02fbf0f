//! Checks node records with their segments and slots, including the copies that no replay would read.

use flotilla_format::keys::{format_node_key, format_segment_key, format_slot_key};
use flotilla_format::{
    BatchSummary, IncarnationId, LogEntry, NodeRecord, NodeStatus, Section, SegmentIndex,
    SegmentRef, SlotContent, StoredFormat,
};
use flotilla_log::read_slots;
use flotilla_shard::inspect::{BucketReader, find_outdated_manifests};
use flotilla_store::{ObjectError, Store, decode_object};

/// Returns an error for each missing or damaged object of the log of `incarnation`, and for each manifest that omits its records.
pub async fn verify_log(
    store: &Store,
    reader: &BucketReader,
    incarnation: IncarnationId,
    is_collected: bool,
) -> Result<Vec<ObjectError>, ObjectError> {
    let key = format_node_key(incarnation);
    let (record, mut errors) = (store.read_value::<NodeRecord>(&key).await?.value, Vec::new());
    for &segment in &record.segments {
        // A running node deletes a segment after it has removed it from the record.
        if let Err(error) = verify_segment(store, incarnation, segment).await
            && store.read_value::<NodeRecord>(&key).await?.value.segments.contains(&segment)
        {
            errors.push(error);
        }
    }
    if !is_collected {
        for (slot, bytes) in read_slots(store, incarnation, &record, record.first_slot).await {
            let result = SlotContent::decode(&bytes).and(BatchSummary::decode_from_slot(&bytes));
            let key = format_slot_key(incarnation, slot);
            errors.extend(result.err().map(|error| ObjectError::Unreadable(key, error)));
        }
    }
    // A repair leaves the damaged objects to garbage collection.
    if !errors.is_empty()
        && record.status == NodeStatus::Sealed
        && !reader.is_log_needed(incarnation).await
    {
        errors.clear();
    }
    errors.extend(find_outdated_manifests(store, incarnation, &record).await);
    Ok(errors)
}

/// Returns the segment's entries.
pub async fn verify_segment(
    store: &Store,
    incarnation: IncarnationId,
    segment: SegmentRef,
) -> Result<Vec<LogEntry>, ObjectError> {
    let key = format_segment_key(incarnation, segment.id);
    let bytes = store.get(&key, None).await.ok_or_else(|| ObjectError::Missing(key.clone()))?.bytes;
    // A range past the end yields no bytes, which fail to decode.
    let get_bytes = |offset: u32, length: u32| {
        bytes.get(offset as usize..offset as usize + length as usize).unwrap_or_default()
    };
    let index: SegmentIndex = decode_object(&key, get_bytes(0, segment.index_length))?;
    let mut entries = Vec::new();
    for (_, section) in index.locate_sections(incarnation, segment) {
        entries
            .extend(decode_object::<Section>(&key, get_bytes(section.offset, section.length))?.0);
    }
    Ok(entries)
}
