//! A machine's link to the store.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_teststore::link::{Direction, HEADER_BYTES, LinkQueue, split_into_windows};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use crate::executor::{self, get_time, sleep};

/// The default maximum of `tcp_wmem` on Linux.
const SEND_BUFFER_BYTES: usize = 4 << 20;

/// The default is a link that takes no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkProfile {
    /// The rate of each direction.
    pub bytes_per_second: Option<u64>,
    /// Added to each round trip.
    pub added_delay: Duration,
    /// Whether a socket accepts `SEND_BUFFER_BYTES` of a request ahead of the link. The sender then
    /// does not see the upload's progress, and a cancellation does not stop those bytes.
    pub has_send_buffers: bool,
}

impl LinkProfile {
    /// Has the added delay of the standard conditions.
    pub fn new_limited(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: Some(bytes_per_second),
            added_delay: Duration::from_millis(3),
            has_send_buffers: true,
        }
    }
}

#[derive(Default)]
pub struct Link {
    /// A change also affects the transfers in progress.
    pub profile: Mutex<LinkProfile>,
    queues: Mutex<[LinkQueue; 2]>,
}

impl Link {
    /// Like `transfer`, and passes the request through a send buffer if the profile has them.
    pub(super) async fn upload_request(self: &Arc<Self>, chunk_sizes: impl Stream<Item = usize>) {
        if !self.profile.lock().has_send_buffers {
            return self.transfer(Direction::Upload, chunk_sizes).await;
        }
        let free_bytes = Arc::new(Semaphore::new(SEND_BUFFER_BYTES));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let link = self.clone();
        let transfer = executor::start_task(async move {
            let sizes = stream::poll_fn(|context| receiver.poll_recv(context));
            link.transfer(Direction::Upload, sizes.map(|(size, _permit)| size)).await;
        });
        // An empty body still has headers.
        let split_chunk = |size: usize| stream::iter(split_into_windows(size.max(1)));
        let mut sizes = pin!(chunk_sizes.flat_map(split_chunk));
        while let Some(size) = sizes.next().await {
            let permit = free_bytes.clone().acquire_many_owned(size as u32).await;
            sender
                .send((size, permit))
                .expect("the transfer ends only after the sender is dropped");
        }
        drop(sender);
        transfer.await;
    }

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
