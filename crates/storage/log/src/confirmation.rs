//! Proof that no successor existed when a read began.
//!
//! A replaced owner may not know it, and its clock may have stopped. So a read waits for store
//! requests that were first sent after the read began: GETs that find no fence in a quorum of the log's
//! buckets, or the upload of a new slot to a quorum, which a complete seal would have prevented.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use flotilla_format::keys::{format_fence_key, format_node_key};
use flotilla_format::{NodeRecord, NodeStatus, StoredFormat};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{Store, StoreError};
use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Log;
use crate::log::add_waiter;
use crate::quorum::Member;

/// Reads that arrive within this time share a GET, so a node sends at most 800 a second. Under load it costs
/// less than it seems, because the first response to any later request confirms a read.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_micros(1250);
/// It bounds the connections to a slow store.
const MAX_REQUESTS_PER_ROUND_TRIP: u32 = 16;
/// An idle node also checks its record this often, to learn that it is fenced.
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// A point in the order of this incarnation's store requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConfirmationTicket(u64);

#[derive(Default)]
struct ConfirmationState {
    /// All tickets below this one are confirmed.
    first_unconfirmed: ConfirmationTicket,
    waiters: Vec<(ConfirmationTicket, oneshot::Sender<()>)>,
    /// The send time of the first request after the last success.
    stall_start_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    state: Mutex<ConfirmationState>,
    /// The ticket of the next request. It is taken before the request is sent.
    next_ticket: AtomicU64,
    /// One above the highest ticket for which a read has asked for a request.
    requested_ticket_end: AtomicU64,
    /// In nanoseconds of the monotonic time.
    lease_end_time: AtomicU64,
    request_signal: Notify,
}

impl Confirmations {
    /// Returns the ticket of a request that is about to be sent.
    pub fn take_request_ticket(&self) -> ConfirmationTicket {
        ConfirmationTicket(self.next_ticket.fetch_add(1, Ordering::SeqCst))
    }

    /// Only the first read of each ticket wakes the task that sends requests.
    fn request_ticket(&self, ticket: ConfirmationTicket) {
        let end = &self.requested_ticket_end;
        if end.load(Ordering::SeqCst) <= ticket.0
            && end.fetch_max(ticket.0 + 1, Ordering::SeqCst) <= ticket.0
        {
            self.request_signal.notify_one();
        }
    }

    pub fn record_success(&self, ticket: ConfirmationTicket) {
        let mut state = self.state.lock();
        state.first_unconfirmed = state.first_unconfirmed.max(ConfirmationTicket(ticket.0 + 1));
        state.stall_start_time = None;
        let waiters: Vec<_> =
            state.waiters.extract_if(.., |(waiting, _)| *waiting <= ticket).collect();
        drop(state);
        for (_, waiter) in waiters {
            waiter.send(()).unwrap_or_default();
        }
    }
}

impl Log {
    /// Marks the start of a read.
    pub fn begin_read(&self) -> ConfirmationTicket {
        ConfirmationTicket(self.confirmations.next_ticket.load(Ordering::SeqCst))
    }

    /// Starts the request that the reads in progress will wait for in `confirm_read`.
    pub fn request_confirmation(&self) {
        if !self.has_read_lease() {
            self.confirmations.request_ticket(self.begin_read());
        }
    }

    /// Returns for how long no quorum of the log buckets has confirmed a read, or 0 without log buckets. An idle node
    /// tries once a second.
    pub fn get_unconfirmed_time(&self) -> Duration {
        let start_time = self.confirmations.state.lock().stall_start_time;
        let start_time = start_time.filter(|_| self.has_log_buckets());
        start_time.map_or(Duration::ZERO, |time| self.runtime.get_elapsed_time(time))
    }

    fn has_read_lease(&self) -> bool {
        let end_time = self.confirmations.lease_end_time.load(Ordering::SeqCst);
        end_time > 0 && self.runtime.get_monotonic_time() < Duration::from_nanos(end_time)
    }

    fn get_read_overdue_delay(&self) -> Duration {
        (self.buckets.select_quorum_value(Store::get_typical_read_latency) * 9 / 8)
            .max(MIN_REQUEST_INTERVAL)
    }

    /// Waits for proof that this incarnation was not sealed when `ticket` was taken.
    pub async fn confirm_read(&self, ticket: ConfirmationTicket) {
        loop {
            let (sender, receiver) = oneshot::channel();
            {
                let mut state = self.confirmations.state.lock();
                if ticket < state.first_unconfirmed
                    || self.has_read_lease()
                    || is_mutated(Mutation::SkipReadConfirmation)
                {
                    return;
                }
                add_waiter(&mut state.waiters, (ticket, sender), |(_, sender)| sender.is_closed());
            }
            self.confirmations.request_ticket(ticket);
            receiver.await.unwrap_or_default();
        }
    }

