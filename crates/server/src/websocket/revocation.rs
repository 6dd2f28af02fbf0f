//! Finds the sockets that keep cursors, streams or SQL texts with a revoked token while buffers are scarce.
//! The owner sees no request of such a socket, so the node has to ask.

use std::time::Duration;

use flotilla_node::{Credential, ErrorCode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::SocketContext;
use crate::error::ApiError;

/// The interval for a socket of `MAX_WEIGHT_BYTES`. It is inversely proportional to the weight, so that
/// many ordinary sockets cause few checks.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
pub const MAX_WEIGHT_BYTES: usize = 4 << 20;
const MIN_WEIGHT_BYTES: usize = 64 << 10;

pub struct SocketUsage {
    /// What the token granted at the last `hello`.
    pub credential: Option<Credential>,
    /// What the socket keeps between requests, rounded so that it rarely changes.
    weight_bytes: usize,
}

impl Default for SocketUsage {
    fn default() -> Self {
        Self { credential: None, weight_bytes: MIN_WEIGHT_BYTES }
    }
}

impl SocketUsage {
    /// Returns whether the weight has changed.
    pub fn update_weight(&mut self, byte_count: usize) -> bool {
        let weight_bytes = byte_count.clamp(MIN_WEIGHT_BYTES, MAX_WEIGHT_BYTES).next_power_of_two();
        std::mem::replace(&mut self.weight_bytes, weight_bytes) != weight_bytes
    }

    fn get_check_interval(&self) -> Duration {
        MIN_CHECK_INTERVAL * (MAX_WEIGHT_BYTES / self.weight_bytes) as u32
    }
}

/// Also completes if the database is deleted. While buffers are plentiful, an idle socket causes no request
/// to the owner, and can still replace a revoked token with `hello`.
pub async fn wait_until_revoked(
    context: &SocketContext,
    mut usage: watch::Receiver<SocketUsage>,
) -> ApiError {
    let SocketContext { state, database, .. } = context;
    loop {
        let start_time = Instant::now();
        loop {
            let check_time = start_time + usage.borrow_and_update().get_check_interval();
            tokio::select! {
                biased;
                () = sleep_until(check_time) => break,
                Ok(()) = usage.changed() => {}
            }
        }
        let budgets = [&state.budget, &state.socket_state_budget];
        if budgets.iter().all(|budget| budget.reserve_read_ahead(database).is_some()) {
            continue;
        }
        let Some(mut credential) = usage.borrow().credential.clone() else { continue };
        let Credential::Token { expiry_time_ms, .. } = &mut credential else { continue };
        // Expiry alone does not close a socket, and must not hide a revocation.
        *expiry_time_ms = u64::MAX;
        if let Err(error) = Box::pin(state.query_owner(database, &credential)).await
            && error.0.code == ErrorCode::DatabaseNotFound
        {
            return error;
        }
        // A `hello` may have replaced the token in the meantime.
        let revocations = &state.config.authenticator.revocations;
        if let Some(credential) = &usage.borrow().credential
            && let Err(error) = revocations.check_credential(database, credential)
        {
            return error;
        }
    }
}
