//! A machine's link to the store.

use std::pin::pin;
use std::time::Duration;

use flotilla_teststore::link::{Direction, HEADER_BYTES, LinkQueue, split_into_windows};
use futures::{Stream, StreamExt};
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
    /// Transfers one request or response, whose body becomes available as `chunk_sizes` yields.
    pub(super) async fn transfer(
        &self,
        direction: Direction,
        chunk_sizes: impl Stream<Item = usize>,
    ) {
        let (mut chunk_sizes, mut header_bytes) = (pin!(chunk_sizes), HEADER_BYTES);
        while let Some(size) = chunk_sizes.next().await {
            self.transfer_bytes(direction, size + std::mem::take(&mut header_bytes)).await;
        }
        let added_delay = self.profile.lock().added_delay;
        if !added_delay.is_zero() {
            sleep(added_delay / 2).await;
        }
    }

    async fn transfer_bytes(&self, direction: Direction, total_bytes: usize) {
        for byte_count in split_into_windows(total_bytes) {
            let Some(bytes_per_second) = self.profile.lock().bytes_per_second else { break };
            let delay = self.queues.lock()[direction as usize].enqueue(
                get_time(),
                byte_count,
                bytes_per_second,
            );
            sleep(delay).await;
        }
    }
}
