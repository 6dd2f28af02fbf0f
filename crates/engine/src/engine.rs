use std::sync::Arc;

use flotilla_runtime::Runtime;

use crate::{Committer, SqlError, SqlOutcome, SqlRequest, Volume, VolumeId};

#[derive(Clone, Debug, Default)]
pub struct EngineConfig {}

/// The connections, streams and write locks of all databases of one node incarnation.
pub struct Engine {}

impl Engine {
    /// Starts an engine whose work ends when `runtime` is cancelled.
    pub fn start(_runtime: Runtime, _config: EngineConfig) -> Arc<Self> {
        Arc::new(Self {})
    }

    /// Executes `request`. The caller polls the future to completion, unless the runtime is cancelled.
    pub async fn execute(
        self: &Arc<Self>,
        _volume: Arc<dyn Volume>,
        _request: SqlRequest,
        _committer: Committer,
    ) -> Result<SqlOutcome, SqlError> {
        todo!()
    }

    /// Aborts the volume's statements and transactions and drops its connections, without blocking.
    pub fn close_volume(&self, _id: VolumeId) {}

    /// Returns whether a stream of the volume is inside a transaction, between or during requests.
    pub fn has_open_transaction(&self, _id: VolumeId) -> bool {
        false
    }
}
