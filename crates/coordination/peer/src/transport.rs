use async_trait::async_trait;
use bytes::Bytes;

use crate::key::PROTOCOL_VERSION;

/// A request or a reply. `header` is small; `body` is passed on without a copy and may have tens of MB.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    pub header: Bytes,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Pings and announcements, which client load must not delay. Their handlers run on `Pool::Log`.
    Control,
    /// Forwarded client requests. A large message does not delay small ones, in either direction.
    Data,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    /// No process listens at the address. The request was not delivered.
    #[error("the peer refused the connection")]
    Refused,
    /// The request was not delivered.
    #[error(
        "the peer does not speak protocol version {PROTOCOL_VERSION}: run the same release on all nodes"
    )]
    VersionMismatch,
    /// The request may have been delivered, or may be delivered later.
    #[error("the connection to the peer failed: {0}")]
    Failed(String),
}

/// The sending side. Requests are concurrent and unordered. A call has no timeout of its own.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn call(
        &self,
        address: &str,
        lane: Lane,
        request: Message,
    ) -> Result<Message, TransportError>;
}

/// The receiving side. Each request is handled in a task of its own.
#[async_trait]
pub trait MessageHandler: Send + Sync + 'static {
    async fn handle_message(&self, request: Message) -> Message;
}
