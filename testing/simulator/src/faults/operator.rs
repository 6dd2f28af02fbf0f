//! An operator's steps with log buckets and with copies of the main bucket.

use std::rc::Rc;

use flotilla_checker::Rule;
use flotilla_node::abandon_log_buckets;

use crate::cluster::Cluster;
use crate::environment::{COPY_BUCKET, COPY_MACHINE, CopyOptions, Interception, Method};
use crate::failure::Failure;
use crate::machine::Machine;
use crate::statistics::count_event;

/// The log buckets of a copy. Those of the original have lower numbers.
pub const COPY_LOG_BUCKETS: [usize; 3] = [600, 601, 602];

/// A node on a copy of the main bucket.
pub struct CopyNode {
    pub machine: Rc<Machine>,
    foreign_writes: Interception,
}

impl CopyNode {
    /// Ends the node, and fails if it has written to a log bucket of the original.
    pub fn require_no_foreign_write(self) -> Result<(), Failure> {
        self.machine.kill();
        match self.foreign_writes.get_match_count() {
            0 => Ok(()),
            count => Err(Failure {
                violated_rules: [Rule::Integrity].into(),
                description: format!(
                    "a copy has written {count} times to the original's log buckets"
                ),
            }),
        }
    }
}

impl Cluster {
    /// Copies the main bucket at once. The node is not started.
    pub fn create_copy_node(&self, options: CopyOptions) -> CopyNode {
        tracing::info!("copying the main bucket for a node with {options:?}");
        count_event("operator.copy");
        self.store.write_objects(Some(COPY_BUCKET), &self.store.copy_main_bucket());
        self.store.log_buckets.lock().copy_options = options;
        let foreign_writes = self.observe_store(|request| {
            request.machine == COPY_MACHINE
                && matches!(request.method, Method::Put | Method::Delete)
                && request.bucket < Some(COPY_LOG_BUCKETS[0])
        });
        let (config, shard_count) = (self.config.node.clone(), self.config.shard_count);
        let (store, network) = (self.store.clone(), self.network.clone());
        let machine = Machine::new(COPY_MACHINE, config, shard_count, store, network);
        CopyNode { machine: Rc::new(machine), foreign_writes }
    }

    /// The first step of `flotilla repair --abandon-log-store`.
    pub async fn abandon_buckets(&self, numbers: &[usize]) -> Result<(), String> {
        let names: Vec<_> = numbers.iter().map(|number| format!("s3://{number}")).collect();
        let tool = async move |store: flotilla_store::Store| {
            let buckets = store.get_log_buckets().expect("the run has log buckets");
            abandon_log_buckets(&store, buckets.get_settings(), &names).await
        };
        let result = self.run_store_tool(tool).await.map_err(|error| error.to_string());
        tracing::info!("the abandonment of {numbers:?} has the result {result:?}");
        count_event(if result.is_ok() { "operator.abandonment" } else { "operator.refusal" });
        result
    }
}
