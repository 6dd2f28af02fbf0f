//! Reads slots and blobs, of which any bucket of their log may have a copy. Each has a checksum, so one intact copy
//! is enough. A durable one is in a quorum, so only the answers of a quorum show that it is missing.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, NodeRecord};
use flotilla_store::{LogBucketState, ObjectError, Store};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::quorum::{BucketSet, Member, run_until};

/// A read moves on to the next bucket once its own has answered no request of this process for this time. A timeout
/// of the read itself would multiply the downloads on a full link.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a bucket that answers only other requests.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for a bucket that is not known to be down, after a quorum has answered.
pub(crate) const LAST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

impl Member {
    pub async fn wait_until_silent(&self) {
        let runtime = self.store.get_runtime();
        let start_time = runtime.get_monotonic_time();
        loop {
            let last_time = self.store.get_last_success_time().max(start_time);
            let deadline = (last_time + SILENCE_TIMEOUT).min(start_time + READ_TIMEOUT);
            let delay = deadline.saturating_sub(runtime.get_monotonic_time());
            if delay.is_zero() {
                return;
            }
            runtime.sleep(delay).await;
        }
    }
}

impl BucketSet {
    /// Returns the first intact copy of `key`. It asks one bucket after the other, and `preferred_index` first.
    pub async fn read_any_copy<T, F: Future<Output = Result<T, ObjectError>>>(
        &self,
        key: &str,
        preferred_index: Option<usize>,
        read_copy: impl Fn(Member) -> F,
    ) -> Result<T, ObjectError> {
        let mut unasked: Vec<_> = self.list_voters().collect();
        unasked.sort_by_key(|(index, member)| {
            let is_up = member.get_state() == LogBucketState::Up;
            (Some(*index) == preferred_index, is_up, member.is_in_zone_of(&self.main_store))
        });
        let (mut reads, mut asked) = (FuturesUnordered::new(), BTreeMap::new());
        let (mut error, mut error_count) = (ObjectError::Missing(key.to_owned()), 0);
        loop {
            if let Some((index, member)) = unasked.pop() {
                asked.insert(index, member);
                reads.push(read_copy(member.clone()).map(move |result| (index, result)));
            }
            let may_time_out = !unasked.is_empty() || error_count >= self.quorum_size;
            let timer = async {
                match may_time_out {
                    true => drop(join_all(asked.values().map(|m| m.wait_until_silent())).await),
                    false => pending().await,
                }
            };
            match run_until(reads.next(), timer).await.flatten() {
                Some((_, Ok(copy))) => return Ok(copy),
                Some((index, Err(cause))) => {
                    asked.remove(&index);
                    error_count += 1;
                    // Damage says more than the absence from a bucket that may never have had a copy.
                    if matches!(error, ObjectError::Missing(_)) {
                        error = cause;
                    }
                }
                None if unasked.is_empty() => return Err(error),
                None => {}
            }
        }
    }

    /// Sends `request` to every bucket, and returns the responses of at least a quorum in the order of their
    /// arrival, with the members' indexes. With `awaits_all`, it omits only the buckets that seem to be down.
    pub async fn collect_responses<T, F: Future<Output = T>>(
        &self,
        awaits_all: bool,
        send_request: impl Fn(Store) -> F,
    ) -> Vec<(usize, T)> {
        let send = |(index, member): (usize, &Member)| {
            send_request(member.store.clone()).map(move |response| (index, response))
        };
        let mut requests: FuturesUnordered<_> = self.list_voters().map(send).collect();
        let mut responses: Vec<_> = (&mut requests).take(self.quorum_size).collect().await;
        let up_members = self.members.iter().filter(|m| m.get_state() == LogBucketState::Up);
        if awaits_all && up_members.count() > responses.len() {
            let timer = self.get_runtime().sleep(LAST_RESPONSE_TIMEOUT);
            responses.extend(requests.take_until(timer).collect::<Vec<_>>().await);
        }
        responses
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LogObjectKind {
    Slot,
    Blob,
}

/// Reads a slot or a blob of `incarnation`.
///
/// Nearly all logs are in this process's own buckets, so only a miss there reads the node record.
pub(crate) async fn read_log_object<T, F: Future<Output = Result<T, ObjectError>>>(
    store: &Store,
    incarnation: IncarnationId,
    key: &str,
    kind: LogObjectKind,
    read_copy: impl Fn(Member) -> F,
) -> Result<T, ObjectError> {
    let select_buckets = |buckets: BucketSet| match kind {
        LogObjectKind::Slot => buckets,
        LogObjectKind::Blob => buckets.into_blob_buckets(),
    };
    let own_buckets = select_buckets(BucketSet::from_current(store));
    let error = match own_buckets.read_any_copy(key, None, &read_copy).await {
        Ok(copy) => return Ok(copy),
        Err(error) => error,
    };
    let Ok(record) = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await else {
        return Err(error);
    };
    let buckets = select_buckets(BucketSet::open(store, &record.value.log_buckets).await);
    if buckets.ids == own_buckets.ids {
        return Err(error);
    }
    // `copy_blobs_to_main_bucket` may have copied it, and retired buckets may never answer.
    if kind == LogObjectKind::Blob
        && !buckets.is_main_bucket()
        && let Ok(copy) = read_copy(Member { store: store.clone(), bucket: None }).await
    {
        return Ok(copy);
    }
    buckets.read_any_copy(key, None, &read_copy).await
}
