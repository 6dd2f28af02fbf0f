//! Reads and writes WebSocket messages (RFC 6455).
//!
//! Tungstenite encodes the frame headers. Its message layer is not used, because it allocates before
//! the budget can be asked, keeps its largest buffers, and processes a 32 MiB message in one poll.

use std::io::{self, Cursor};

use flotilla_node::ErrorCode;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use crate::body::RequestBuffer;
use crate::budget::OVERHEAD_BYTES;
use crate::error::ApiError;
use crate::limits::{CHUNK_BYTES, IDLE_TIMEOUT, SOCKET_TIMEOUT, get_transfer_timeout};

const MAX_CONTROL_PAYLOAD_BYTES: usize = 125;

/// Why a socket is closed.
#[derive(Debug)]
pub struct CloseReason {
    pub code: CloseCode,
    pub reason: String,
}

impl CloseReason {
    pub fn new(code: CloseCode, reason: impl Into<String>) -> Self {
        Self { code, reason: reason.into() }
    }

    pub fn from_violation(reason: impl Into<String>) -> Self {
        Self::new(CloseCode::Protocol, reason)
    }

    pub fn encode_payload(&self) -> Vec<u8> {
        let length = self.reason.floor_char_boundary(MAX_CONTROL_PAYLOAD_BYTES - 2);
        [&u16::from(self.code).to_be_bytes(), &self.reason.as_bytes()[..length]].concat()
    }
}

impl From<io::Error> for CloseReason {
    fn from(error: io::Error) -> Self {
        Self::new(CloseCode::Policy, format!("cannot read a frame: {error}"))
    }
}

impl From<ApiError> for CloseReason {
    fn from(ApiError(error): ApiError) -> Self {
        let code = if error.code == ErrorCode::RequestTooLarge {
            CloseCode::Size
        } else {
            CloseCode::Again
        };
        Self::new(code, error.message)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Received {
    /// The buffer holds a complete message.
    Message,
    Ping(Vec<u8>),
    Pong,
}

pub struct FrameReader<R> {
    pub input: R,
    /// When the first frame arrived of a message whose last frame has not.
    message_start_time: Option<Instant>,
}

impl<R: AsyncBufRead + Unpin> FrameReader<R> {
    pub fn new(input: R) -> Self {
        Self { input, message_start_time: None }
    }

    pub fn is_in_message(&self) -> bool {
        self.message_start_time.is_some()
    }

    pub async fn wait_for_input(&mut self) -> io::Result<()> {
        run_before(Instant::now() + IDLE_TIMEOUT, self.input.fill_buf()).await.map(drop)
    }

    /// Appends to `buffer` until the message ends or a ping interrupts it. Not cancellation-safe.
    /// A short message is read even if no reservation is available, since it may free a cursor.
    pub async fn receive_message(
        &mut self,
        buffer: &mut RequestBuffer<'_>,
    ) -> Result<Received, CloseReason> {
        loop {
            // Empty frames add no bytes, so nothing else would make a flood of them yield.
            tokio::task::coop::consume_budget().await;
            let deadline = match self.message_start_time {
                Some(start_time) => start_time + get_transfer_timeout(buffer.get_length()),
                None => Instant::now() + IDLE_TIMEOUT,
            };
            run_before(deadline, self.input.fill_buf()).await?;
            let deadline = deadline.min(Instant::now() + SOCKET_TIMEOUT);
            let (header, length) = run_before(deadline, self.read_header()).await?;
            let is_extended = header.rsv1 || header.rsv2 || header.rsv3;
            let mask = header.mask.filter(|_| !is_extended).ok_or_else(|| {
                CloseReason::from_violation("a frame must have a mask and no reserved bit")
            })?;
            match (header.opcode, self.message_start_time) {
                (OpCode::Data(Data::Text), None) | (OpCode::Data(Data::Continue), Some(_)) => {
                    if let Err(error) = buffer.reserve_bytes(length).await {
                        let is_unfragmented = header.is_final && !self.is_in_message();
                        if !is_unfragmented || length > OVERHEAD_BYTES as u64 {
                            return Err(error.into());
                        }
                        *buffer = RequestBuffer::new_control();
                    }
                    let start_time = *self.message_start_time.get_or_insert_with(Instant::now);
                    self.read_payload(buffer, length as usize, mask, start_time).await?;
                    if header.is_final {
                        self.message_start_time = None;
                        return Ok(Received::Message);
                    }
                }
                (OpCode::Data(Data::Binary), _) => {
                    return Err(CloseReason::new(
                        CloseCode::Unsupported,
                        "expected a text message",
                    ));
                }
                (OpCode::Control(kind), _)
                    if header.is_final && length <= MAX_CONTROL_PAYLOAD_BYTES as u64 =>
                {
                    let mut payload = vec![0; length as usize];
                    run_before(deadline, self.input.read_exact(&mut payload)).await?;
                    apply_mask(&mut payload, mask);
                    match kind {
                        Control::Ping => return Ok(Received::Ping(payload)),
                        Control::Pong => return Ok(Received::Pong),
                        _ => return Err(CloseReason::new(CloseCode::Normal, "")),
                    }
                }
                (opcode, _) => {
                    return Err(CloseReason::from_violation(format!("unexpected {opcode} frame")));
                }
            }
        }
    }

    async fn read_header(&mut self) -> io::Result<(FrameHeader, u64)> {
        let mut bytes = Vec::with_capacity(14);
        loop {
            // Every header has an even length.
            bytes.extend(self.input.read_u16().await?.to_be_bytes());
            let header = FrameHeader::parse(&mut Cursor::new(&bytes)).map_err(io::Error::other)?;
            if let Some(header) = header {
                return Ok(header);
            }
        }
    }

    async fn read_payload(
        &mut self,
        buffer: &mut RequestBuffer<'_>,
        length: usize,
        mask: [u8; 4],
        start_time: Instant,
    ) -> io::Result<()> {
        let mut block = vec![0; length.min(CHUNK_BYTES)];
        for offset in (0..length).step_by(CHUNK_BYTES) {
            let block = &mut block[..(length - offset).min(CHUNK_BYTES)];
            let deadline = start_time + get_transfer_timeout(buffer.get_length());
            run_before(deadline, self.input.read_exact(block)).await?;
            apply_mask(block, mask);
            buffer.append_bytes(block).await;
        }
        Ok(())
    }
}

async fn run_before<T>(
    deadline: Instant,
    read: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    timeout_at(deadline, read).await?
}

/// `bytes` starts at a multiple of 4 in the payload.
fn apply_mask(bytes: &mut [u8], mask: [u8; 4]) {
    let (words, remainder) = bytes.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    remainder.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

/// Writes one frame whose payload is the concatenation of `parts`.
pub async fn write_frame(
    output: &mut (impl AsyncWrite + Unpin),
    opcode: OpCode,
    parts: &[&[u8]],
) -> io::Result<()> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let mut header_bytes = Vec::with_capacity(10);
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(length as u64, &mut header_bytes).map_err(io::Error::other)?;
    output.write_all(&header_bytes).await?;
    for part in parts {
        output.write_all(part).await?;
    }
    Ok(())
}
