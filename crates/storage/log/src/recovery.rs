//! Turns the slots of a log into its entries, also if some slots are damaged or deleted.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::{
    BatchSummary, IncarnationId, LogEntry, Lsn, NodeRecord, Payload, Slot, SlotContent,
    StoredFormat,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};

/// The parts of a slot's object that are intact.
#[derive(Default)]
pub(crate) struct SlotObject {
    pub summary: Option<BatchSummary>,
    pub content: Option<SlotContent>,
    is_summary_damaged: bool,
}

impl SlotObject {
    pub const SEAL: Self =
        Self { summary: None, content: Some(SlotContent::Seal), is_summary_damaged: false };

    pub fn decode(bytes: &[u8]) -> Self {
        let (summary, content) =
            (BatchSummary::decode_from_slot(bytes), SlotContent::decode(bytes).ok());
        Self { is_summary_damaged: summary.is_err(), summary: summary.unwrap_or_default(), content }
    }

    /// Returns the last entry that may have been durable when the batch was sent.
    fn get_max_durable_lsn(&self) -> Option<Lsn> {
        match self.is_summary_damaged {
            true => self
                .get_batch()?
                .iter()
                .map(|(lsn, _)| lsn.get_previous().unwrap_or_default())
                .min(),
            false => Some(self.summary.as_ref()?.durable_lsn),
        }
    }

