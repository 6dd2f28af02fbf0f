//! Reads slots and blobs, of which any bucket of their log may have a copy. Each has a checksum, so one intact copy
//! is enough. A durable one is in a quorum, so only the answers of a quorum show that it is missing.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, NodeRecord};
use flotilla_store::{LogBucketState, ObjectError, ReadState, Store};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::OwnedSemaphorePermit;

use crate::quorum::{BucketSet, Member, run_until};

/// A read moves on to the next bucket once its own has answered no request of this process for this time, and one read
/// at a time once it has answered no read. A timeout of each read would multiply the downloads on a full link.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a bucket that answers only other requests.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for a bucket that is not known to be down, after a quorum has answered.
pub(crate) const LAST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a waiting read checks whether it may be hedged.
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A bucket whose requests take this many times as long as the fastest one's is asked last.
const SLOW_BUCKET_FACTOR: u32 = 4;

impl Member {
    fn get_read_state(&self) -> Option<&ReadState> {
        self.bucket.as_ref().map(|bucket| &bucket.reads)
    }

    /// Waits until a read that began at `start_time` should go to the next bucket. Keep the result while that lasts.
    async fn wait_until_hedge_is_due(&self, start_time: Duration) -> Option<OwnedSemaphorePermit> {
        let (runtime, state) = (self.store.get_runtime(), self.get_read_state()?);
        let hedge = async {
            loop {
                runtime.sleep(HEDGE_POLL_INTERVAL).await;
                let now = runtime.get_monotonic_time();
                if state.get_demotion_time(now) > Some(start_time) {
                    return None;
                }
                if now >= state.get_response_time().max(start_time) + SILENCE_TIMEOUT
                    && let Some(permit) = state.try_start_hedge()
                {
                    return Some(permit);
                }
            }
        };
        run_until(hedge, self.wait_until_silent()).await.flatten()
    }

    async fn wait_until_silent(&self) {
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
    /// Returns the voters with the best for a read last. Among the prompt ones, that is `preferred_index`.
    fn rank_members(&self, preferred_index: Option<usize>) -> Vec<(usize, &Member)> {
        let is_up = |member: &Member| member.get_state() == LogBucketState::Up;
        let get_latency = |member: &Member| member.bucket.as_ref().map(|b| b.get_recent_latency());
        let min_latency = self.members.iter().filter(|m| is_up(m)).filter_map(get_latency).min();
        let max_latency =
            min_latency.map(|latency| (latency * SLOW_BUCKET_FACTOR).max(HEDGE_POLL_INTERVAL));
        let now = self.get_runtime().get_monotonic_time();
        let mut members: Vec<_> = self.list_voters().collect();
        members.sort_by_cached_key(|(index, member)| {
            let is_prompt = get_latency(member) <= max_latency
                && member.get_read_state().is_none_or(|s| s.get_demotion_time(now).is_none());
            let is_preferred = Some(*index) == preferred_index;
            (is_up(member), is_prompt, is_preferred, member.is_in_zone_of(&self.main_store))
        });
        members
    }

    /// Returns the first intact copy of `key`. It asks one bucket after the other, as `rank_members` orders them.
    /// With `has_fallback`, it does not wait for the last bucket once a quorum has no intact copy.
    pub async fn read_any_copy<T, F: Future<Output = Result<T, ObjectError>>>(
        &self,
        key: &str,
        preferred_index: Option<usize>,
        has_fallback: bool,
        read_copy: impl Fn(Member) -> F,
    ) -> Result<T, ObjectError> {
        let (runtime, mut unasked) = (self.get_runtime(), self.rank_members(preferred_index));
        let (mut reads, mut asked) = (FuturesUnordered::new(), BTreeMap::new());
        let mut hedge_permits = Vec::new();
        let (mut error, mut error_count) = (ObjectError::Missing(key.to_owned()), 0);
        loop {
            if let Some((index, member)) = unasked.pop() {
                asked.insert(index, (member, runtime.get_monotonic_time()));
                reads.push(read_copy(member.clone()).map(move |result| (index, result)));
            }
            let timer = async {
                if !unasked.is_empty() {
                    let waits = asked.values().map(|(m, time)| m.wait_until_hedge_is_due(*time));
                    hedge_permits.extend(join_all(waits).await);
                } else if error_count >= self.quorum_size {
                    join_all(asked.values().map(|(member, _)| member.wait_until_silent())).await;
                } else {
                    pending().await
                }
            };
            let (response, now) =
                (run_until(reads.next(), timer).await.flatten(), runtime.get_monotonic_time());
            let responder = response.as_ref().and_then(|(index, _)| asked.remove(index));
            if let Some(state) = responder.and_then(|(member, _)| member.get_read_state()) {
                state.record_response(now);
            }
            match response {
                Some((_, Ok(copy))) => {
                    let hedge_time = responder.map(|(_, time)| time);
                    for (member, time) in asked.into_values().filter(|(_, t)| Some(*t) < hedge_time)
                    {
                        member.get_read_state().inspect(|state| state.record_lost_race(time, now));
                    }
                    return Ok(copy);
                }
                Some((_, Err(cause))) => {
                    error_count += 1;
                    // Damage says more than the absence from a bucket that may never have had a copy.
                    if matches!(error, ObjectError::Missing(_)) {
                        error = cause;
                    }
                    if has_fallback && error_count >= self.quorum_size {
                        return Err(error);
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
    /// A slot whose entries may be in segments. Buckets that this process does not use may be gone, and are not asked.
    SegmentedSlot,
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
        LogObjectKind::Slot | LogObjectKind::SegmentedSlot => buckets,
        LogObjectKind::Blob => buckets.into_blob_buckets(),
    };
    let own_buckets = select_buckets(BucketSet::from_current(store));
    let has_fallback = kind == LogObjectKind::SegmentedSlot;
    let error = match own_buckets.read_any_copy(key, None, has_fallback, &read_copy).await {
        Ok(copy) => return Ok(copy),
        Err(error) if has_fallback => return Err(error),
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
    buckets.read_any_copy(key, None, false, &read_copy).await
}
