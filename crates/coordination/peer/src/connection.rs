//! What both ends of a connection do alike: read frames, write frames and detect silence.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use flotilla_runtime::Pool;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};
use tokio_rustls::TlsStream;

use crate::Message;
use crate::frame::{
    Frame, FrameKind, FramePrefix, MAX_MESSAGE_BYTES, MAX_SMALL_MESSAGE_BYTES, PREFIX_BYTES,
};

const KEEP_ALIVE_PERIOD: Duration = Duration::from_millis(250);
const BUFFER_BYTES: usize = 64 << 10;

pub type Stream = TlsStream<BufReader<TcpStream>>;

/// A node has at most one connection of each kind to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionKind {
    Control = 0,
    Data = 1,
    /// Large messages of either lane.
    Bulk = 2,
}

impl ConnectionKind {
    pub const ALL: [Self; 3] = [Self::Control, Self::Data, Self::Bulk];

    /// Returns the bytes that precede the TLS handshake: a magic number, and the kind, by which
    /// the server selects the pool.
    pub fn get_preamble(self) -> [u8; 6] {
        [b'F', b'L', b'P', b'R', 2, self as u8]
    }

    pub fn get_pool(self) -> Pool {
        match self {
            Self::Control => Pool::Log,
            Self::Data => Pool::Foreground,
            Self::Bulk => Pool::Background,
        }
    }

    pub fn get_max_message_bytes(self) -> usize {
        if self == Self::Bulk { MAX_MESSAGE_BYTES } else { MAX_SMALL_MESSAGE_BYTES }
    }

    pub fn create_send_queue(self) -> (mpsc::Sender<Frame>, mpsc::Receiver<Frame>) {
        mpsc::channel(if self == Self::Bulk { 2 } else { 512 })
    }

    /// Returns the silence after which the connection is closed, in `KEEP_ALIVE_PERIOD`s. Background
    /// tasks may wait longer for a core.
    fn get_max_silent_periods(self) -> u32 {
        if self == Self::Bulk { 16 } else { 8 }
    }
}

/// Buffers the socket's input, which rustls would read 4 KiB at a time.
pub fn prepare_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, socket))
}

/// Sends the frames of `send_queue` and runs `receive_frames`, until either fails.
pub async fn run_connection<F: Future<Output = io::Result<Infallible>>>(
    stream: Stream,
    kind: ConnectionKind,
    send_queue: &mut mpsc::Receiver<Frame>,
    receive_frames: impl FnOnce(FrameReader) -> F,
) -> io::Error {
    let (input, output) = tokio::io::split(stream);
    let reader = FrameReader { input, kind, timer: create_keep_alive_timer() };
    let Err(error) = tokio::select! {
        result = receive_frames(reader) => result,
        result = send_frames(output, send_queue) => result,
    };
    error
}

/// Missed ticks are not made up for, so a pause of this process counts as one period of silence.
fn create_keep_alive_timer() -> Interval {
    let mut timer = interval_at(Instant::now() + KEEP_ALIVE_PERIOD, KEEP_ALIVE_PERIOD);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

async fn send_frames(
    output: WriteHalf<Stream>,
    send_queue: &mut mpsc::Receiver<Frame>,
) -> io::Result<Infallible> {
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    let mut timer = create_keep_alive_timer();
    loop {
        let frame = tokio::select! {
            biased;
            frame = send_queue.recv() => frame.ok_or(io::ErrorKind::ConnectionAborted)?,
            _ = timer.tick() => Frame::with_body(FrameKind::KeepAlive, 0, ""),
        };
        output.write_all(&frame.encode_prefix()).await?;
        output.write_all(&frame.message.header).await?;
        output.write_all(&frame.message.body).await?;
        // Frames that are already queued share one system call.
        if send_queue.is_empty() {
            output.flush().await?;
        }
    }
}

pub struct FrameReader {
    input: ReadHalf<Stream>,
    kind: ConnectionKind,
    timer: Interval,
}

impl FrameReader {
    /// Returns the next frame other than `KeepAlive`. Silence counts only during this call, so
    /// backpressure by the caller does not close the connection.
    pub async fn read_frame(&mut self) -> io::Result<Frame> {
        loop {
            let mut prefix = [0; PREFIX_BYTES];
            self.fill_buffer(&mut &mut prefix[..]).await?;
            let FramePrefix { kind, call_id, header_length, body_length } =
                FramePrefix::decode(&prefix, self.kind.get_max_message_bytes())?;
            let length = header_length + body_length;
            let mut buffer = BytesMut::with_capacity(length).limit(length);
            self.fill_buffer(&mut buffer).await?;
            if kind != FrameKind::KeepAlive {
                let mut body = buffer.into_inner().freeze();
                // A copy, since a handler keeps the header for longer than the body, which can be large.
                let header = Bytes::copy_from_slice(&body[..header_length]);
                body.advance(header_length);
                return Ok(Frame { kind, call_id, message: Message { header, body } });
            }
        }
    }

    async fn fill_buffer(&mut self, buffer: &mut impl BufMut) -> io::Result<()> {
        let mut silent_periods = 0;
        while buffer.has_remaining_mut() {
            tokio::select! {
                biased;
                result = self.input.read_buf(buffer) => {
                    if result? == 0 {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                    silent_periods = 0;
                }
                _ = self.timer.tick() => silent_periods += 1,
            }
            if silent_periods > self.kind.get_max_silent_periods() {
                let silence = KEEP_ALIVE_PERIOD * self.kind.get_max_silent_periods();
                let message = format!("the peer sent nothing for {silence:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
        }
        Ok(())
    }
}
