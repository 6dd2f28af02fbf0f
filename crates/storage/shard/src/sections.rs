//! Reads many sections of segments with few requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_format::keys::format_segment_key;
use flotilla_format::{LogEntry, Section, SectionRef};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, Store, decode_object};
use futures::{StreamExt, stream};

/// Sections that are at most this far apart are read in one request.
const MAX_GAP_BYTES: u64 = 128 << 10;
const MAX_REQUEST_BYTES: u64 = 1 << 20;
/// More would open connections and touch fresh memory, which costs more than the round trips it saves.
const MAX_CONCURRENT_READS: usize = 96;

pub(crate) struct FetchedSections(BTreeMap<SectionRef, Result<Bytes, ObjectError>>);

impl FetchedSections {
    pub async fn fetch(store: &Store, mut sections: Vec<SectionRef>) -> Self {
        sections.sort();
        let mut groups: Vec<Vec<SectionRef>> = Vec::new();
        for section in sections {
            match groups.last_mut().filter(|group| is_adjacent(group, &section)) {
                Some(group) => group.push(section),
                None => groups.push(vec![section]),
            }
        }
        let read_group = |group| {
            store
                .get_runtime()
                .run_on(Pool::Background, read_adjacent_sections(store.clone(), group))
        };
        let reads = stream::iter(groups).map(read_group).buffer_unordered(MAX_CONCURRENT_READS);
        Self(reads.flat_map(stream::iter).collect().await)
    }

    /// Separates `sections`, so that their bytes are freed when they have been decoded.
    pub fn take(&mut self, sections: &[SectionRef]) -> Self {
        Self(sections.iter().filter_map(|section| self.0.remove_entry(section)).collect())
    }

    pub fn decode(self) -> Result<Vec<LogEntry>, ObjectError> {
        let mut entries = Vec::new();
        for (section, bytes) in self.0 {
            entries.extend(decode_object::<Section>(&format_section_key(&section), &bytes?)?.0);
        }
        Ok(entries)
    }
}

/// Copies the sections out of the response, whose memory the next request can then reuse.
async fn read_adjacent_sections(
    store: Store,
    group: Vec<SectionRef>,
) -> Vec<(SectionRef, Result<Bytes, ObjectError>)> {
    let range = group[0].get_range().start..group[group.len() - 1].get_range().end;
    let result = store.read_range(&format_section_key(&group[0]), range.clone()).await;
    let copy_section = |section: SectionRef| {
        let start = (section.get_range().start - range.start) as usize;
        let copy =
            |bytes: Bytes| Bytes::copy_from_slice(&bytes[start..][..section.length as usize]);
        (section, result.clone().map(copy))
    };
    group.into_iter().map(copy_section).collect()
}

fn format_section_key(section: &SectionRef) -> String {
    format_segment_key(section.incarnation, section.segment_id)
}

fn is_adjacent(group: &[SectionRef], section: &SectionRef) -> bool {
    let (first, last, range) = (group[0], group[group.len() - 1], section.get_range());
    (first.incarnation, first.segment_id) == (section.incarnation, section.segment_id)
        && (last.get_range().end..=last.get_range().end + MAX_GAP_BYTES).contains(&range.start)
        && range.end - first.get_range().start <= MAX_REQUEST_BYTES
}
