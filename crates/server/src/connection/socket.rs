//! A socket that times out slow clients and splits large writes.

use std::future::pending;
use std::io::{self, IoSlice};
use std::mem::take;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_node::MAX_CURSOR_PAUSE;
use flotilla_runtime::is_memory_exhausted;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::cursor::CursorExpiry;
use crate::limits::{
    CHUNK_BYTES, IDLE_TIMEOUT, LINGER_TIMEOUT, SOCKET_TIMEOUT, STREAMING_TIMEOUT,
    get_transfer_timeout,
};

/// At the speed of the link, a few oversized requests would take the cores from other databases.
const MAX_DISCARDED_BYTES_PER_SECOND: f64 = 32e6;

/// Where the connection is in its current request.
#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub enum Phase {
    #[default]
    Idle,
    /// Is `Idle` after a response has been created whose body is a stream: an export or a large cursor.
    Streaming,
    /// The last response has been created, and its request's body is unread.
    Refused,
    ReadingHeaders(Instant),
    /// A handler or a WebSocket session reads, with its own timeouts.
    Serving,
    /// The rest of that body is discarded.
    Lingering {
        start_time: Instant,
        byte_count: usize,
    },
}

/// The HTTP service and the socket both update it.
#[derive(Default)]
pub struct SocketStatus {
    phase: Mutex<Phase>,
    pub has_unread_body: AtomicBool,
    /// The plaintext that reads have returned since hyper took the socket.
    pub read_bytes: AtomicUsize,
    has_unflushed_output: AtomicBool,
    /// That of the response in `Phase::Streaming`.
    pub cursor_expiry: Mutex<Option<CursorExpiry>>,
}

impl SocketStatus {
    pub fn set_phase(&self, phase: Phase) {
        *self.phase.lock() = phase;
    }

    /// Returns whether the connection reads the body of an accepted request, runs it, or writes its response.
    pub fn is_serving(&self) -> bool {
        matches!(*self.phase.lock(), Phase::Serving | Phase::Idle | Phase::Streaming)
    }

    /// Returns whether the last request has a response, and all writes so far are complete.
    pub fn is_idle(&self) -> bool {
        matches!(*self.phase.lock(), Phase::Idle | Phase::Streaming)
            && !self.has_unflushed_output.load(Relaxed)
    }
}

pub struct ClientSocket<S> {
    stream: S,
    /// Reads return it before any more of `stream`.
    unread_input: Bytes,
    status: Arc<SocketStatus>,
    read_timer: Timer,
    write_timer: Timer,
    /// When a write first had to wait since the last completed flush.
    blocked_time: Option<Instant>,
    unflushed_bytes: usize,
    last_transfer_time: Instant,
    must_yield: bool,
}

/// Moving its deadline to a later time takes no lock, unlike starting a timer for each request.
#[derive(Default)]
struct Timer(Option<Pin<Box<Sleep>>>);

