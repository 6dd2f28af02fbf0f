//! What an owner remembers of the attempts at each request, besides the receipts in its log.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use flotilla_engine::{SqlOutcome, VolumeId};
use flotilla_format::{IncarnationId, ReceiptKey};
use flotilla_runtime::CancellationToken;
use flotilla_shard::MAX_KEPT_RESPONSE_BYTES;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// It has an entry for each running request, and for each forwarded one whose next attempt would need
/// it, until the sender has finished that request.
#[derive(Default)]
pub(super) struct Attempts(Mutex<BTreeMap<ReceiptKey, RequestState>>);

#[derive(Default)]
struct RequestState {
    /// The `abandonment` of the attempt that holds the key.
    running: Option<CancellationToken>,
    /// Dropped when that attempt ends.
    waiters: Vec<oneshot::Sender<()>>,
    /// The `unknown_count` of the latest attempt.
    latest_attempt: u32,
    /// The outcome of an attempt that changed a stream and committed nothing. A stream does not outlive
    /// its volume, so it needs no log record.
    stream_outcome: Option<Box<(VolumeId, SqlOutcome)>>,
}

/// Attempts with the same key run one at a time.
pub(super) struct KeyLock<'a> {
    attempts: &'a Attempts,
    key: ReceiptKey,
}

impl KeyLock<'_> {
    /// Returns false if a later attempt has run. The sender may have reported that attempt's result,
    /// so this one must not change anything.
    pub fn record_attempt(&self, unknown_count: u32) -> bool {
        let mut requests = self.attempts.0.lock();
        let state = requests.get_mut(&self.key).expect("a locked key has an entry");
        state.latest_attempt = state.latest_attempt.max(unknown_count);
        state.latest_attempt == unknown_count
    }
}

impl Drop for KeyLock<'_> {
    fn drop(&mut self) {
        let mut requests = self.attempts.0.lock();
        let Some(state) = requests.remove(&self.key) else { return };
        if state.latest_attempt > 0 || state.stream_outcome.is_some() {
            let state = RequestState { running: None, waiters: Vec::new(), ..state };
            requests.insert(self.key.clone(), state);
        }
    }
}

impl Attempts {
    /// If another attempt holds `key`, returns a receiver that completes when that attempt ends.
    pub fn try_lock_key(
        &self,
        key: &ReceiptKey,
        abandonment: &CancellationToken,
    ) -> Result<KeyLock<'_>, oneshot::Receiver<()>> {
        let mut requests = self.0.lock();
        let state = match requests.entry(key.clone()) {
            Entry::Occupied(entry) if entry.get().running.is_some() => {
                let (sender, receiver) = oneshot::channel();
                let waiters = &mut entry.into_mut().waiters;
                waiters.retain(|waiter| !waiter.is_closed());
                waiters.push(sender);
                return Err(receiver);
            }
            entry => entry.or_default(),
        };
        state.running = Some(abandonment.clone());
        Ok(KeyLock { attempts: self, key: key.clone() })
    }

    /// Returns whether another attempt has waited for `key` since the previous call.
    pub fn check_for_waiters(&self, key: &ReceiptKey) -> bool {
        self.0.lock().get_mut(key).is_some_and(|state| {
            let had_waiters = !state.waiters.is_empty();
            state.waiters.retain(|waiter| !waiter.is_closed());
            had_waiters
        })
    }

    /// Keeps `outcome` for a repetition, which would find its baton consumed, or would wait for the
    /// write lock of the transaction that this attempt has begun. The caller holds `key`.
    pub fn keep_stream_outcome(&self, key: &ReceiptKey, id: VolumeId, outcome: &SqlOutcome) {
        let mut outcome = outcome.clone();
        if let Ok(body) = &mut outcome.response
            && body.len() <= MAX_KEPT_RESPONSE_BYTES
        {
            // The copy has no spare capacity, and holds no SQL memory.
            *body = Bytes::copy_from_slice(body);
        }
        if let Some(state) = self.0.lock().get_mut(key)
            && state.running.as_ref().is_some_and(|abandonment| !abandonment.is_cancelled())
        {
            state.stream_outcome = Some(Box::new((id, outcome)));
        }
    }

    pub fn find_stream_outcome(&self, key: &ReceiptKey, id: VolumeId) -> Option<SqlOutcome> {
        let requests = self.0.lock();
        let (volume_id, outcome) = requests.get(key)?.stream_outcome.as_deref()?;
        (*volume_id == id).then(|| outcome.clone())
    }

    pub fn abandon_request(&self, key: &ReceiptKey) {
        let mut requests = self.0.lock();
        let Some(state) = requests.get_mut(key) else { return };
        state.stream_outcome = None;
        if let Some(abandonment) = &state.running {
            abandonment.cancel();
        } else if state.latest_attempt == 0 {
            requests.remove(key);
        }
    }

    /// Abandons and forgets the forwarded requests for which `is_finished(sender, request_id)`.
    pub fn remove_finished(&self, is_finished: impl Fn(IncarnationId, u64) -> bool) {
        self.0.lock().retain(|key, state| match *key {
            ReceiptKey::Forwarded { sender, request_id } if is_finished(sender, request_id) => {
                state.running.as_ref().inspect(|abandonment| abandonment.cancel()).is_some()
            }
            _ => true,
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const KEY: ReceiptKey = ReceiptKey::Forwarded { sender: IncarnationId(1), request_id: 7 };

    fn lock_key(attempts: &Attempts) -> KeyLock<'_> {
        attempts.try_lock_key(&KEY, &CancellationToken::new()).unwrap()
    }

    #[test]
    fn second_attempt_waits_for_the_first() {
        let attempts = Attempts::default();
        let lock = lock_key(&attempts);
        let mut release = attempts.try_lock_key(&KEY, &CancellationToken::new()).err().unwrap();
        assert_eq!(release.try_recv(), Err(TryRecvError::Empty));
        drop(lock);
        assert_eq!(release.try_recv(), Err(TryRecvError::Closed));
        assert!(attempts.0.lock().is_empty());
    }

    #[test]
    fn waiter_is_reported_until_one_check_after_it_has_left() {
        let attempts = Attempts::default();
        let _lock = lock_key(&attempts);
        assert!(!attempts.check_for_waiters(&KEY));
        let release = attempts.try_lock_key(&KEY, &CancellationToken::new()).err().unwrap();
        assert!(attempts.check_for_waiters(&KEY));
        drop(release);
        assert!(attempts.check_for_waiters(&KEY));
        assert!(!attempts.check_for_waiters(&KEY));
    }

    #[test]
    fn attempt_is_refused_after_a_later_one_until_its_sender_has_finished() {
        let attempts = Attempts::default();
        assert!(lock_key(&attempts).record_attempt(1));
        attempts.abandon_request(&KEY);
        attempts.remove_finished(|_, request_id| request_id < 7);
        assert!(!lock_key(&attempts).record_attempt(0));
        attempts.remove_finished(|_, request_id| request_id < 8);
        assert!(attempts.0.lock().is_empty());
    }

    #[test]
    fn running_attempt_of_a_finished_sender_is_abandoned_and_keeps_its_key() {
        let (attempts, abandonment) = (Attempts::default(), CancellationToken::new());
        let _lock = attempts.try_lock_key(&KEY, &abandonment).unwrap();
        attempts.remove_finished(|_, _| true);
        assert!(abandonment.is_cancelled());
        assert!(attempts.try_lock_key(&KEY, &abandonment).is_err());
    }
}
