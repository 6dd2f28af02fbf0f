//! The frames that wait for one connection, and their writing.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncWrite, WriteHalf};
use tokio::sync::Semaphore;

use crate::connection::{ConnectionKind, Stream};
use crate::frame::Frame;

/// The caller writes a request itself if the connection has sent nothing for this long, which saves the wait for the
/// connection's task. Closer frames are left to that task, so that they share a system call (journal/request-path.md).
const MIN_DIRECT_WRITE_INTERVAL: Duration = Duration::from_micros(200);
/// One write takes no further frame beyond this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct SendQueue {
    free_slots: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    frames: VecDeque<Frame>,
    /// Whoever writes takes it. It is also absent before and after `run_writer`.
    output: Option<Output>,
    task: Option<Waker>,
    last_send_time: Option<Instant>,
}

struct Output {
    stream: WriteHalf<Stream>,
    /// What remains of the frames that have left the queue. None is empty.
    parts: VecDeque<Bytes>,
    needs_flush: bool,
    /// That of a direct write.
    error: Option<io::Error>,
}

impl SendQueue {
    pub fn new(kind: ConnectionKind) -> Self {
        let slot_count = if kind == ConnectionKind::Bulk { 2 } else { 512 };
        Self { free_slots: Semaphore::new(slot_count), state: Mutex::default() }
    }

    /// Waits for room. Returns false if the connection has ended.
    pub async fn send_frame(&self, frame: Frame, allows_direct_write: bool) -> bool {
        let Ok(slot) = self.free_slots.acquire().await else { return false };
        slot.forget();
        let (now, mut state) = (Instant::now(), self.state.lock());
        let last_send_time = state.last_send_time.replace(now);
        let is_direct = allows_direct_write
            && state.frames.is_empty()
            && last_send_time.is_some_and(|time| now >= time + MIN_DIRECT_WRITE_INTERVAL);
        state.frames.push_back(frame);
        if let Some(mut output) = state.output.take_if(|_| is_direct) {
            self.take_frames(&mut state, &mut output);
            let context = &mut Context::from_waker(Waker::noop());
            let result = MutexGuard::unlocked(&mut state, || output.poll_write(context));
            let is_written = matches!(result, Poll::Ready(Ok(())));
            if let Poll::Ready(Err(error)) = result {
                output.error = Some(error);
            }
            state.output = (!self.free_slots.is_closed()).then_some(output);
            if is_written && state.frames.is_empty() {
                return true;
            }
        }
        wake_task(state);
        true
    }

    /// Drops `frame` if the queue is full.
    pub fn try_send_frame(&self, frame: Frame) {
        let Ok(slot) = self.free_slots.try_acquire() else { return };
        slot.forget();
        let mut state = self.state.lock();
        state.frames.push_back(frame);
        wake_task(state);
    }

    /// Writes the queued frames to `stream` until that fails. Call `close` afterwards.
    pub async fn run_writer(&self, stream: WriteHalf<Stream>) -> io::Result<Infallible> {
        let output = Output { stream, parts: VecDeque::new(), needs_flush: false, error: None };
        self.state.lock().output = Some(output);
        std::future::poll_fn(|context| {
            let mut state = self.state.lock();
            state.task.get_or_insert_with(|| context.waker().clone());
            let Some(mut output) = state.output.take() else { return Poll::Pending };
            self.take_frames(&mut state, &mut output);
            while !output.parts.is_empty() || output.needs_flush || output.error.is_some() {
                if MutexGuard::unlocked(&mut state, || output.poll_write(context))?.is_pending() {
                    break;
                }
                self.take_frames(&mut state, &mut output);
            }
            state.output = Some(output);
            Poll::Pending
        })
        .await
    }

    /// Fails later calls of `send_frame`, and releases the socket.
    pub fn close(&self) {
        self.free_slots.close();
        let state = std::mem::take(&mut *self.state.lock());
        drop(state);
    }

    fn take_frames(&self, state: &mut State, output: &mut Output) {
        let (mut size_bytes, mut frame_count) =
            (output.parts.iter().map(Bytes::len).sum::<usize>(), 0);
        while size_bytes < WRITE_BYTES
            && let Some(frame) = state.frames.pop_front()
        {
            let head = [&frame.encode_prefix()[..], &frame.message.header].concat();
            size_bytes += head.len() + frame.message.body.len();
            let parts = [head.into(), frame.message.body];
            output.parts.extend(parts.into_iter().filter(|part| !part.is_empty()));
            frame_count += 1;
        }
        self.free_slots.add_permits(frame_count);
    }
}

fn wake_task(mut state: MutexGuard<State>) {
    let task = state.task.take();
    drop(state);
    task.into_iter().for_each(Waker::wake);
}

impl Output {
    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.error.take().map_or(Ok(()), Err)?;
        while !self.parts.is_empty() {
            self.needs_flush = true;
            let slices: Vec<_> = self.parts.iter().map(|part| IoSlice::new(part)).collect();
            let mut byte_count =
                ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &slices))?;
            while let Some(part) = self.parts.pop_front_if(|part| part.len() <= byte_count) {
                byte_count -= part.len();
            }
            self.parts.front_mut().into_iter().for_each(|part| part.advance(byte_count));
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }
}
