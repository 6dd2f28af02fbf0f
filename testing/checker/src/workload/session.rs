//! What all operations share: sending requests and recording results.

use std::ops::Range;
use std::sync::atomic::Ordering;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use serde_json::Value;

use super::pipeline::{Failure, Pipeline, PipelineResults, StatementResult};
use super::{Workload, get_database_name, schema};
use crate::{
    Action, Anomaly, Client, Entry, Observation, Operation, OperationKind, Outcome, Request, Rule,
    Timestamp, Transaction,
};

/// A sequence of operations on one database.
pub(super) struct Session<'a> {
    pub workload: &'a Workload,
    pub client: &'a dyn Client,
    pub database: usize,
    /// `None` for the admin token.
    pub token: Option<String>,
    pub random: Xoshiro256PlusPlus,
}

impl<'a> Session<'a> {
    pub fn allocate_write_ids(&self, count: u64) -> Range<u64> {
        let start = self.workload.next_write_id.fetch_add(count, Ordering::Relaxed);
        start..start + count
    }

    pub fn build_appends(&mut self, write_ids: Range<u64>, is_large: bool) -> Vec<Value> {
        let config = &self.workload.config;
        let sizes = if is_large { &config.large_payload_bytes } else { &config.payload_bytes };
        write_ids
            .map(|id| schema::build_append(id, self.random.random_range(sizes.clone())))
            .collect()
    }

    pub fn build_read(&mut self) -> Value {
        schema::build_read(self.random.random_range(0..schema::SLOT_COUNT))
    }

    pub fn build_request(&mut self, action: Action) -> Request {
        let node_selector = self.random.random::<u32>() as usize;
        let (database, token) = (get_database_name(self.database), self.token.clone());
        Request { node_selector, database, token, action }
    }

    pub async fn send_pipeline(&mut self, pipeline: &Pipeline) -> PipelineResults {
        let action = Action::Pipeline { body: pipeline.encode_body(), idempotency_key: None };
        let request = self.build_request(action);
        pipeline.parse_response(self.client.send_request(request).await)
    }

    pub fn begin_operation(
        &self,
        kind: OperationKind,
        transactions: Vec<Transaction>,
    ) -> Recorder<'a> {
        let elapsed_time = self.client.get_elapsed_time();
        let mut history = self.workload.history.lock();
        let operation = Operation {
            database: self.database,
            kind,
            invoked: Timestamp { sequence: self.workload.allocate_sequence(), elapsed_time },
            completed: Timestamp::NEVER,
            outcome: Outcome::Unknown,
            error: None,
            transactions,
            observation: None,
        };
        history.operations.push(operation.clone());
        let index = history.operations.len() - 1;
        Recorder { workload: self.workload, client: self.client, index, operation, failure: None }
    }
}

/// Collects the results of one operation. They enter the history together with its completion.
pub(super) struct Recorder<'a> {
    workload: &'a Workload,
    client: &'a dyn Client,
    index: usize,
    pub operation: Operation,
    failure: Option<Failure>,
}

impl Recorder<'_> {
    pub fn record_anomaly(&self, rule: Rule, description: String) {
        let anomaly = Anomaly { operation_index: self.index, rule, description };
        self.workload.history.lock().anomalies.push(anomaly);
    }

    pub fn record_failure(&mut self, failure: &Failure) {
        if self.failure.is_none() {
            if failure.indicates_corruption() {
                self.record_anomaly(Rule::Integrity, failure.text.clone());
            }
            self.failure = Some(failure.clone());
        }
    }

    /// Records the first failure of a request on a new stream, which can show that the database or
    /// its schema does not exist.
    pub fn record_results(&mut self, results: &[StatementResult]) {
        let Some(failure) = results.iter().find_map(|result| result.as_ref().err()) else { return };
        if failure.status == 404 {
            self.operation.observation = Some(Observation::NoDatabase);
        } else if failure.text.contains("no such table") {
            self.operation.observation = Some(Observation::NoSchema);
        }
        self.record_failure(failure);
    }

    /// Returns the entry in the result of a read or an append, or records why there is none.
    pub fn parse_entry(&mut self, result: &StatementResult) -> Option<Entry> {
        let entry = result.as_ref().map_err(Failure::clone).and_then(|rows| {
            let entry = rows.first().and_then(schema::parse_entry);
            entry.ok_or_else(|| Failure::new_malformed("the statement returned no entry"))
        });
        entry.inspect_err(|failure| self.record_failure(failure)).ok()
    }

    /// Like `parse_entry`, and checks the payload of a read.
    pub fn parse_read(&mut self, result: &StatementResult) -> Option<Entry> {
        let entry = self.parse_entry(result)?;
        if let Err(description) = schema::check_payload(result.as_ref().ok()?.first()?) {
            self.record_anomaly(Rule::Integrity, description);
        }
        Some(entry)
    }

    /// Settles a transaction from the results of its appends and of the statement that committed it.
    pub fn settle_transaction(
        &mut self,
        index: usize,
        appends: &[StatementResult],
        commit: &StatementResult,
    ) {
        if let Err(failure) = commit {
            self.operation.transactions[index].outcome = failure.outcome;
            return self.record_failure(failure);
        }
        let entries: Vec<_> =
            appends.iter().filter_map(|append| self.parse_entry(append)).collect();
        let write_ids = self.operation.transactions[index].write_ids.clone();
        if !entries.iter().map(|entry| entry.write_id).eq(write_ids.clone()) {
            let description = format!("writes {write_ids:?} returned {entries:?}");
            self.record_anomaly(Rule::Integrity, description);
        }
        let transaction = &mut self.operation.transactions[index];
        (transaction.outcome, transaction.entries) = (Outcome::Succeeded, entries);
    }

    /// From now on, the operation's transaction may commit.
    pub fn record_commit_attempt(&mut self) {
        self.operation.transactions[0].outcome = Outcome::Unknown;
        self.workload.history.lock().operations[self.index].transactions[0].outcome =
            Outcome::Unknown;
    }

    pub fn complete_operation(&mut self) -> Outcome {
        let sequence = self.workload.allocate_sequence();
        let operation = &mut self.operation;
        operation.completed = Timestamp { sequence, elapsed_time: self.client.get_elapsed_time() };
        operation.outcome =
            self.failure.as_ref().map_or(Outcome::Succeeded, |failure| failure.outcome);
        operation.error = self.failure.as_ref().map(|failure| failure.text.clone());
        self.workload.history.lock().operations[self.index] = operation.clone();
        operation.outcome
    }
}
