//! Connects the SQL engine to the failure rule.

use std::sync::Arc;

use flotilla_cluster::SqlHealth;
use flotilla_engine::Engine;
use futures::future::BoxFuture;

use crate::Node;

pub(crate) struct EngineHealth(pub Arc<Engine>);

impl SqlHealth for EngineHealth {
    fn take_success(&self) -> bool {
        self.0.take_success()
    }

    fn run_probe(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.0.run_probe())
    }
}

impl Node {
    /// Returns whether the node has had no thread or no memory for any SQL for seconds.
    pub fn is_sql_stalled(&self) -> bool {
        self.cluster.is_sql_stalled()
    }
}
