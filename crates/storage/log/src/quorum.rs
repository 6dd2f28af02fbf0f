//! The buckets that hold one log, as its readers and sealers see them. A log in the main bucket is a quorum of
//! one of one. `journal/zones.md` has the rules, and the failure that each prevents.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::LogBucketId;
use flotilla_format::keys::IDENTITY_KEY;
use flotilla_runtime::Runtime;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{Latencies, LogBucket, LogBucketRef, LogBucketState, ObjectError, Store};
use futures::FutureExt;
use futures::future::select;

#[derive(Clone)]
pub(crate) struct Member {
    pub store: Store,
    /// `None` for the main bucket.
    pub bucket: Option<Arc<LogBucket>>,
}

impl Member {
    pub fn get_state(&self) -> LogBucketState {
        self.bucket.as_ref().map_or(LogBucketState::Up, |bucket| bucket.get_state())
    }

    pub fn get_id(&self) -> Option<LogBucketId> {
        self.bucket.as_ref().map(|bucket| bucket.get_id())
    }

    pub fn is_lost(&self) -> bool {
        self.get_state() == LogBucketState::Lost
    }

    /// Returns whether background work should ask this bucket now. Its requests would fail until their timeout.
    pub async fn is_available(&self, main_store: &Store) -> bool {
        let current_ids = main_store.get_log_buckets().map(|known| known.get_current_ids());
        match &self.bucket {
            Some(bucket) if current_ids.is_none_or(|ids| !ids.contains(&bucket.get_id())) => {
                bucket.is_answering(main_store).await
            }
            _ => self.get_state() == LogBucketState::Up,
        }
    }

    /// `main_store` knows the zone of this process.
    pub fn is_in_zone_of(&self, main_store: &Store) -> bool {
        let own_zone = main_store.get_log_buckets().and_then(|known| known.get_zone());
        self.bucket.as_ref().and_then(|bucket| bucket.url.zone.as_ref()) == own_zone
    }
}

#[derive(Clone)]
pub(crate) struct BucketSet {
    pub main_store: Store,
    /// The ids in the node record. None means the main bucket.
    pub ids: Vec<LogBucketId>,
    /// Without the buckets that are unknown or abandoned.
    pub members: Vec<Member>,
    /// The responses that a reader or a sealer needs. It is less than a majority only after an abandonment.
    pub quorum_size: usize,
}

impl BucketSet {
    /// Returns the buckets of this process's own logs. All clients have the class of `store`.
    pub fn from_current(store: &Store) -> Self {
        Self::from_ids(store, store.get_log_buckets().map_or(&[], |known| known.get_current_ids()))
    }

    /// Returns the buckets that a node record names.
    pub async fn open(store: &Store, ids: &[LogBucketId]) -> Self {
        if let Some(known_buckets) = store.get_log_buckets() {
            known_buckets.discover_buckets(store, ids).await;
        }
        Self::from_ids(store, ids)
    }

    fn from_ids(store: &Store, ids: &[LogBucketId]) -> Self {
        let (mut members, mut abandoned_count) = (Vec::new(), 0);
        for &id in ids {
            match store.get_log_buckets().map(|known| known.get_bucket(id)) {
                Some(LogBucketRef::Connected(bucket)) => {
                    members.push(Member { store: bucket.create_store(store), bucket: Some(bucket) })
                }
                Some(LogBucketRef::Abandoned) => abandoned_count += 1,
                Some(LogBucketRef::Unknown) | None => {}
            }
        }
        // Requests are sent in this order, and a quorum waits for those to other zones.
        members.sort_by_key(|member| member.is_in_zone_of(store));
        members.extend(ids.is_empty().then(|| Member { store: store.clone(), bucket: None }));
        let quorum_size = (ids.len() / 2 + 1).min(ids.len().max(1) - abandoned_count);
        Self { main_store: store.clone(), ids: ids.to_vec(), members, quorum_size }
    }

