//! Pagination of listings, in sorted or shuffled order.

use rand::seq::SliceRandom;
use xxhash_rust::xxh3::xxh3_128;

use crate::cluster::Cluster;
use crate::object_map::{ListEntry, ListQuery};
use crate::storage::StorageError;

pub(crate) const MAX_PAGE_SIZE: usize = 1_000;

/// The end of the previous page. It fixes the order, so a listing stays complete if a fault is
/// added or removed between its pages.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Continuation {
    AfterName(String),
    AfterHash(u128),
}

impl Continuation {
    pub fn to_token(&self) -> String {
        match self {
            Self::AfterName(name) => {
                format!(
                    "n{}",
                    percent_encoding::utf8_percent_encode(name, percent_encoding::NON_ALPHANUMERIC)
                )
            }
            Self::AfterHash(hash) => format!("h{hash}"),
        }
    }

    pub fn from_token(token: &str) -> Option<Self> {
        match token.split_at_checked(1)? {
            ("n", name) => Some(Self::AfterName(
                percent_encoding::percent_decode_str(name).decode_utf8().ok()?.into_owned(),
            )),
            ("h", hash) => hash.parse().ok().map(Self::AfterHash),
            _ => None,
        }
    }
}

#[derive(Debug)]
pub(crate) struct PageRequest {
    /// Has no limit.
    pub query: ListQuery,
    pub continuation: Option<Continuation>,
    /// Positive.
    pub page_size: usize,
    pub is_shuffled: bool,
}

pub(crate) struct Page {
    pub entries: Vec<ListEntry>,
    pub continuation: Option<Continuation>,
}

pub(crate) async fn list_page(
    cluster: &Cluster,
    request: PageRequest,
) -> Result<Page, StorageError> {
    let PageRequest { mut query, continuation, page_size, is_shuffled } = request;
    let after_hash = match continuation {
        Some(Continuation::AfterName(name)) => {
            query.start_after = name;
            None
        }
        Some(Continuation::AfterHash(hash)) => Some(hash),
        None => is_shuffled.then_some(0),
    };
    query.limit = after_hash.is_none().then_some(page_size + 1);
    let mut entries = cluster.list(&query).await?;
    let hash_entry = |entry: &ListEntry| xxh3_128(entry.name.as_bytes());
    if let Some(after_hash) = after_hash {
        entries.retain(|entry| hash_entry(entry) > after_hash);
        entries.sort_by_cached_key(hash_entry);
    }
    let continuation = (entries.len() > page_size).then(|| {
        let last_entry = &entries[page_size - 1];
        match after_hash {
            Some(_) => Continuation::AfterHash(hash_entry(last_entry)),
            None => Continuation::AfterName(last_entry.name.clone()),
        }
    });
    entries.truncate(page_size);
    if is_shuffled {
        entries.shuffle(&mut rand::rng());
    }
    Ok(Page { entries, continuation })
}
