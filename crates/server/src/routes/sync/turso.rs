//! Turso's `/pull-updates`: one Protocol Buffers message, answered by a header and pages, each after its length.

use axum::body::Body;
use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use flotilla_node::{ErrorCode, PullSummary, REPLICA_PAGE_SIZE, ReplicaPosition, Revision};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

use super::{Encoding, Pull, Replica};
use crate::body::read_control_body;
use crate::error::ApiError;

const PAGE_PROTOCOL: i32 = 1;
/// Each page id takes the bytes of the largest, so that the length of a response follows from its page count.
const PAGE_ID_BYTES: usize = 5;
/// Two keys, the page id and the length of the page.
const FIELD_BYTES: usize = 2 + PAGE_ID_BYTES + 2;

#[derive(Message)]
struct PullRequest {
    #[prost(int32, tag = "1")]
    encoding: i32,
    #[prost(string, tag = "2")]
    server_revision: String,
    #[prost(string, tag = "3")]
    client_revision: String,
    #[prost(uint32, tag = "4")]
    long_poll_timeout_ms: u32,
    #[prost(bytes = "vec", tag = "5")]
    server_pages_selector: Vec<u8>,
    #[prost(string, tag = "7")]
    server_query_selector: String,
    #[prost(int32, tag = "8")]
    stream_kind: i32,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(string, tag = "1")]
    server_revision: String,
    #[prost(uint64, tag = "2")]
    db_size: u64,
    #[prost(message, optional, tag = "3")]
    raw_encoding: Option<()>,
    #[prost(int32, tag = "8")]
    protocol: i32,
}

impl PullRequest {
    fn find_unsupported_feature(&self) -> Option<&'static str> {
        let is_partial = !self.server_revision.is_empty()
            || !self.server_pages_selector.is_empty()
            || !self.server_query_selector.is_empty();
        (is_partial.then_some("partial sync, or a bootstrap in chunks (pullBytesThreshold)"))
            .or((self.encoding != 0).then_some("compressed pages"))
            .or((self.stream_kind != 0).then_some("the logical log of MVCC"))
    }
}

/// Returns `None` for the revision of another server, whose replica gets every page.
fn decode_revision(text: &str) -> Option<Revision> {
    postcard::from_bytes(&URL_SAFE_NO_PAD.decode(text).ok()?).ok()
}

fn encode_header(summary: &PullSummary) -> Vec<u8> {
    let revision = postcard::to_vec(&summary.revision).expect("a revision has only integers");
    let header = ResponseHeader {
        server_revision: URL_SAFE_NO_PAD.encode(revision),
        db_size: summary.page_count.max(1).into(),
        raw_encoding: Some(()),
        protocol: PAGE_PROTOCOL,
    };
    header.encode_length_delimited_to_vec()
}

fn write_page_header(output: &mut Vec<u8>, page_number: u32, _: Option<u32>) {
    encode_varint(FIELD_BYTES as u64 + u64::from(REPLICA_PAGE_SIZE), output);
    encode_key(1, WireType::Varint, output);
    output.extend((0..PAGE_ID_BYTES).map(|index| {
        let continuation_bit = if index + 1 < PAGE_ID_BYTES { 0x80 } else { 0 };
        ((page_number - 1) >> (7 * index)) as u8 & 0x7f | continuation_bit
    }));
    encode_key(2, WireType::LengthDelimited, output);
    encode_varint(REPLICA_PAGE_SIZE.into(), output);
}

pub(super) async fn pull_updates(replica: Replica, body: Body) -> Result<Response, ApiError> {
    let request = PullRequest::decode(&read_control_body(body).await?[..]).map_err(|error| {
        ApiError::from_invalid_request(format!("the request body is invalid: {error}"))
    })?;
    if let Some(feature) = request.find_unsupported_feature() {
        return Err(ApiError::new(
            ErrorCode::Unsupported,
            format!("Flotilla does not support {feature}"),
        ));
    }
    let position = ReplicaPosition::Revision(decode_revision(&request.client_revision));
    let Pull::Pages(summary, entries) =
        replica.begin_pull(position, request.long_poll_timeout_ms).await?
    else {
        return Err(ApiError::from_unexpected_reply());
    };
    let encoding = Encoding {
        content_type: "application/protobuf",
        prefix: encode_header(&summary),
        page_header_bytes: 2 + FIELD_BYTES,
        write_page_header,
    };
    replica.send_pages(summary, entries, encoding).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Message)]
    struct PageData {
        #[prost(uint64, tag = "1")]
        page_id: u64,
        #[prost(bytes = "vec", tag = "2")]
        encoded_page: Vec<u8>,
    }

    #[test]
    fn page_header_has_a_fixed_length_and_decodes_for_each_page_number() {
        for page_number in
            (0..u32::BITS).flat_map(|bit| [1 << bit, (1 << bit) + 1, u32::MAX >> bit])
        {
            let mut bytes = Vec::new();
            write_page_header(&mut bytes, page_number, None);
            assert_eq!(bytes.len(), 2 + FIELD_BYTES);
            bytes.extend([7; REPLICA_PAGE_SIZE as usize]);
            let page = PageData::decode_length_delimited(&bytes[..]).unwrap();
            assert_eq!((page.page_id + 1, page.encoded_page), (page_number.into(), vec![7; 4096]));
        }
    }
}
