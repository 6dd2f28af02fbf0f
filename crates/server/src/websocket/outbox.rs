//! Sends a socket's messages, and limits how many requests await one.

use std::io;
use std::sync::Arc;

use futures::future::Either;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::frames::write_frame;
use super::messages::{JsonText, RequestResult, encode_response};
use crate::budget::Reservation;

/// At this count of unanswered messages, the socket is not read. That bounds all of its queues.
const MAX_PENDING_COUNT: usize = 4096;
/// A further slot needs a reservation for its response.
const UNRESERVED_SLOT_COUNT: usize = 256;

/// What an unanswered message holds.
struct SlotGuard {
    _pending_permit: OwnedSemaphorePermit,
    _memory: Either<OwnedSemaphorePermit, Reservation>,
}

struct OutgoingFrame {
    opcode: OpCode,
    payload: JsonText,
    /// `None` for a ping, of which each slot sends at most one.
    _guard: Option<SlotGuard>,
}

pub struct Outbox {
    sender: mpsc::UnboundedSender<OutgoingFrame>,
    permits: Arc<Semaphore>,
    unreserved_permits: Arc<Semaphore>,
    /// Whether a message is unanswered, or a transaction is open.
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
    let outbox = Outbox {
        sender,
        permits: permits.clone(),
        unreserved_permits: Arc::new(Semaphore::new(UNRESERVED_SLOT_COUNT)),
        is_busy: is_busy.clone(),
    };
    (outbox, OutboxReceiver { frames, permits, is_busy })
}

impl Outbox {
    /// Waits for one of the unreserved slots, or for `reservation`.
    pub async fn reserve_slot(
        &self,
        reservation: impl Future<Output = Reservation>,
    ) -> ResponseSlot {
        let acquire_permit = async |permits: &Arc<Semaphore>| {
            permits.clone().acquire_owned().await.expect("the semaphore stays open")
        };
        let pending_permit = acquire_permit(&self.permits).await;
        let memory = tokio::select! {
            biased;
            permit = acquire_permit(&self.unreserved_permits) => Either::Left(permit),
            reservation = reservation => Either::Right(reservation),
        };
        self.is_busy.send_replace(true);
        let guard = SlotGuard { _pending_permit: pending_permit, _memory: memory };
        ResponseSlot { sender: self.sender.clone(), guard }
    }
}

/// The right to send one frame.
pub struct ResponseSlot {
    sender: mpsc::UnboundedSender<OutgoingFrame>,
    guard: SlotGuard,
}

impl ResponseSlot {
    pub fn send_message(self, message: JsonText) {
        self.send_frame(OpCode::Data(Data::Text), message);
    }

    pub fn send_ping(&self) {
        let opcode = OpCode::Control(Control::Ping);
        drop(self.sender.send(OutgoingFrame {
            opcode,
            payload: JsonText::default(),
            _guard: None,
        }));
    }

    pub fn send_pong(self, payload: Vec<u8>) {
        self.send_frame(OpCode::Control(Control::Pong), bytes::Bytes::from(payload).into());
    }

    fn send_frame(self, opcode: OpCode, payload: JsonText) {
        // The receiver is gone if the socket has failed, which ends the session anyway.
        drop(self.sender.send(OutgoingFrame { opcode, payload, _guard: Some(self.guard) }));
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
    /// Writes frames until the outbox and all its slots are dropped. The socket stays busy while it `has_transaction`.
    pub async fn write_frames(
        mut self,
        output: &mut (impl AsyncWrite + Unpin),
        has_transaction: impl Fn() -> bool,
    ) -> io::Result<()> {
        while let Some(frame) = self.frames.recv().await {
            let JsonText { prefix, middle, suffix } = &frame.payload;
            write_frame(output, frame.opcode, &[prefix.as_bytes(), middle, suffix.as_bytes()])
                .await?;
            if self.frames.is_empty() {
                output.flush().await?;
                drop(frame);
                let has_request = self.permits.available_permits() < MAX_PENDING_COUNT;
                self.is_busy.send_replace(has_request || has_transaction());
            }
        }
        Ok(())
    }
}
