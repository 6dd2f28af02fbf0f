//! A machine's link to the store.

use std::time::Duration;

use flotilla_teststore::link::{Direction, HEADER_BYTES, LinkQueue, split_into_windows};
use parking_lot::Mutex;

use crate::executor::{get_time, sleep};

/// The default is a link that takes no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkProfile {
    /// The rate of each direction.
    pub bytes_per_second: Option<u64>,
    /// Added to each round trip.
    pub added_delay: Duration,
}

#[derive(Default)]
pub struct Link {
    /// A change also affects the transfers in progress.
    pub profile: Mutex<LinkProfile>,
    queues: Mutex<[LinkQueue; 2]>,
}

impl Link {
    /// Transfers one request or response. Its sender spreads the body over `pacing_duration`.
    pub(super) async fn transfer(
        &self,
        direction: Direction,
        body_bytes: usize,
        pacing_duration: Duration,
    ) {
        let (start_time, total_bytes) = (get_time(), HEADER_BYTES + body_bytes);
        let mut sent_bytes = 0;
        for byte_count in split_into_windows(total_bytes) {
            let Some(bytes_per_second) = self.profile.lock().bytes_per_second else { break };
            let send_time =
                start_time + pacing_duration.mul_f64(sent_bytes as f64 / total_bytes as f64);
            sleep(send_time.saturating_sub(get_time())).await;
            let delay = self.queues.lock()[direction as usize].enqueue(
                get_time(),
                byte_count,
                bytes_per_second,
            );
            sleep(delay).await;
            sent_bytes += byte_count;
        }
        let added_delay = self.profile.lock().added_delay;
        if !added_delay.is_zero() {
            sleep(added_delay / 2).await;
        }
    }
}
