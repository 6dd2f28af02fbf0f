//! Entry points for the targets in `fuzz/`.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use flotilla_format::ClusterRecord;

use crate::Authenticator;
use crate::auth::claims::VerifiedClaims;
use crate::body::RequestBuffer;
use crate::websocket::frames::FrameReader;
use crate::websocket::messages::{ClientMessage, SocketRequest, parse_message};
use crate::websocket::pipeline::SqlWork;

/// Reads WebSocket frames until the socket would be closed.
pub async fn read_frames(input: &[u8]) {
    let (budget, database) = (Arc::default(), "a".parse().unwrap());
    let (mut buffer, mut reader) =
        (RequestBuffer::new(&budget, &database), FrameReader::new(input));
    while reader
        .receive_message(&mut buffer)
        .await
        .inspect_err(|end| drop(end.encode_payload()))
        .is_ok()
    {
        assert!(buffer.get_length() <= input.len());
    }
}

/// Returns the pipeline that the WebSocket message becomes, if any.
pub fn translate_message(message: &[u8]) -> Option<Vec<u8>> {
    let ClientMessage::Request { request, .. } = parse_message(message, true).ok()? else {
        return None;
    };
    let (SocketRequest::Sql { source, .. } | SocketRequest::OpenCursor { source, .. }) = request
    else {
        return None;
    };
    let (message, stored_sql) = (message.to_vec(), Vec::new());
    let work = SqlWork { message, source, is_cursor: false, stored_sql, reservation: None };
    Some(work.encode_body(None, true))
}

/// Uses `text` as a token, which must be refused, and as the claims of a verified one.
pub fn check_token(text: &str) {
    static AUTHENTICATOR: LazyLock<Authenticator> = LazyLock::new(|| {
        let cluster = ClusterRecord { shard_count: 1, secret: [1; 32] };
        // The admin token is longer than any input.
        let admin_tokens = vec!["a".repeat(1 << 20).parse().unwrap()];
        Authenticator::new(admin_tokens, &[Default::default()], &cluster, Vec::new())
    });
    let (database, time) = ("a".parse().unwrap(), Duration::from_secs(1000));
    assert!(AUTHENTICATOR.authenticate(text, &database, time).is_err());
    for create_verified in [VerifiedClaims::Cluster, VerifiedClaims::External] {
        if let Ok(claims) = serde_json::from_str(text).map(create_verified) {
            drop(claims.find_grant(&database, time).map(|grant| grant.get_credential(time)));
        }
    }
}