    pub fn get_batch(&self) -> Option<&[(Lsn, LogEntry)]> {
        match &self.content {
            Some(SlotContent::Batch(batch)) => Some(batch),
            _ => None,
        }
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Recovery {
    /// The entries up to the first gap. Those that only a damaged slot held have `Payload::Lost`.
    pub entries: Vec<LogEntry>,
    /// A slot that may have held acknowledged entries of any shard, the first of which is the gap.
    pub damaged_slot: Option<Slot>,
}

/// Returns those of `unread_slots` that may hold an entry after `segmented_lsn` that `slots` lack.
pub(crate) fn select_needed_slots(
    slots: &BTreeMap<Slot, SlotObject>,
    mut unread_slots: Vec<Slot>,
    segmented_lsn: Lsn,
) -> Vec<Slot> {
    let batches = slots.values().filter_map(SlotObject::get_batch);
    let lsns: BTreeSet<_> = batches.flatten().map(|(lsn, _)| *lsn).collect();
    let get_summary = |slot: Option<Slot>| slots.get(&slot?)?.summary.as_ref();
    unread_slots.retain(|slot| {
        match (get_summary(slot.get_previous()), get_summary(Some(*slot + 1))) {
            (Some(previous), Some(next)) => (previous.durable_lsn.max(segmented_lsn) + 1)
                .iterate_until(next.last_lsn.saturating_add(1))
                .any(|lsn| !lsns.contains(&lsn)),
            _ => true,
        }
    });
    unread_slots
}

/// Recovers the entries after the segments of `record`. An entry that a summary or `heartbeat_lsn` shows to be
/// durable, and that is in none of `slots`, counts as deleted.
pub(crate) fn recover_entries(
    incarnation: IncarnationId,
    slots: BTreeMap<Slot, SlotObject>,
    &NodeRecord { first_slot, segmented_lsn, .. }: &NodeRecord,
    heartbeat_lsn: Lsn,
) -> Recovery {
    let durable_lsn =
        slots.values().filter_map(SlotObject::get_max_durable_lsn).fold(heartbeat_lsn, Lsn::max);
    let intact_slots: BTreeSet<_> =
        slots.iter().filter_map(|(slot, object)| object.get_batch().map(|_| *slot)).collect();
    let (mut intact_entries, mut summaries, mut damaged_slots) =
        (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (slot, SlotObject { summary, content, .. }) in slots {
        summaries.extend(summary.map(|summary| (slot, summary)));
        match content {
            Some(SlotContent::Batch(batch)) => intact_entries.extend(batch),
            Some(SlotContent::Seal) => {}
            None => damaged_slots.push(slot),
        }
    }
    let find_damaged_slot = |lsn: Lsn| {
        let may_hold = |slot: &Slot| {
            summaries.range(slot..).next().is_none_or(|(_, summary)| summary.last_lsn >= lsn)
        };
        damaged_slots.iter().copied().find(may_hold)
    };
    let find_first_possible_slot = |lsn: Lsn| {
        let earlier = summaries.iter().rfind(|(_, summary)| summary.last_lsn < lsn);
        let mut slots = earlier.map_or(first_slot, |(slot, _)| *slot + 1).iterate_upward();
        slots.find(|slot| !intact_slots.contains(slot)).expect("`intact_slots` is finite")
    };
    let mut intact_entries = intact_entries.split_off(&(segmented_lsn + 1));
    let (mut entries, mut damaged_slot) = (Vec::new(), None);
    if is_mutated(Mutation::RecoverPastGap) {
        entries.extend(std::mem::take(&mut intact_entries).into_values());
    }
    for lsn in (segmented_lsn + 1).iterate_upward() {
        let entry = intact_entries.remove(&lsn).or_else(|| {
            let slot = find_first_possible_slot(lsn);
            let cause = find_damaged_slot(lsn).or((lsn <= durable_lsn).then_some(slot))?;
            let position = summaries.values().find_map(|summary| summary.find_entry(lsn));
            damaged_slot = position.is_none().then_some(cause);
            let (shard, sequence) = position?;
            Some(LogEntry { shard, sequence, payload: Payload::Lost { incarnation, slot, lsn } })
        });
        let Some(entry) = entry else { break };
        entries.push(entry);
    }
    Recovery { entries, damaged_slot }
}

#[cfg(test)]
mod tests {
    use flotilla_format::{NodeStatus, Sequence, ShardId};

    use super::*;

    const INCARNATION: IncarnationId = IncarnationId(7);

    fn create_entry(lsn: u64) -> LogEntry {
        let payload = Payload::Inline(vec![lsn as u8; 100].into());
        LogEntry { shard: ShardId(lsn as u32), sequence: Sequence(10 * lsn), payload }
    }

    fn create_lost_entry(lsn: u64, slot: u64) -> LogEntry {
        LogEntry {
            payload: Payload::Lost { incarnation: INCARNATION, slot: Slot(slot), lsn: Lsn(lsn) },
            ..create_entry(lsn)
        }
    }

    /// Slot `n` is the first with entry `n + 1`. With `has_repeats` it has entry `n` too, which otherwise
    /// was durable when the slot was sent.
    fn create_slots(
        has_repeats: bool,
        damaged_slot: u64,
        damage: impl Fn(&mut Vec<u8>),
    ) -> BTreeMap<Slot, SlotObject> {
        let create_slot = |slot: u64| {
            let (first_lsn, last_lsn) = (slot.max(1), slot + 1);
            let summary = BatchSummary {
                durable_lsn: Lsn(slot.saturating_sub(has_repeats.into())),
                last_lsn: Lsn(last_lsn),
                entries: (first_lsn..=last_lsn)
                    .map(|lsn| (ShardId(lsn as u32), Sequence(10 * lsn)))
                    .collect(),
            };
            let lsns = if has_repeats { first_lsn } else { last_lsn }..=last_lsn;
            let mut bytes = summary
                .encode_batch(Slot(slot), lsns.map(|lsn| (Lsn(lsn), create_entry(lsn))).collect())
                .0
                .to_vec();
            if slot == damaged_slot {
                damage(&mut bytes);
            }
            (Slot(slot), SlotObject::decode(&bytes))
        };
        (0..3).map(create_slot).collect()
    }

    fn recover(has_repeats: bool, damaged_slot: u64, damage: impl Fn(&mut Vec<u8>)) -> Recovery {
        recover_slots(create_slots(has_repeats, damaged_slot, damage))
    }

    fn recover_slots(slots: BTreeMap<Slot, SlotObject>) -> Recovery {
        let record = NodeRecord {
            version: 0,
            writer: INCARNATION,
            status: NodeStatus::Sealing,
            peer_address: String::new(),
            read_lease_ms: 0,
            slot_window: 64,
            first_slot: Slot::ZERO,
            segmented_lsn: Lsn::ZERO,
            segments: Vec::new(),
            damaged_slot: None,
            log_buckets: Vec::new(),
            archived_sequences: Default::default(),
        };
        recover_entries(INCARNATION, slots, &record, Lsn::ZERO)
    }

    #[test]
    fn lost_entry_names_no_slot_after_one_that_may_hold_it() {
        let mut slots = create_slots(false, 1, Vec::clear);
        slots.remove(&Slot(1));
        let last_batch = slots.insert(Slot(2), SlotObject::SEAL).unwrap();
        slots.insert(Slot(3), last_batch);
        assert_eq!(recover_slots(slots).entries[1], create_lost_entry(2, 1));
    }

    #[test]
    fn slot_is_needed_unless_its_neighbours_have_all_its_entries() {
        for (has_repeats, damaged_slot, expected) in
            [(true, 1, vec![]), (false, 1, vec![Slot(1)]), (true, 2, vec![Slot(1)])]
        {
            let mut slots = create_slots(has_repeats, damaged_slot, Vec::clear);
            slots.remove(&Slot(1));
            assert_eq!(select_needed_slots(&slots, vec![Slot(1)], Lsn::ZERO), expected);
        }
    }

    fn expect_entries(entries: impl Into<Vec<LogEntry>>, damaged_slot: Option<u64>) -> Recovery {
        Recovery { entries: entries.into(), damaged_slot: damaged_slot.map(Slot) }
    }

    #[test]
    fn repeated_copies_replace_a_destroyed_batch() {
        assert_eq!(recover(true, 1, Vec::clear), expect_entries([1, 2, 3].map(create_entry), None));
    }

    #[test]
    fn next_summary_names_the_entry_of_a_destroyed_or_deleted_batch() {
        let expected =
            expect_entries([create_entry(1), create_lost_entry(2, 1), create_entry(3)], None);
        assert_eq!(recover(false, 1, Vec::clear), expected);
        assert_eq!(
            recover(false, 1, |bytes| *bytes = SlotContent::Seal.encode().to_vec()),
            expected
        );
    }

    #[test]
    fn flipped_byte_in_the_last_batch_loses_at_most_its_own_entry() {
        let expected_results = [create_entry(3), create_lost_entry(3, 2)]
            .map(|last_entry| expect_entries([create_entry(1), create_entry(2), last_entry], None));
        for offset in 0..200 {
            let recovery = recover(false, 2, |bytes| {
                let index = offset % bytes.len();
                bytes[index] ^= 1;
            });
            assert!(expected_results.contains(&recovery), "offset {offset}: {recovery:?}");
        }
    }

    #[test]
    fn damaged_summary_does_not_hide_the_deletion_of_an_earlier_batch() {
        let mut slots = create_slots(false, 2, |bytes| bytes[11] ^= 1);
        slots.insert(Slot(1), SlotObject::SEAL);
        assert_eq!(recover_slots(slots), expect_entries([create_entry(1)], Some(1)));
    }

    #[test]
    fn destroyed_last_batch_leaves_the_end_of_the_log_unknown() {
        assert_eq!(recover(true, 2, Vec::clear), expect_entries([1, 2].map(create_entry), Some(2)));
    }
}
