//! Requests between nodes.

mod transport;

pub use transport::{Lane, Message, MessageHandler, Transport, TransportError};
