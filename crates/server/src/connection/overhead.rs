//! Bounds the buffers of connections that no database's budget counts: those in a TLS handshake, in a request head or
//! before a WebSocket's `hello`, and those of a request without a valid token, with a large head, or after its refusal.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::{Poll, Waker};

use futures::FutureExt;
use parking_lot::Mutex;

use crate::limits::CHUNK_BYTES;

const MAX_TOTAL_BYTES: usize = 128 << 20;
/// The state of hyper, of a handshake or of a WebSocket before it has read anything.
const BASE_BYTES: usize = 40 << 10;
/// A head and the start of a refused body. Further input reuses their buffers.
const MAX_BUFFERED_INPUT_BYTES: usize = 2 * CHUNK_BYTES;

#[derive(Default)]
struct ConnectionUsage {
    input_bytes: Cell<usize>,
    is_authenticated: Cell<bool>,
}

tokio::task_local! {
    static USAGE: ConnectionUsage;
}

/// Records that the connection of the calling task has read `input`.
pub fn record_input(input: &[u8]) {
    add_input_bytes(input.len());
}

pub fn add_input_bytes(byte_count: usize) {
    let _ = USAGE.try_with(|usage| usage.input_bytes.update(|count| count + byte_count));
}

/// Records whether the current request of the calling task's connection has shown a valid token. Returns the previous value.
pub fn set_authenticated(is_authenticated: bool) -> bool {
    USAGE.try_with(|usage| usage.is_authenticated.replace(is_authenticated)).unwrap_or(false)
}

/// Call it, and `get_input_bytes`, only inside of `run_connection`.
pub fn is_authenticated() -> bool {
    USAGE.with(|usage| usage.is_authenticated.get())
}

pub fn get_input_bytes() -> usize {
    USAGE.with(|usage| usage.input_bytes.get())
}

#[derive(Default)]
pub struct OverheadPool(Mutex<PoolState>);

#[derive(Default)]
struct PoolState {
    next_id: u64,
    total_bytes: usize,
    /// The size of each counted connection and the waker of its task, oldest first.
    entries: BTreeMap<u64, (usize, Waker)>,
}

struct PoolEntry<'a> {
    pool: &'a OverheadPool,
    id: u64,
}

impl OverheadPool {
    /// Runs `future`, which serves one connection. While it waits, the pool counts it, unless it `is_exempt`.
    /// A full pool ends its oldest futures with an error, since a legitimate client is quick.
    pub async fn run_connection<T>(
        &self,
        mut future: impl Future<Output = T> + Unpin,
        is_exempt: impl Fn() -> bool,
    ) -> io::Result<T> {
        let mut entry = None::<PoolEntry>;
        let poll_connection = poll_fn(|context| {
            if entry.as_ref().is_some_and(PoolEntry::is_evicted) {
                metrics::counter!("flotilla_evicted_connections_total").increment(1);
                return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
            }
            if let Poll::Ready(output) = future.poll_unpin(context) {
                return Poll::Ready(Ok(output));
            }
            if is_exempt() {
                entry = None;
            } else {
                // A buffer that grows by doubling has up to twice the size of its content, beside its predecessors.
                let byte_count = BASE_BYTES + 3 * get_input_bytes().min(MAX_BUFFERED_INPUT_BYTES);
                entry.get_or_insert_with(|| self.add_entry(context.waker())).resize(byte_count);
            }
            Poll::Pending
        });
        USAGE.scope(ConnectionUsage::default(), poll_connection).await
    }

    fn add_entry(&self, waker: &Waker) -> PoolEntry<'_> {
        let mut state = self.0.lock();
        state.next_id += 1;
        let id = state.next_id;
        state.entries.insert(id, (0, waker.clone()));
        PoolEntry { pool: self, id }
    }
}

impl PoolEntry<'_> {
    fn is_evicted(&self) -> bool {
        !self.pool.0.lock().entries.contains_key(&self.id)
    }

    fn resize(&self, byte_count: usize) {
        let state = &mut *self.pool.0.lock();
        let Some((entry_bytes, _)) = state.entries.get_mut(&self.id) else { return };
        state.total_bytes += byte_count;
        state.total_bytes -= std::mem::replace(entry_bytes, byte_count);
        while state.total_bytes > MAX_TOTAL_BYTES
            && let Some((_, (evicted_bytes, waker))) = state.entries.pop_first()
        {
            state.total_bytes -= evicted_bytes;
            waker.wake();
        }
    }
}

impl Drop for PoolEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.total_bytes -= state.entries.remove(&self.id).map_or(0, |(byte_count, _)| byte_count);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn full_pool_ends_its_oldest_connections_and_spares_authenticated_ones() {
        let pool = OverheadPool::default();
        let start_connection = |is_authenticated, input_bytes| {
            let connection = async move {
                set_authenticated(is_authenticated);
                record_input(&vec![0; input_bytes]);
                pending::<()>().await;
            };
            Box::pin(pool.run_connection(Box::pin(connection), super::is_authenticated))
        };
        let mut connections = vec![start_connection(true, 0)];
        connections.extend((0..MAX_TOTAL_BYTES / BASE_BYTES).map(|_| start_connection(false, 0)));
        connections.push(start_connection(false, BASE_BYTES));
        for connection in &mut connections {
            assert!(poll!(connection).is_pending());
        }
        for (index, connection) in connections.iter_mut().enumerate() {
            assert_eq!(poll!(connection).is_ready(), (1..=4).contains(&index), "{index}");
        }
        drop(connections);
        assert_eq!(pool.0.lock().total_bytes, 0);
    }
}
