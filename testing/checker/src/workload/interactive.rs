//! Transactions over several requests, each of which goes to a random node.

use std::time::Duration;

use rand::RngExt;
use serde_json::Value;

use super::pipeline::{Failure, Pipeline, StatementResult, build_statement};
use super::session::{Recorder, Session};
use crate::{Entry, Observation, OperationKind, Outcome, Rule, Transaction};

const MAX_DELAY_BETWEEN_REQUESTS_MS: u64 = 20;

impl Session<'_> {
    pub async fn run_interactive(&mut self, kind: OperationKind) -> Outcome {
        let mut baton = None;
        let is_deferred = kind == OperationKind::InteractiveRead || self.random.random_ratio(1, 3);
        let begin = if is_deferred { "BEGIN" } else { "BEGIN IMMEDIATE" };
        let outcome = match self.begin_transaction(begin, &mut baton).await {
            Ok(snapshot) if kind == OperationKind::InteractiveRead => {
                self.repeat_read(snapshot, &mut baton).await
            }
            Ok(snapshot) => self.write_in_transaction(kind, snapshot, &mut baton).await,
            Err(outcome) => outcome,
        };
        self.close_stream(baton).await;
        outcome
    }

    pub async fn close_stream(&mut self, baton: Option<String>) {
        if baton.is_some() {
            let mut close = Pipeline::from_statements(Vec::new());
            close.baton = baton;
            self.send_pipeline(&close).await;
        }
    }

    /// Begins a transaction and returns the last entry of its snapshot. This is an operation of its
    /// own, because the snapshot must be current whether or not the transaction commits.
    pub async fn begin_transaction(
        &mut self,
        begin_sql: &str,
        baton: &mut Option<String>,
    ) -> Result<Entry, Outcome> {
        let begin = build_statement(begin_sql, &[]);
        let mut pipeline = Pipeline::from_dependent_statements(vec![begin, self.build_read()]);
        pipeline.closes_stream = false;
        let mut recorder = self.begin_operation(OperationKind::Read, Vec::new());
        let results = self.send_pipeline(&pipeline).await;
        *baton = results.baton;
        recorder.record_results(&results.statements);
        let entry = recorder.parse_read(&results.statements[1]);
        if let Some(entry) = entry {
            recorder.operation.observation = Some(Observation::LastEntry(entry));
        }
        let outcome = recorder.complete_operation();
        entry.ok_or(outcome)
    }

    async fn repeat_read(&mut self, snapshot: Entry, baton: &mut Option<String>) -> Outcome {
        let mut recorder = self.begin_operation(OperationKind::InteractiveRead, Vec::new());
        let read = self.build_read();
        let result = self.continue_stream(read, baton, true).await;
        if let Some(entry) = recorder.parse_read(&result) {
            check_expected_entry(&recorder, snapshot, entry);
        }
        recorder.complete_operation()
    }

    async fn write_in_transaction(
        &mut self,
        kind: OperationKind,
        snapshot: Entry,
        baton: &mut Option<String>,
    ) -> Outcome {
        let write_count = self.random.random_range(1..4);
        let write_ids = self.allocate_write_ids(write_count);
        // Until COMMIT is sent, none of the writes may become visible, even if the stream is lost.
        let transaction = Transaction::new(write_ids.clone(), Outcome::Failed);
        let mut recorder = self.begin_operation(kind, vec![transaction]);
        let mut results = Vec::new();
        let mut expected = snapshot;
        for (write_id, append) in write_ids.clone().zip(self.build_appends(write_ids, false)) {
            let result = self.continue_stream(append, baton, false).await;
            let Some(entry) = recorder.parse_entry(&result) else {
                return recorder.complete_operation();
            };
            expected = expected.compute_successor(write_id);
            check_expected_entry(&recorder, expected, entry);
            results.push(result);
        }
        if kind == OperationKind::Interactive {
            recorder.record_commit_attempt();
            let commit = self.continue_stream(build_statement("COMMIT", &[]), baton, true).await;
            recorder.settle_transaction(0, &results, &commit);
        } else if self.random.random() {
            // In the other half of the cases, closing the stream rolls back.
            let rollback =
                self.continue_stream(build_statement("ROLLBACK", &[]), baton, true).await;
            if let Err(failure) = rollback {
                recorder.record_failure(&failure);
            }
        }
        recorder.complete_operation()
    }

    /// Executes `statement` in the open transaction of `baton`, and replaces the baton.
    pub async fn continue_stream(
        &mut self,
        statement: Value,
        baton: &mut Option<String>,
        closes_stream: bool,
    ) -> StatementResult {
        if baton.is_none() {
            return Err(Failure::new_malformed("a response in an open transaction had no baton"));
        }
        let delay_ms = self.random.random_range(0..MAX_DELAY_BETWEEN_REQUESTS_MS);
        self.client.sleep(Duration::from_millis(delay_ms)).await;
        let mut pipeline = Pipeline::from_statements(vec![statement]);
        (pipeline.baton, pipeline.closes_stream) = (baton.take(), closes_stream);
        let mut results = self.send_pipeline(&pipeline).await;
        let result = results.statements.remove(0);
        // A request that was never sent has not consumed the baton, which can still close the stream.
        let is_unsent = matches!(result, Err(Failure { status: 0, outcome: Outcome::Failed, .. }));
        *baton = if is_unsent { pipeline.baton } else { results.baton };
        result
    }
}

fn check_expected_entry(recorder: &Recorder, expected: Entry, actual: Entry) {
    if actual != expected {
        let description =
            format!("the snapshot implies {expected}, but a statement returned {actual}");
        recorder.record_anomaly(Rule::P2Serializability, description);
    }
}
