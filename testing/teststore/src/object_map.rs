//! S3's object semantics without I/O, clock or randomness, for the server and for simulations.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// A hash of the content, so equal bytes have equal tags, as on S3 Standard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ETag(u128);

impl ETag {
    pub fn from_content(content: &[u8]) -> Self {
        Self(xxh3_128(content))
    }
}

impl std::fmt::Display for ETag {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "\"{:032x}\"", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    pub e_tag: ETag,
    pub size: u64,
    pub modified_at_ms: i64,
}

impl Metadata {
    pub fn from_content(content: &[u8], modified_at_ms: i64) -> Self {
        Self { e_tag: ETag::from_content(content), size: content.len() as u64, modified_at_ms }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    None,
    /// `If-None-Match: *`
    Absent,
    /// `If-Match`, with the text of an `ETag`.
    Matches(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ObjectError {
    #[error("the key does not exist")]
    NotFound,
    #[error("the precondition does not hold")]
    PreconditionFailed,
    #[error("the range selects no byte of the object")]
    InvalidRange,
}

impl Condition {
    /// Evaluates the condition against the key's `current` object.
    pub fn check(&self, current: Option<&Metadata>) -> Result<(), ObjectError> {
        match (self, current) {
            (Self::None, _) | (Self::Absent, None) => Ok(()),
            (Self::Matches(_), None) => Err(ObjectError::NotFound),
            (Self::Matches(expected), Some(current))
                if expected.trim_matches('"') == current.e_tag.to_string().trim_matches('"') =>
            {
                Ok(())
            }
            _ => Err(ObjectError::PreconditionFailed),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ByteRange {
    /// The end may exceed the object's size.
    Bounded(Range<u64>),
    /// The last bytes of the object.
    Suffix(u64),
}

impl ByteRange {
    /// Returns the selected offsets in an object of `size` bytes.
    pub fn resolve(&self, size: u64) -> Result<Range<u64>, ObjectError> {
        let range = match self {
            Self::Bounded(range) => range.start..range.end.min(size),
            Self::Suffix(length) => size.saturating_sub(*length)..size,
        };
        if range.is_empty() { Err(ObjectError::InvalidRange) } else { Ok(range) }
    }
}

#[derive(Clone, Debug)]
pub struct Object<Content = Bytes> {
    pub metadata: Metadata,
    pub content: Content,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListQuery {
    pub prefix: String,
    /// Keys that contain this character after `prefix` are grouped into common prefixes.
    pub delimiter: Option<char>,
    /// Only entries with a greater name are returned.
    pub start_after: String,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListEntry {
    pub name: String,
    /// `None` for a common prefix.
    pub metadata: Option<Metadata>,
}

#[derive(Clone, Debug)]
pub struct ObjectMap<Content = Bytes> {
    objects: BTreeMap<String, Object<Content>>,
}

impl<Content> Default for ObjectMap<Content> {
    fn default() -> Self {
        Self { objects: BTreeMap::new() }
    }
}

impl<Content> ObjectMap<Content> {
    pub fn get(&self, key: &str) -> Result<&Object<Content>, ObjectError> {
        self.objects.get(key).ok_or(ObjectError::NotFound)
    }

    /// Stores `object` if `condition` holds, and returns the object that it replaced.
    pub fn put(
        &mut self,
        key: &str,
        object: Object<Content>,
        condition: &Condition,
    ) -> Result<Option<Object<Content>>, ObjectError> {
        condition.check(self.objects.get(key).map(|current| &current.metadata))?;
        Ok(self.objects.insert(key.to_owned(), object))
    }

    pub fn delete(&mut self, key: &str) -> Option<Object<Content>> {
        self.objects.remove(key)
    }

    /// Returns the entries that `query` selects, sorted by name.
    pub fn list(&self, query: &ListQuery) -> Vec<ListEntry> {
        let ListQuery { prefix, delimiter, start_after, limit } = query;
        let start = Bound::Included(prefix.max(start_after).as_str());
        let mut entries: Vec<ListEntry> = Vec::new();
        for (key, object) in self.objects.range::<str, _>((start, Bound::Unbounded)) {
            if !key.starts_with(prefix) || Some(entries.len()) == *limit {
                break;
            }
            let common_prefix = delimiter.and_then(|delimiter| {
                let index = key[prefix.len()..].find(delimiter)?;
                Some(&key[..prefix.len() + index + delimiter.len_utf8()])
            });
            let name = common_prefix.unwrap_or(key);
            if name > entries.last().map_or(start_after, |entry| &entry.name).as_str() {
                let metadata = common_prefix.is_none().then_some(object.metadata);
                entries.push(ListEntry { name: name.to_owned(), metadata });
            }
        }
        entries
    }
}

/// Combines the results of one query, whose limit is `limit`, on maps with disjoint keys.
pub fn merge_listings(
    listings: impl IntoIterator<Item = Vec<ListEntry>>,
    limit: Option<usize>,
) -> Vec<ListEntry> {
    let mut entries: Vec<ListEntry> = listings.into_iter().flatten().collect();
    entries.sort_by(|left, right| left.name.cmp(&right.name));
    entries.dedup_by(|left, right| left.name == right.name);
    entries.truncate(limit.unwrap_or(usize::MAX));
    entries
}
