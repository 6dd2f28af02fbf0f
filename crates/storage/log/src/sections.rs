//! Reads the sections of segments for many shards with few requests.
//!
//! Reads wait in order for a permit, and each request also takes the waiting sections next to its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::keys::format_segment_key;
use flotilla_format::{LogEntry, Section, SectionRef};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, Store, decode_object};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// Sections that are at most this far apart are read in one request.
const MAX_GAP_BYTES: u64 = 128 << 10;
const MAX_REQUEST_BYTES: u64 = 1 << 20;
/// More would open connections and touch fresh memory, which costs more than the round trips it saves.
const MAX_CONCURRENT_READS: usize = 96;

type Waiters = Vec<oneshot::Sender<Result<Bytes, ObjectError>>>;

pub(crate) struct SectionReader {
    store: Store,
    permits: Arc<Semaphore>,
    waiting: Mutex<BTreeMap<SectionRef, Waiters>>,
}

impl SectionReader {
    pub fn new(store: Store) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        Self { store, permits, waiting: Mutex::default() }
    }

    pub async fn read_entries(&self, section: SectionRef) -> Result<Vec<LogEntry>, ObjectError> {
        let (sender, mut receiver) = oneshot::channel();
        self.waiting.lock().entry(section).or_default().push(sender);
        let result = match select(&mut receiver, pin!(self.permits.clone().acquire_owned())).await {
            Either::Left((result, _)) => result,
            Either::Right((permit, receiver)) => {
                let group = take_adjacent_sections(&mut self.waiting.lock(), section);
                let read = read_adjacent_sections(self.store.clone(), group);
                self.store.get_runtime().spawn(Pool::Background, async move {
                    read.await;
                    drop(permit);
                });
                receiver.await
            }
        };
        // The sender is dropped only when the runtime is cancelled, which ends this task too.
        let Ok(bytes) = result else { return std::future::pending().await };
        Ok(decode_object::<Section>(&format_section_key(&section), &bytes?)?.0)
    }
}

/// Removes `section` and its neighbours from `waiting`. Returns nothing if a request has it already.
fn take_adjacent_sections<T>(
    waiting: &mut BTreeMap<SectionRef, T>,
    section: SectionRef,
) -> BTreeMap<SectionRef, T> {
    let mut group = BTreeMap::from_iter(waiting.remove_entry(&section));
    let mut range = section.get_range();
    while !group.is_empty() {
        let neighbours = [waiting.range(section..).next(), waiting.range(..section).next_back()];
        let neighbours = neighbours.map(|entry| entry.map(|(neighbour, _)| *neighbour));
        let Some((neighbour, extended_range)) =
            neighbours.into_iter().flatten().find_map(|neighbour| {
                let is_same_segment = (neighbour.incarnation, neighbour.segment_id)
                    == (section.incarnation, section.segment_id);
                extend_range(&range, neighbour.get_range())
                    .filter(|_| is_same_segment)
                    .map(|range| (neighbour, range))
            })
        else {
            break;
        };
        range = extended_range;
        group.extend(waiting.remove_entry(&neighbour));
    }
    group
}

fn extend_range(range: &Range<u64>, other: Range<u64>) -> Option<Range<u64>> {
    let gap = range.start.max(other.start).saturating_sub(range.end.min(other.end));
    let extended = range.start.min(other.start)..range.end.max(other.end);
    (gap <= MAX_GAP_BYTES && extended.end - extended.start <= MAX_REQUEST_BYTES).then_some(extended)
}

/// Copies the sections out of the response, whose memory the next request can then reuse.
async fn read_adjacent_sections(store: Store, group: BTreeMap<SectionRef, Waiters>) {
    let Some(first) = group.keys().next() else { return };
    let (key, start) = (format_section_key(first), first.get_range().start);
    let end = group.keys().map(|section| section.get_range().end).max().unwrap_or(start);
    // A truncated segment fails only the sections that reach beyond its end.
    let object = store.get(&key, Some(start..end)).await;
    for (section, waiters) in group {
        let range = section.get_range();
        let result =
            object.as_ref().ok_or_else(|| ObjectError::Missing(key.clone())).map(|object| {
                let bytes =
                    object.bytes.get((range.start - start) as usize..(range.end - start) as usize);
                Bytes::copy_from_slice(bytes.unwrap_or_default())
            });
        waiters.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
    }
}

fn format_section_key(section: &SectionRef) -> String {
    format_segment_key(section.incarnation, section.segment_id)
}

#[cfg(test)]
mod tests {
    use flotilla_format::IncarnationId;

    use super::*;

    fn create_section(segment_id: u64, offset_kib: u32, length_kib: u32) -> SectionRef {
        let (offset, length) = (offset_kib << 10, length_kib << 10);
        SectionRef { incarnation: IncarnationId(1), segment_id, offset, length, last_sequence: 1 }
    }

    #[test]
    fn request_takes_near_sections_of_its_segment_up_to_the_size_limit() {
        let sections =
            [(1, 300, 10), (2, 0, 10), (2, 200, 10), (2, 300, 10), (2, 400, 700), (2, 1100, 300)]
                .map(|(segment_id, offset, length)| create_section(segment_id, offset, length));
        let mut waiting = BTreeMap::from(sections.map(|section| (section, ())));
        assert!(take_adjacent_sections(&mut waiting, sections[3]).keys().eq(&sections[2..5]));
        assert!(take_adjacent_sections(&mut waiting, sections[2]).is_empty());
        assert!(waiting.keys().eq([&sections[0], &sections[1], &sections[5]]));
    }
}
