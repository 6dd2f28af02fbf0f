//! The frames of a connection. Integers are big-endian.
//!
//! | offset | bytes | field |
//! |---|---|---|
//! | 0 | 1 | `FrameKind` |
//! | 1 | 8 | call id, chosen by the client |
//! | 9 | 4 | length of `Message::header` |
//! | 13 | 4 | length of `Message::body` |
//! | 17 | | header, then body |

use std::io;

use bytes::{Buf, BufMut, Bytes};

use crate::Message;

/// The limit on header and body together: a body of 128 MiB, and 1 MiB for the header.
pub const MAX_MESSAGE_BYTES: usize = 129 << 20;
/// A larger message travels on the bulk connection.
pub const MAX_SMALL_MESSAGE_BYTES: usize = 128 << 10;
pub const PREFIX_BYTES: usize = 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    KeepAlive = 0,
    Request = 1,
    Reply = 2,
    /// In place of a reply. The body is the cause, in UTF-8.
    Failure = 3,
    /// In place of a large reply. The body is a ticket for `FetchReply` or `DiscardReply`.
    DeferredReply = 4,
    /// A call on the bulk connection that returns a deferred reply.
    FetchReply = 5,
    /// Releases the deferred reply of a call that was dropped.
    DiscardReply = 6,
}

impl FrameKind {
    const ALL: [Self; 7] = [
        Self::KeepAlive,
        Self::Request,
        Self::Reply,
        Self::Failure,
        Self::DeferredReply,
        Self::FetchReply,
        Self::DiscardReply,
    ];
}

#[derive(Debug)]
pub struct Frame {
    pub kind: FrameKind,
    pub call_id: u64,
    pub message: Message,
}

impl Frame {
    pub fn with_body(kind: FrameKind, call_id: u64, body: impl Into<Bytes>) -> Self {
        Self { kind, call_id, message: Message { header: Bytes::new(), body: body.into() } }
    }

    pub fn encode_prefix(&self) -> [u8; PREFIX_BYTES] {
        let mut prefix = [0; PREFIX_BYTES];
        let mut output = &mut prefix[..];
        output.put_u8(self.kind as u8);
        output.put_u64(self.call_id);
        output.put_u32(self.message.header.len() as u32);
        output.put_u32(self.message.body.len() as u32);
        prefix
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct FramePrefix {
    pub kind: FrameKind,
    pub call_id: u64,
    pub header_length: usize,
    pub body_length: usize,
}

impl FramePrefix {
    pub fn decode(prefix: &[u8; PREFIX_BYTES], max_message_bytes: usize) -> io::Result<Self> {
        let mut input = &prefix[..];
        let kind_code = input.get_u8();
        let kind = *FrameKind::ALL
            .get(usize::from(kind_code))
            .ok_or_else(|| io::Error::other(format!("unknown frame kind {kind_code}")))?;
        let call_id = input.get_u64();
        let (header_length, body_length) = (input.get_u32() as usize, input.get_u32() as usize);
        check_length(header_length + body_length, max_message_bytes).map_err(io::Error::other)?;
        Ok(Self { kind, call_id, header_length, body_length })
    }
}

pub fn get_message_length(message: &Message) -> usize {
    message.header.len() + message.body.len()
}

pub fn check_length(length: usize, max_length: usize) -> Result<(), String> {
    if length > max_length {
        return Err(format!("a message of {length} bytes exceeds the limit of {max_length} bytes"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn prefix_round_trips(
            kind in proptest::sample::select(&FrameKind::ALL[..]),
            call_id: u64,
            header_length in 0..1000_usize,
            body_length in 0..100_000_usize,
        ) {
            let header = vec![0; header_length].into();
            let message = Message { header, body: vec![0; body_length].into() };
            let prefix = Frame { kind, call_id, message }.encode_prefix();
            let length = header_length + body_length;
            prop_assert_eq!(
                FramePrefix::decode(&prefix, length)?,
                FramePrefix { kind, call_id, header_length, body_length }
            );
            prop_assert!(length == 0 || FramePrefix::decode(&prefix, length - 1).is_err());
        }

        #[test]
        fn unknown_kind_is_rejected(kind_code in 7..=u8::MAX) {
            let mut prefix = [0; PREFIX_BYTES];
            prefix[0] = kind_code;
            prop_assert!(FramePrefix::decode(&prefix, MAX_MESSAGE_BYTES).is_err());
        }
    }
}