impl Timer {
    fn poll_timeout<T>(&mut self, context: &mut Context, deadline: Instant) -> Poll<io::Result<T>> {
        let sleep = self.0.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if sleep.deadline() != deadline {
            sleep.as_mut().reset(deadline);
        }
        sleep.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl<S> ClientSocket<S> {
    pub fn new(stream: S, status: Arc<SocketStatus>) -> Self {
        Self {
            stream,
            status,
            unread_input: Bytes::new(),
            read_timer: Timer::default(),
            write_timer: Timer::default(),
            blocked_time: None,
            unflushed_bytes: 0,
            last_transfer_time: Instant::now(),
            must_yield: false,
        }
    }

    /// Lets the next reads return `input` again.
    pub fn unread_input(&mut self, input: Bytes) {
        if !self.unread_input.is_empty() {
            self.unread_input = [input, take(&mut self.unread_input)].concat().into();
        } else if !input.is_empty() {
            self.unread_input = input;
        }
    }

    fn poll_write_timeout<T>(&mut self, context: &mut Context) -> Poll<io::Result<T>> {
        let blocked_time = *self.blocked_time.get_or_insert_with(|| {
            self.unflushed_bytes = 0;
            Instant::now()
        });
        let mut deadline = blocked_time + get_transfer_timeout(self.unflushed_bytes);
        if *self.status.phase.lock() == Phase::Streaming {
            deadline += STREAMING_TIMEOUT - SOCKET_TIMEOUT;
            let expiry = self.status.cursor_expiry.lock();
            if expiry.as_ref().is_some_and(|expiry| !expiry.0.is_cancelled()) {
                // The timer wakes the writer, which checks the token again.
                deadline =
                    (Instant::now() + STREAMING_TIMEOUT).min(blocked_time + MAX_CURSOR_PAUSE);
            }
        }
        self.write_timer.poll_timeout(context, deadline)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ClientSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        let mut input = take(&mut this.unread_input);
        let (is_new_input, free_bytes) = (input.is_empty(), buffer.remaining());
        let result = if is_new_input {
            Pin::new(&mut this.stream).poll_read(context, buffer)
        } else {
            buffer.put_slice(&input.split_to(input.len().min(buffer.remaining())));
            this.unread_input(input);
            Poll::Ready(Ok(()))
        };
        let mut phase = this.status.phase.lock();
        if result.is_ready() {
            this.status.read_bytes.fetch_add(free_bytes - buffer.remaining(), Relaxed);
            // The buffer of incomplete headers grows with each further read.
            if is_new_input && matches!(*phase, Phase::ReadingHeaders(_)) && is_memory_exhausted() {
                return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
            }
            this.last_transfer_time = Instant::now();
            if matches!(*phase, Phase::Idle | Phase::Streaming) {
                *phase = Phase::ReadingHeaders(this.last_transfer_time);
            }
            return result;
        }
        let deadline = match *phase {
            Phase::Idle | Phase::Streaming => this.last_transfer_time + IDLE_TIMEOUT,
            Phase::ReadingHeaders(start_time) => start_time + SOCKET_TIMEOUT,
            _ => return Poll::Pending,
        };
        this.read_timer.poll_timeout(context, deadline)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for ClientSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// Writes at most `CHUNK_BYTES` between two yields, although the kernel would take megabytes.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.status.has_unflushed_output.store(true, Relaxed);
        if take(&mut self.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut bounded_slices = [IoSlice::new(&[]); 8];
        let mut free_bytes = CHUNK_BYTES;
        for (bounded_slice, slice) in bounded_slices.iter_mut().zip(slices) {
            *bounded_slice = IoSlice::new(&slice[..slice.len().min(free_bytes)]);
            free_bytes -= bounded_slice.len();
        }
        let bounded_slices = &bounded_slices[..slices.len().min(8)];
        match Pin::new(&mut self.stream).poll_write_vectored(context, bounded_slices)? {
            Poll::Ready(byte_count) => {
                self.unflushed_bytes += byte_count;
                self.last_transfer_time = Instant::now();
                self.must_yield = byte_count == CHUNK_BYTES;
                Poll::Ready(Ok(byte_count))
            }
            Poll::Pending => self.poll_write_timeout(context),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if Pin::new(&mut self.stream).poll_flush(context)?.is_pending() {
            return self.poll_write_timeout(context);
        }
        self.status.has_unflushed_output.store(false, Relaxed);
        self.blocked_time = None;
        self.unflushed_bytes = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let phase = *self.status.phase.lock();
        if !matches!(phase, Phase::Lingering { .. }) {
            if Pin::new(&mut self.stream).poll_shutdown(context)?.is_pending() {
                return self.poll_write_timeout(context);
            }
            if phase == Phase::Refused {
                self.last_transfer_time = Instant::now();
                *self.status.phase.lock() =
                    Phase::Lingering { start_time: self.last_transfer_time, byte_count: 0 };
            }
        }
        self.poll_discard_input(context)
    }
}

impl<S: AsyncRead + Unpin> ClientSocket<S> {
    /// Never completes once the client has sent a further request, which stays unread.
    pub async fn wait_for_disconnection(&mut self) {
        if self.unread_input.is_empty() {
            let Ok(byte) = self.stream.read_u8().await else { return };
            self.unread_input = vec![byte].into();
        }
        pending().await
    }

    /// In `Phase::Lingering`, reads until the client closes the connection, pauses or is too slow.
    fn poll_discard_input(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Phase::Lingering { start_time, byte_count } = *self.status.phase.lock() else {
            return Poll::Ready(Ok(()));
        };
        let min_time = Duration::from_secs_f64(byte_count as f64 / MAX_DISCARDED_BYTES_PER_SECOND);
        if Instant::now() < start_time + min_time {
            drop(ready!(self.read_timer.poll_timeout::<()>(context, start_time + min_time)));
        }
        let mut bytes = [0; CHUNK_BYTES];
        let mut buffer = ReadBuf::new(&mut bytes);
        if Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending() {
            let deadline = (self.last_transfer_time + LINGER_TIMEOUT)
                .min(start_time + get_transfer_timeout(byte_count));
            drop(ready!(self.read_timer.poll_timeout::<()>(context, deadline)));
        }
        if buffer.filled().is_empty() {
            return Poll::Ready(Ok(()));
        }
        self.last_transfer_time = Instant::now();
        *self.status.phase.lock() =
            Phase::Lingering { start_time, byte_count: byte_count + buffer.filled().len() };
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::{sleep, timeout};

    use super::*;

    fn connect_socket(
        phase: Phase,
        buffer_bytes: usize,
    ) -> (ClientSocket<DuplexStream>, DuplexStream) {
        let (server, client) = duplex(buffer_bytes);
        (
            ClientSocket::new(
                server,
                Arc::new(SocketStatus { phase: phase.into(), ..Default::default() }),
            ),
            client,
        )
    }

    #[tokio::test(start_paused = true)]
    async fn reader_of_a_streamed_body_may_pause_for_longer() {
        for (phase, expected) in
            [(Phase::Idle, SOCKET_TIMEOUT), (Phase::Streaming, STREAMING_TIMEOUT)]
        {
            let ((mut socket, _client), start_time) = (connect_socket(phase, 4096), Instant::now());
            socket.write_all(&[0; 8192]).await.unwrap_err();
            assert_eq!(start_time.elapsed().as_secs(), expected.as_secs());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reader_of_a_cursor_may_pause_until_the_cursor_expires() {
        for (expiry_time, expected) in [
            (2 * MAX_CURSOR_PAUSE, MAX_CURSOR_PAUSE),
            (STREAMING_TIMEOUT * 5 / 2, STREAMING_TIMEOUT * 3),
        ] {
            let (mut socket, _client) = connect_socket(Phase::Streaming, 4096);
            let (expiry, start_time) = (CursorExpiry(Default::default()), Instant::now());
            *socket.status.cursor_expiry.lock() = Some(expiry.clone());
            tokio::spawn(async move {
                sleep(expiry_time).await;
                expiry.0.cancel();
            });
            socket.write_all(&[0; 8192]).await.unwrap_err();
            assert_eq!(start_time.elapsed().as_secs(), expected.as_secs());
        }
    }

    /// Writes 8 MiB to a client that reads `bytes_per_second`.
    async fn write_to_client(bytes_per_second: usize) -> io::Result<()> {
        let (mut socket, mut client) = connect_socket(Phase::Idle, 4096);
        tokio::spawn(async move {
            while client.read_exact(&mut vec![0; bytes_per_second]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        socket.write_all(&vec![0; 8 << 20]).await
    }

    #[tokio::test(start_paused = true)]
    async fn write_times_out_only_below_the_minimum_rate() {
        write_to_client(150 << 10).await.unwrap();
        assert_eq!(write_to_client(20 << 10).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test(start_paused = true)]
    async fn read_times_out_early_only_inside_headers() {
        let (mut socket, mut client) = connect_socket(Phase::Idle, 4096);
        assert!(timeout(10 * SOCKET_TIMEOUT, socket.read_u8()).await.is_err());
        client.write_all(b"G").await.unwrap();
        assert_eq!(socket.read_u16().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn headers_do_not_grow_while_memory_is_exhausted() {
        /// Does not affect the threads of other tests.
        struct ExhaustedThread(std::thread::ThreadId);
        impl flotilla_runtime::ProcessMemory for ExhaustedThread {
            fn is_exhausted(&self) -> bool {
                self.0 == std::thread::current().id()
            }
        }
        flotilla_runtime::set_process_memory(ExhaustedThread(std::thread::current().id()));
        let (mut socket, mut client) = connect_socket(Phase::Idle, 4096);
        client.write_all(b"GE").await.unwrap();
        socket.read_u8().await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::OutOfMemory);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_timeout_counts_from_the_last_transfer() {
        let (mut socket, _client) = connect_socket(Phase::Idle, 4096);
        assert!(timeout(IDLE_TIMEOUT / 2, socket.read_u8()).await.is_err());
        socket.write_all(b"x").await.unwrap();
        let start_time = Instant::now();
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(start_time.elapsed().as_secs(), IDLE_TIMEOUT.as_secs());
    }

    #[tokio::test]
    async fn large_write_is_split() {
        let (mut socket, _client) = connect_socket(Phase::Idle, 1 << 20);
        assert_eq!(socket.write(&vec![0; 1 << 20]).await.unwrap(), CHUNK_BYTES);
        assert!(futures::poll!(Box::pin(socket.write(b"x"))).is_pending());
    }

    #[tokio::test(start_paused = true)]
    async fn shutdown_after_a_refusal_discards_the_rest_of_the_body() {
        let (mut socket, mut client) = connect_socket(Phase::Refused, 4096);
        tokio::spawn(async move { socket.shutdown().await });
        for _ in 0..80 {
            client.write_all(&vec![0; 1 << 20]).await.unwrap();
            sleep(LINGER_TIMEOUT / 2).await;
        }
        sleep(LINGER_TIMEOUT).await;
        assert!(client.write_all(b"x").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn body_is_discarded_at_a_limited_rate() {
        let (mut socket, mut client) = connect_socket(Phase::Refused, CHUNK_BYTES);
        tokio::spawn(async move { socket.shutdown().await });
        let start_time = Instant::now();
        client.write_all(&vec![0; 80_000_000]).await.unwrap();
        assert!((2400..2600).contains(&start_time.elapsed().as_millis()));
    }

    #[tokio::test(start_paused = true)]
    async fn discarded_body_times_out_below_the_minimum_rate() {
        let (mut socket, mut client) = connect_socket(Phase::Refused, 4096);
        tokio::spawn(async move { socket.shutdown().await });
        let start_time = Instant::now();
        while client.write_all(b"x").await.is_ok() {
            assert!(start_time.elapsed() <= SOCKET_TIMEOUT + LINGER_TIMEOUT);
            sleep(LINGER_TIMEOUT / 2).await;
        }
        assert!(start_time.elapsed() >= SOCKET_TIMEOUT);
    }
}