    pub(crate) async fn request_confirmations(self: Arc<Self>) {
        let idle_interval = match self.config.read_lease {
            Duration::ZERO => IDLE_REQUEST_INTERVAL,
            lease => (lease / 4).clamp(Duration::from_millis(2), IDLE_REQUEST_INTERVAL),
        };
        let mut oldest_waiting_time = None;
        loop {
            let ticket = self.confirmations.take_request_ticket();
            let send_time = self.runtime.get_monotonic_time();
            self.confirmations.state.lock().stall_start_time.get_or_insert(send_time);
            self.runtime.spawn(Pool::Log, self.clone().confirm_ticket(ticket, send_time));
            // While no request succeeds, new reads must not add requests without limit.
            let is_failing = oldest_waiting_time.is_some_and(|(waiting_ticket, time)| {
                self.confirmations.state.lock().first_unconfirmed <= waiting_ticket
                    && send_time > time + 8 * self.get_read_overdue_delay()
            });
            let interval = MIN_REQUEST_INTERVAL
                .max(self.get_read_overdue_delay() / MAX_REQUESTS_PER_ROUND_TRIP);
            let min_interval = if is_failing { MAX_RETRY_DELAY } else { interval };
            self.wait_for_spacing(send_time + idle_interval).await;
            self.wait_until_request_is_due(ticket, send_time, idle_interval).await;
            // It comes last, since most reads arrive after it, and then need no timer.
            let delay = min_interval.saturating_sub(self.runtime.get_elapsed_time(send_time));
            if !delay.is_zero() {
                self.runtime.sleep_precisely(delay).await;
            }
            let first_unconfirmed = self.confirmations.state.lock().first_unconfirmed;
            oldest_waiting_time = oldest_waiting_time
                .filter(|(waiting_ticket, _)| first_unconfirmed <= *waiting_ticket)
                .or(Some((ticket, send_time)));
        }
    }

    /// Uploads confirm reads too, so a throttling store gets no GET before `deadline` while the log is busy.
    async fn wait_for_spacing(&self, deadline: Duration) {
        while let Some(spacing) = self.buckets.get_request_spacing() {
            self.runtime.sleep(spacing.max(MIN_REQUEST_INTERVAL)).await;
            if self.get_last_lsn() == self.get_durable_lsn()
                || self.runtime.get_monotonic_time() >= deadline
            {
                return;
            }
        }
    }

    /// Waits until a read needs a newer request than `last_ticket`, or that request is overdue.
    async fn wait_until_request_is_due(
        &self,
        last_ticket: ConfirmationTicket,
        send_time: Duration,
        idle_interval: Duration,
    ) {
        loop {
            let requested_end = self.confirmations.requested_ticket_end.load(Ordering::SeqCst);
            if requested_end > last_ticket.0 + 1 {
                return;
            }
            let is_confirmed = requested_end <= self.confirmations.state.lock().first_unconfirmed.0;
            let delay = if is_confirmed { idle_interval } else { self.get_read_overdue_delay() };
            let remaining = delay.saturating_sub(self.runtime.get_elapsed_time(send_time));
            if remaining.is_zero() {
                return;
            }
            let signal = pin!(self.confirmations.request_signal.notified());
            select(signal, self.runtime.sleep(remaining)).await;
        }
    }

    async fn confirm_ticket(self: Arc<Self>, ticket: ConfirmationTicket, send_time: Duration) {
        let check_bucket = |member: &Member| self.clone().is_unfenced_in(member.store.clone());
        if self.buckets.request_quorum(Some(Mutation::ConfirmByOneGet), check_bucket).await {
            if !self.config.read_lease.is_zero() {
                let end_time = (send_time + self.config.read_lease).as_nanos() as u64;
                self.confirmations.lease_end_time.fetch_max(end_time, Ordering::SeqCst);
            }
            self.confirmations.record_success(ticket);
        }
    }

    /// Returns whether one GET shows that no sealer has fenced this log in the bucket of `store`.
    async fn is_unfenced_in(self: Arc<Self>, store: Store) -> bool {
        if !self.buckets.is_main_bucket() {
            let response = store.try_get(&format_fence_key(self.incarnation)).await;
            if response.is_ok() {
                self.stop_as_fenced("a log bucket has the fence");
            }
            return matches!(response, Err(StoreError::NotFound));
        }
        // In the main bucket, the frozen node record is the fence.
        self.is_record_live().await
    }

    /// A sealer may fail between its freeze and its fence. Peers then refuse this node's forwarded requests.
    pub(crate) async fn watch_own_record(self: Arc<Self>) {
        loop {
            self.runtime.sleep(IDLE_REQUEST_INTERVAL).await;
            self.runtime.run_with_timeout(2 * IDLE_REQUEST_INTERVAL, self.is_record_live()).await;
        }
    }

    async fn is_record_live(&self) -> bool {
        let key = format_node_key(self.incarnation);
        let Ok(object) = self.log_store.try_get(&key).await else { return false };
        match NodeRecord::decode(&object.bytes).map(|record| record.status) {
            Ok(NodeStatus::Live) => return true,
            Ok(_) => self.stop_as_fenced("the node record is frozen"),
            Err(error) => tracing::error!(key, %error, "the node record is unreadable"),
        }
        false
    }
}
