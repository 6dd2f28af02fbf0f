//! Performs the batcher's steps on the store.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_slot_key;
use flotilla_format::{BatchPart, Lsn, Slot};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{PutCondition, PutOutcome};
use futures::future::select;

use crate::batcher::{Batch, Step};
use crate::quorum::Member;
use crate::{ConfirmationTicket, Log};

const WINDOW_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A stalled upload is cancelled at the first check at which other uploads have made its entries durable, unless
/// the window is closed. On a slow link, every upload that could open it would be cancelled too.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A slot's bytes never change, so an upload can be repeated.
struct Upload {
    slot: Slot,
    key: String,
    lsns: Vec<Lsn>,
    bytes: Bytes,
    parts: Vec<(Lsn, BatchPart)>,
    /// Taken before the first attempt. Only reads that began earlier are confirmed by a success.
    ticket: ConfirmationTicket,
}

impl Log {
    pub(crate) async fn upload_batches(self: Arc<Self>) {
        let mut last_upload = None;
        let mut retry_time = Duration::ZERO;
        loop {
            let now = self.runtime.get_monotonic_time();
            let is_link_needed =
                self.log_store.is_backlog_awaited() || self.log_store.has_resumed_requests();
            let latencies = self.buckets.get_upload_latencies();
            let request_spacing = self.buckets.get_request_spacing();
            let has_spare_bucket = self.buckets.has_spare_bucket();
            let (step, overdue_delay) = {
                let batcher = &mut self.state.lock().batcher;
                batcher.set_latencies(latencies);
                batcher.set_request_spacing(request_spacing);
                batcher.is_link_needed = is_link_needed;
                batcher.has_spare_bucket = has_spare_bucket;
                (batcher.take_step(now), batcher.get_overdue_delay())
            };
            let wake_time = match step {
                Step::WaitForEntry => {
                    self.upload_signal.notified().await;
                    continue;
                }
                Step::WaitUntil(time) => time,
                Step::WaitForWindow if now < retry_time => retry_time,
                Step::WaitForWindow | Step::Send(_) => {
                    if let Step::Send(batch) = step {
                        last_upload = Some(Arc::new(self.prepare_upload(batch, now)));
                    }
                    let upload = last_upload.clone().expect("a closed window has a last slot");
                    self.runtime.spawn(Pool::Log, self.clone().upload_slot(upload));
                    retry_time = now + WINDOW_RETRY_DELAY.max(overdue_delay);
                    continue;
                }
            };
            let timer = self.runtime.sleep_precisely(wake_time - now);
            select(pin!(self.upload_signal.notified()), timer).await;
        }
    }

    fn prepare_upload(&self, Batch { slot, entries }: Batch, now: Duration) -> Upload {
        let lsns: Vec<_> = entries.iter().map(|(lsn, _)| *lsn).collect();
        let last_lsn = lsns.last().copied().unwrap_or_default();
        let mut state = self.state.lock();
        state.send_times.record_progress(last_lsn, now);
        let summary = state.locations.summarize_batch(last_lsn, self.get_durable_lsn());
        drop(state);
        let (bytes, parts) = summary.encode_batch(slot, entries);
        metrics::counter!("flotilla_log_batches_total").increment(1);
        metrics::counter!("flotilla_log_bytes_total").increment(bytes.len() as u64);
        Upload {
            slot,
            key: format_slot_key(self.incarnation, slot),
            lsns,
            bytes,
            parts,
            ticket: self.confirmations.take_request_ticket(),
        }
    }

    /// Makes one attempt. After a failure, the batcher repeats the entries in a later slot.
    async fn upload_slot(self: Arc<Self>, upload: Arc<Upload>) {
        let start_time = self.runtime.get_monotonic_time();
        let upload_copy =
            |member: &Member| self.clone().upload_copy(member.clone(), upload.clone());
        let mut copies =
            pin!(self.buckets.request_quorum(Some(Mutation::AcknowledgeOneCopy), upload_copy));
        self.uploading_bytes.fetch_add(upload.bytes.len() as u64, Ordering::Relaxed);
        let result = loop {
            match self.runtime.run_with_timeout(STALL_CHECK_INTERVAL, &mut copies).await {
                Some(is_stored) => break Some(is_stored),
                None if upload.lsns.last() <= Some(&self.get_durable_lsn())
                    && !self.state.lock().batcher.is_window_closed() =>
                {
                    break None;
                }
                None => {}
            }
        };
        self.uploading_bytes.fetch_sub(upload.bytes.len() as u64, Ordering::Relaxed);
        let Some(is_stored) = result else { return };
        if !is_stored {
            self.state.lock().batcher.record_failure(&upload.lsns);
            return self.upload_signal.notify_one();
        }
        let latency = self.runtime.get_elapsed_time(start_time);
        let overdue_delay = self.record_upload(&upload, latency);
        metrics::histogram!("flotilla_log_upload_seconds").record(latency);
        if latency > 4 * overdue_delay {
            metrics::counter!("flotilla_log_stalls_total").increment(1);
        }
    }

    /// Returns whether the bucket has stored the batch.
    async fn upload_copy(
        self: Arc<Self>,
        Member { store, bucket }: Member,
        upload: Arc<Upload>,
    ) -> bool {
        bucket.iter().for_each(|b| b.record_upload_start(self.runtime.get_monotonic_time()));
        match store.try_put_if(&upload.key, upload.bytes.clone(), PutCondition::Absent).await {
            Ok(PutOutcome::Stored(_)) => {}
            // One seal is enough, since a sealer freezes the node record first.
            Ok(PutOutcome::Superseded(_)) => {
                self.stop_as_fenced("a log slot is sealed");
                return false;
            }
            Err(error) => {
                tracing::debug!(upload.key, %error, "a log upload failed");
                return false;
            }
        }
        bucket.iter().for_each(|bucket| bucket.record_upload_success());
        if is_mutated(Mutation::AdvanceWindowOnOneCopy) {
            self.state.lock().batcher.record_upload(upload.slot, &[]);
        }
        if is_mutated(Mutation::ConfirmByOneUpload) {
            self.confirmations.record_success(upload.ticket);
        }
        true
    }

    /// Returns the overdue delay.
    fn record_upload(&self, upload: &Upload, latency: Duration) -> Duration {
        let mut state = self.state.lock();
        let was_waiting = state.batcher.is_waiting_for_link();
        state.batcher.last_latency = latency;
        state.locations.record_upload(&upload.parts);
        let durable_entries = state.batcher.record_upload(upload.slot, &upload.lsns);
        let durable_lsn = state.batcher.get_durable_lsn();
        if !durable_entries.is_empty() {
            let now = self.runtime.get_monotonic_time();
            state.progress_time = now;
            state.durable_times.record_progress(durable_lsn, now);
            state.unsegmented.extend(durable_entries);
        }
        self.durable_lsn.store(durable_lsn.0, Ordering::Release);
        let remaining_waiters = state.waiters.split_off(&(durable_lsn + 1));
        let ready_waiters = std::mem::replace(&mut state.waiters, remaining_waiters);
        let overdue_delay = state.batcher.get_overdue_delay();
        drop(state);
        for waiter in ready_waiters.into_values().flatten() {
            waiter.send(()).unwrap_or_default();
        }
        self.confirmations.record_success(upload.ticket);
        if was_waiting {
            self.upload_signal.notify_one();
        }
        overdue_delay
    }
}
