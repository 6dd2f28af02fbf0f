//! `libsql-client-go`, whose pool silently replaces a connection after an HTTP error or a null baton. The new
//! connection has the first URL, without the session's state (journal/bugs/go-pool-after-a-refusal.md).

use flotilla_engine::{
    BatonSummary, BodySummary, Endpoint, PLACEHOLDER_BATON, SessionState, write_errors,
};
use flotilla_node::{ErrorCode, NodeError};

/// Returns the response that keeps the connection after its request `body` at a session URL has failed.
/// `body` may be truncated.
pub fn build_session_response(
    body: &[u8],
    session: SessionState,
    database_url: &str,
    error: &NodeError,
) -> Option<Vec<u8>> {
    // A client that kept an invalid baton would never recover.
    if error.code == ErrorCode::BatonInvalid {
        return None;
    }
    let summary = BodySummary::parse(body);
    let baton = match summary.baton.as_deref().filter(|text| *text != PLACEHOLDER_BATON) {
        Some(text) => BatonSummary::parse(text)?.next_baton,
        None => None,
    };
    // A request with the baton proves that the pool has not closed the transaction's stream.
    let base_url = baton.is_some().then(|| session.end_transaction().format_url(database_url));
    // The client sends one request, which may not have arrived.
    let writer = write_errors(Endpoint::Pipeline, 1, error.code.get_name(), &error.message);
    Some(writer.finish(Some(baton.as_deref().unwrap_or(PLACEHOLDER_BATON)), base_url.as_deref()))
}
