//! Requests to a majority of a log's configured buckets. Nothing else acknowledges a commit or confirms a read.

use std::future::{pending, poll_fn, ready};
use std::ops::Deref;
use std::task::Poll;
use std::time::Duration;

use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{LogBucketState, Store};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::quorum::{BucketSet, Member};

/// How long a request continues after the others have formed a quorum. A cancellation closes its connection.
const LATE_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A bucket without a free permit for late requests gets a request only if the others take this long.
const LAGGING_BUCKET_DELAY: Duration = Duration::from_millis(100);

impl Member {
    fn is_lagging(&self) -> bool {
        self.bucket.as_ref().is_some_and(|b| b.late_request_permits.available_permits() == 0)
    }

    /// Lets `request` complete, unless the bucket has too many such requests. One that fails keeps its permit until
    /// the timeout, which bounds the rate of requests to a dead bucket.
    fn detach_request(&self, request: BoxFuture<'static, bool>) {
        let permits = self.bucket.as_ref().map(|bucket| bucket.late_request_permits.clone());
        let Some(Ok(permit)) = permits.map(|permits| permits.try_acquire_owned()) else { return };
        let runtime = self.store.get_runtime().clone();
        self.store.get_runtime().spawn(self.store.get_pool(), async move {
            let success = async {
                if !request.await {
                    pending::<()>().await;
                }
            };
            runtime.run_with_timeout(LATE_REQUEST_TIMEOUT, success).await;
            drop(permit);
        });
    }
}

/// A `BucketSet` whose quorum is a majority of its ids, whatever has been abandoned.
#[derive(Clone)]
pub(crate) struct MajoritySet(BucketSet);

impl From<BucketSet> for MajoritySet {
    fn from(buckets: BucketSet) -> Self {
        Self(BucketSet { quorum_size: buckets.ids.len() / 2 + 1, ..buckets })
    }
}

impl Deref for MajoritySet {
    type Target = BucketSet;

    fn deref(&self) -> &BucketSet {
        &self.0
    }
}

impl MajoritySet {
    /// Returns the buckets of this process's own logs. All clients have the class of `store`.
    pub fn from_current(store: &Store) -> Self {
        BucketSet::from_current(store).into()
    }

    /// See `BucketSet::into_blob_buckets`.
    pub fn into_blob_buckets(self) -> Self {
        self.0.into_blob_buckets().into()
    }

    /// Returns whether more buckets than a quorum answer in time.
    pub fn has_spare_bucket(&self) -> bool {
        let is_prompt = |m: &&Member| m.get_state() == LogBucketState::Up && !m.is_lagging();
        self.members.iter().filter(is_prompt).count() > self.quorum_size
    }

    /// Sends a request to every bucket, and returns whether a majority has returned true.
    pub async fn request_quorum<F: Future<Output = bool> + Send + 'static>(
        &self,
        mutation: Option<Mutation>,
        send_request: impl Fn(&Member) -> F,
    ) -> bool {
        let is_reduced = mutation.is_some_and(is_mutated);
        let quorum_size = if is_reduced { 1 } else { self.quorum_size };
        let mut lagging_index = self
            .list_voters()
            .filter(|(_, member)| member.is_lagging())
            .max_by_key(|(_, member)| member.get_state() != LogBucketState::Up)
            .map(|(index, _)| index)
            .filter(|_| self.list_voters().count() > quorum_size);
        let mut lagging_timer =
            lagging_index.map(|_| self.get_runtime().sleep(LAGGING_BUCKET_DELAY));
        let mut requests: Vec<_> = (self.list_voters())
            .filter(|(index, _)| Some(*index) != lagging_index)
            .map(|(_, member)| (member, send_request(member).boxed()))
            .collect();
        let (mut vote_count, mut failed_members) = (0, Vec::new());
        let has_quorum = poll_fn(|context| {
            loop {
                requests.retain_mut(|(member, request)| {
                    let Poll::Ready(is_success) = request.poll_unpin(context) else { return true };
                    match is_success && !member.is_lost() {
                        true => vote_count += 1,
                        false => failed_members.push(*member),
                    }
                    false
                });
                if vote_count >= quorum_size {
                    return Poll::Ready(true);
                }
                let is_due = !failed_members.is_empty()
                    || lagging_timer.as_mut().is_some_and(|t| t.poll_unpin(context).is_ready());
                match lagging_index.take_if(|_| is_due).map(|index| &self.members[index]) {
                    Some(member) => requests.push((member, send_request(member).boxed())),
                    None if requests.is_empty() => return Poll::Ready(false),
                    None => return Poll::Pending,
                }
                lagging_timer = None;
            }
        });
        if !has_quorum.await {
            return false;
        }
        let bucket_count = self.ids.len().max(1);
        assert!(
            2 * vote_count > bucket_count || is_reduced,
            "vote_count {vote_count} must be a majority of bucket_count {bucket_count}"
        );
        requests.extend(failed_members.into_iter().map(|member| (member, ready(false).boxed())));
        requests.into_iter().for_each(|(member, request)| member.detach_request(request));
        true
    }

    /// Returns once a quorum has stored `bytes` under `key`, which is unique to the caller.
    pub async fn put_object(&self, key: &str, bytes: bytes::Bytes) {
        let put = |member: &Member| {
            let (store, key, bytes) = (member.store.clone(), key.to_owned(), bytes.clone());
            async move { store.put(&key, bytes).await }.map(|()| true)
        };
        if !self.request_quorum(Some(Mutation::StoreBlobOnce), put).await {
            // Only lost buckets fail, and a loss is permanent.
            pending::<()>().await;
        }
    }
}
