//! Reads many sections of segments with few requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_format::keys::format_segment_key;
use flotilla_format::{LogEntry, Section, SectionRef};
use flotilla_store::{ObjectError, Store, decode_object};
use futures::future::join_all;

/// Sections that are at most this far apart are read in one request.
const MAX_GAP_BYTES: u64 = 48 << 10;
const MAX_REQUEST_BYTES: u64 = 1 << 20;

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
        let reads = groups.into_iter().map(|group| async move {
            let range = group[0].get_range().start..group[group.len() - 1].get_range().end;
            let result = store.read_range(&format_section_key(&group[0]), range.clone()).await;
            group.into_iter().map(move |section| {
                let start = (section.get_range().start - range.start) as usize;
                let slice = |bytes: Bytes| bytes.slice(start..start + section.length as usize);
                (section, result.clone().map(slice))
            })
        });
        Self(join_all(reads).await.into_iter().flatten().collect())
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

fn format_section_key(section: &SectionRef) -> String {
    format_segment_key(section.incarnation, section.segment_id)
}

fn is_adjacent(group: &[SectionRef], section: &SectionRef) -> bool {
    let (first, last, range) = (group[0], group[group.len() - 1], section.get_range());
    (first.incarnation, first.segment_id) == (section.incarnation, section.segment_id)
        && (last.get_range().end..=last.get_range().end + MAX_GAP_BYTES).contains(&range.start)
        && range.end - first.get_range().start <= MAX_REQUEST_BYTES
}
