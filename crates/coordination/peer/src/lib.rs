//! Requests between nodes: the `Transport` interface, and its implementation over TCP and TLS.

mod client;
mod connection;
mod dial;
mod frame;
mod key;
mod server;
mod transport;

pub use client::TcpTransport;
pub use frame::MAX_MESSAGE_BYTES;
pub use key::PeerKey;
pub use server::{MAX_PENDING_BYTES, serve_peers};
pub use transport::{Lane, Message, MessageHandler, Transport, TransportError};
