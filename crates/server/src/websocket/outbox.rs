//! Sends a socket's messages, and limits how many requests await one.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::frames::write_frame;
use super::messages::{JsonText, RequestResult, encode_response};

/// At this count of unanswered messages, the socket is not read. That bounds all of its queues.
const MAX_PENDING_COUNT: usize = 256;

struct OutgoingFrame {
    opcode: OpCode,
    payload: JsonText,
    _permit: OwnedSemaphorePermit,
}

pub struct Outbox {
    sender: mpsc::UnboundedSender<OutgoingFrame>,
    permits: Arc<Semaphore>,
    /// Whether a message is unanswered.
    pub is_busy: watch::Sender<bool>,
}

pub struct OutboxReceiver {
    frames: mpsc::UnboundedReceiver<OutgoingFrame>,
    permits: Arc<Semaphore>,
    is_busy: watch::Sender<bool>,
}

pub fn create_outbox() -> (Outbox, OutboxReceiver) {
    let (sender, frames) = mpsc::unbounded_channel();
    let permits = Arc::new(Semaphore::new(MAX_PENDING_COUNT));
    let is_busy = watch::Sender::new(false);
    let outbox = Outbox { sender, permits: permits.clone(), is_busy: is_busy.clone() };
    (outbox, OutboxReceiver { frames, permits, is_busy })
}

impl Outbox {
    pub async fn reserve_slot(&self) -> ResponseSlot {
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore stays open");
        self.is_busy.send_replace(true);
        ResponseSlot { sender: self.sender.clone(), permit }
    }
}

/// The right to send one frame.
pub struct ResponseSlot {
    sender: mpsc::UnboundedSender<OutgoingFrame>,
    permit: OwnedSemaphorePermit,
}

impl ResponseSlot {
    pub fn send_message(self, message: JsonText) {
        self.send_frame(OpCode::Data(Data::Text), message);
    }

    pub fn send_pong(self, payload: Vec<u8>) {
        self.send_frame(OpCode::Control(Control::Pong), bytes::Bytes::from(payload).into());
    }

    fn send_frame(self, opcode: OpCode, payload: JsonText) {
        // The receiver is gone if the socket has failed, which ends the session anyway.
        drop(self.sender.send(OutgoingFrame { opcode, payload, _permit: self.permit }));
    }
}

/// The right to answer one request.
pub struct Responder {
    pub request_id: i32,
    pub slot: ResponseSlot,
}

impl Responder {
    pub fn send_result(self, result: RequestResult) {
        self.slot.send_message(encode_response(self.request_id, result));
    }

    /// Sends a response that has only its type.
    pub fn confirm_request(self, request_type: &str) {
        self.send_result(Ok(JsonText::from_type(request_type)));
    }
}

impl OutboxReceiver {
    /// Writes frames until the outbox and all its slots are dropped.
    pub async fn write_frames(mut self, output: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while let Some(frame) = self.frames.recv().await {
            let JsonText { prefix, middle, suffix } = &frame.payload;
            write_frame(output, frame.opcode, &[prefix.as_bytes(), middle, suffix.as_bytes()])
                .await?;
            if self.frames.is_empty() {
                output.flush().await?;
                drop(frame);
                self.is_busy.send_replace(self.permits.available_permits() < MAX_PENDING_COUNT);
            }
        }
        Ok(())
    }
}
