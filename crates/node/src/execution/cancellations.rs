//! Lets an operator's cancellation reach the exports of a database's tokens, which compute on other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_engine::Access;
use flotilla_format::DatabaseId;
use parking_lot::Mutex;

use super::Execution;
use crate::errors::Failure;
use crate::{ErrorCode, NodeError, Reply};

/// Far longer than the interval at which an export asks.
const RETENTION: Duration = Duration::from_secs(300);

/// The time at which all statements of each database were last cancelled.
#[derive(Default)]
pub(crate) struct Cancellations(Mutex<BTreeMap<DatabaseId, Duration>>);

impl Cancellations {
    pub fn record_time(&self, id: DatabaseId, now: Duration) {
        self.0.lock().insert(id, now);
    }

    pub fn remove_expired(&self, now: Duration) {
        self.0.lock().retain(|_, time| now < *time + RETENTION);
    }
}

impl Execution {
    pub(super) async fn check_export(&self, elapsed_time: Duration) -> Result<Reply, Failure> {
        let metadata = self.open_database().await?.metadata;
        self.check_blocks(&metadata, Access::ReadOnly)?;
        let cancellation_time = self.executor.cancellations.0.lock().get(&metadata.id).copied();
        if cancellation_time.is_some_and(|time| self.arrival_time < time + elapsed_time) {
            let message = "an operator cancelled the export";
            return Err(NodeError::new(ErrorCode::TransferCancelled, message).into());
        }
        Ok(Reply::Done)
    }
}
