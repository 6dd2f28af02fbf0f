//! The clock by which receipts for `Idempotency-Key` age.
//!
//! It stands still while the store is unreachable, because a client cannot get its response then. It
//! advances only as far as both the wall clock and the monotonic clock do, so that one wrong clock
//! cannot make a request run twice.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_log::Log;
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Store;

const TICK: Duration = Duration::from_secs(5);
/// The documented 5 minutes, a tick that may have begun before the receipt, and the default request
/// timeout, for which a repetition that is sent in time may wait before it reaches the owner.
pub(super) const MAX_RECEIPT_AGE: Duration = Duration::from_secs(300 + TICK.as_secs() + 60);

#[derive(Default)]
pub(crate) struct RetentionClock {
    time_ms: AtomicU64,
}

impl RetentionClock {
    pub fn start(store: &Store, log: Arc<Log>) -> Arc<Self> {
        let clock = Arc::new(Self::default());
        store.get_runtime().spawn(Pool::Background, clock.clone().run_ticks(store.clone(), log));
        clock
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_millis(self.time_ms.load(Relaxed))
    }

    async fn run_ticks(self: Arc<Self>, store: Store, log: Arc<Log>) {
        let (runtime, node_key) = (store.get_runtime(), format_node_key(log.get_incarnation()));
        loop {
            let start_time = runtime.get_unix_time();
            runtime.sleep(TICK).await;
            let elapsed_time = TICK.min(runtime.get_unix_time().saturating_sub(start_time));
            if !is_mutated(Mutation::AgeReceiptsInOutage) {
                log.wait_until_durable(log.get_last_lsn()).await;
                log.confirm_read(log.begin_read()).await;
                // The log may have other buckets than the receipt files.
                store.get(&node_key, None).await;
            }
            self.time_ms.fetch_add(elapsed_time.as_millis() as u64, Relaxed);
        }
    }
}
