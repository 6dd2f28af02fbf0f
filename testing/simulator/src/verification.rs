//! The checks at the end of every run, once all faults have stopped.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{OperationKind, Outcome, check_history};
use flotilla_node::NodeConfig;
use futures::future::{join_all, try_join_all};

use crate::client::Target;
use crate::cluster::{Cluster, DEFAULT_CLIENT_TIMEOUT};
use crate::environment::{NetworkProfile, StoreProfile};
use crate::executor::{self, random, sleep};
use crate::failure::{Failure, require};
use crate::statement_timeouts::get_writes_beside_timeouts;
use crate::statistics::count_events;

/// How long after the last fault every node must serve every database.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(45);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Cluster {
    /// Checks that the running nodes recover, reads everything back through new nodes with empty
    /// caches, and checks the whole history.
    pub async fn verify(self: &Rc<Self>) -> Result<(), Failure> {
        self.stop_background_faults();
        let recovery = self.check_recovery().await;
        self.wait_for_pending_operations().await;
        if random::generate_bool(0.2) {
            let read_back =
                |database| self.run_operation(Target::Any, OperationKind::ReadBack, database);
            join_all((0..self.workload.get_config().database_count).map(read_back)).await;
        }
        tracing::info!("restarting with empty caches");
        for machine in &self.machines {
            machine.kill();
            machine.disk.erase();
            machine.config.replace_with(|config| NodeConfig::new(config.peer_address.clone()));
        }
        let bucket_files = self.read_files_from_bucket().await;
        let restart =
            self.start_machines(random::generate_integer(0..self.machines.len()).min(2) + 1).await;
        self.workload.read_back(&self.create_client(Target::Any)).await;
        self.check_history().and(recovery).and(restart)?;
        let bucket_files = bucket_files?;
        for copy in self.copies.take() {
            copy.check_file(bucket_files.get(&copy.name))?;
            copy.check_file(self.export_file(&copy.name).await?.as_ref())?;
        }
        if let Some(error) = self.first_server_error.get() {
            return Err(format!("a client got {error:?}").into());
        }
        if let Some(finding) = self.repair_findings.borrow().first() {
            return Err(format!("no object is damaged, but a repair reported {finding:?}").into());
        }
        self.check_for_leaks()
    }

    /// Most of a node's state refers to its platform, so a reference cycle keeps that alive.
    fn check_for_leaks(&self) -> Result<(), Failure> {
        self.machines.iter().try_for_each(|machine| {
            machine.kill();
            require(!machine.has_leaked_state(), || {
                format!("the state of a killed process of node-{} was not freed", machine.index)
            })
        })
    }

    pub fn stop_background_faults(&self) {
        let latency = self.store.profile.lock().latency.clone();
        *self.store.profile.lock() = StoreProfile { latency, ..StoreProfile::default() };
        *self.network.profile.lock() = NetworkProfile::default();
        executor::set_preemption_probability(0.0);
        self.client_timeout.set(DEFAULT_CLIENT_TIMEOUT);
    }

    /// Requires that every database accepts a write, and every running node answers a read.
    async fn check_recovery(self: &Rc<Self>) -> Result<(), Failure> {
        if self.get_running_machines().is_empty() {
            self.machines[0].start();
        }
        // Without a cache, the sequential store requests of one request can exceed a short timeout.
        for process in self.machines.iter().filter_map(|machine| machine.get_process()) {
            process.platform.extend_request_timeout();
        }
        let config = self.workload.get_config();
        let permanent_count = config.database_count - config.deletable_database_count;
        let writes = (0..config.database_count).map(|database| (Target::Any, database, true));
        let reads = self.get_running_machines().into_iter().map(|machine| {
            (Target::Only(machine.index), random::generate_integer(0..permanent_count), false)
        });
        let deadline = executor::get_time() + RECOVERY_TIMEOUT;
        let probes = writes.chain(reads).map(async |(target, database, is_write)| {
            let kind = if is_write { OperationKind::Write } else { OperationKind::Read };
            while self.run_operation(target, kind, database).await != Outcome::Succeeded
                && executor::get_time() < deadline
            {
                if database >= permanent_count {
                    self.run_operation(target, OperationKind::Create, database).await;
                    self.run_operation(target, OperationKind::Initialize, database).await;
                }
                sleep(RETRY_INTERVAL).await;
            }
            require(executor::get_time() < deadline, || {
                format!(
                    "no {kind:?} of database {database} through {target:?} succeeded within \
                     {RECOVERY_TIMEOUT:?} of the last fault"
                )
            })
        });
        try_join_all(probes).await.map(drop)
    }

    pub fn check_history(&self) -> Result<(), Failure> {
        let mut history = self.workload.inspect_history(Clone::clone);
        history.writes_beside_timeouts = get_writes_beside_timeouts();
        let report = check_history(&history);
        tracing::info!("{report}");
        count_events("commit.acknowledged", report.acknowledged_commit_count);
        count_events("commit.unacknowledged", report.unacknowledged_commit_count);
        for counts in report.operation_counts.values() {
            count_events("operation.succeeded", counts.succeeded);
            count_events("operation.failed", counts.failed);
            count_events("operation.unknown", counts.unknown);
        }
        for (code, count) in &report.error_counts {
            count_events(&format!("error.{code}"), *count);
        }
        let Some(violation) = report.violations.first() else { return Ok(()) };
        Err(Failure {
            violated_rules: report.violation_counts.keys().copied().collect(),
            description: format!(
                "{:?} violated in {}: {}",
                violation.rule, violation.database, violation.description
            ),
        })
    }
}