    /// A blob outlives its slot by a snapshot period. In a single log bucket it would extend the window of loss by
    /// that much, so it is then in the main bucket.
    pub fn into_blob_buckets(self) -> Self {
        if self.ids.len() == 1 { Self::from_ids(&self.main_store, &[]) } else { self }
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.main_store.get_runtime()
    }

    pub fn is_main_bucket(&self) -> bool {
        self.ids.is_empty()
    }

    /// Returns the members that are not lost, with their indexes.
    pub fn list_voters(&self) -> impl Iterator<Item = (usize, &Member)> {
        self.members.iter().enumerate().filter(|(_, member)| !member.is_lost())
    }

    /// Returns every bucket that may have an object of the log.
    pub fn list_with_main_bucket(&self) -> Vec<Member> {
        let main = (!self.is_main_bucket())
            .then(|| Member { store: self.main_store.clone(), bucket: None });
        self.list_voters().map(|(_, member)| member.clone()).chain(main).collect()
    }

    /// Fails if too many buckets are lost or unknown for any quorum.
    pub fn check_quorum_exists(&self) -> Result<(), ObjectError> {
        if self.list_voters().count() >= self.quorum_size {
            return Ok(());
        }
        let lost_member = self.members.iter().find(|member| member.is_lost());
        Err(ObjectError::Missing(match lost_member.and_then(|member| member.bucket.as_ref()) {
            Some(bucket) => format!("{}/{IDENTITY_KEY}", bucket.url.get_name()),
            None => format!("{IDENTITY_KEY} of a quorum of the log buckets {:?}", self.ids),
        }))
    }

    /// Returns `quorum_size`, or 1 under `mutation`.
    pub fn get_quorum_size(&self, mutation: Mutation) -> usize {
        if is_mutated(mutation) { 1 } else { self.quorum_size }
    }

    /// Returns false for a log bucket that may belong to another main bucket.
    pub fn allows_deletion(&self, member: &Member) -> bool {
        let known_buckets = self.main_store.get_log_buckets();
        member.get_id().zip(known_buckets).is_none_or(|(id, known)| known.allows_deletion(id))
            || is_mutated(Mutation::DeleteInReadOnlyBuckets)
    }

    pub fn enqueue_deletion(&self, keys: Vec<String>) {
        for (_, member) in self.list_voters().filter(|(_, member)| self.allows_deletion(member)) {
            member.store.enqueue_deletion(keys.clone());
        }
    }

    /// Returns the value of the last bucket that a quorum waits for. A lower value must be the better one.
    pub fn select_quorum_value<T: Ord + Default>(&self, get_value: impl Fn(&Store) -> T) -> T {
        self.select_member_value(|member| get_value(&member.store))
    }

    fn select_member_value<T: Ord + Default>(&self, get_value: impl Fn(&Member) -> T) -> T {
        let rank = |member: &Member| (member.get_state() != LogBucketState::Up, get_value(member));
        let mut values: Vec<_> = self.members.iter().map(rank).collect();
        values.sort_unstable();
        values.into_iter().take(self.quorum_size).map(|(_, value)| value).max().unwrap_or_default()
    }

    /// Returns the latencies of an upload to a quorum.
    pub fn get_upload_latencies(&self) -> Latencies {
        Latencies {
            p25: self.select_quorum_value(|store| store.get_log_latencies().p25),
            p90: self.select_quorum_value(|store| store.get_log_latencies().p90),
            recent: self.select_member_value(|member| match &member.bucket {
                Some(bucket) => bucket.get_recent_latency(),
                None => member.store.get_log_latencies().recent,
            }),
        }
    }

    /// See `Store::get_request_spacing`.
    pub fn get_request_spacing(&self) -> Option<Duration> {
        self.select_quorum_value(Store::get_request_spacing)
    }
}

/// Returns the output of `future`, or `None` if `timer` completes first.
pub(crate) async fn run_until<T>(
    future: impl Future<Output = T>,
    timer: impl Future<Output = ()>,
) -> Option<T> {
    select(pin!(future.map(Some)), pin!(timer.map(|()| None))).await.factor_first().0
}
