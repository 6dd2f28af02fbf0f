//! The limits of the client port, which `docs/api.md` and this crate's README list.

use std::time::Duration;

pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// The limit on an admin request, and on the WebSocket message that authenticates the client.
pub const MAX_CONTROL_REQUEST_BYTES: usize = 16 << 10;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;

/// The most that a foreground task copies or parses before it yields. Also the limit on a request's
/// headers.
pub const CHUNK_BYTES: usize = 64 << 10;

/// Longer than the idle timeout of common clients and load balancers, so that they close first.
/// Otherwise a request could cross the close, and no stock client retries.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The time that a client has for a TLS handshake, for a request's headers, or for a small body.
pub const SOCKET_TIMEOUT: Duration = Duration::from_secs(15);

/// Replaces `SOCKET_TIMEOUT` while an export or a large cursor is sent, whose reader may be a program that pauses.
pub const STREAMING_TIMEOUT: Duration = Duration::from_secs(60);

/// Input after a refusal is discarded until it pauses for this long. Closing a socket that has unread
/// input resets the connection, and a client that is still sending would never see the error.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a refused request has to send its first `CHUNK_BYTES`, which hold its baton.
pub const REFUSED_BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// How long the response to a refused request waits for the owner to roll back its transaction.
pub const ABORT_TIMEOUT: Duration = Duration::from_secs(1);

const MIN_BYTES_PER_SECOND: f64 = (128 << 10) as f64;

/// Returns the time after its start at which a transfer that has moved `byte_count` bytes times out.
pub fn get_transfer_timeout(byte_count: usize) -> Duration {
    SOCKET_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}
