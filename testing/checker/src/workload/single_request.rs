//! Operations that consist of one request.

use std::slice;

use rand::RngExt;

use super::pipeline::{Pipeline, build_statement};
use super::schema;
use super::session::Session;
use crate::{Entry, Observation, OperationKind, Outcome, Rule, Transaction};

/// The probability that a transaction of several writes has large payloads.
const LARGE_BATCH_PROBABILITY: f64 = 0.005;

impl Session<'_> {
    pub async fn run_read(&mut self) -> Outcome {
        self.read_last_entry().await.err().unwrap_or(Outcome::Succeeded)
    }

    pub async fn read_last_entry(&mut self) -> Result<Entry, Outcome> {
        let pipeline = Pipeline::from_statements(vec![self.build_read()]);
        let mut recorder = self.begin_operation(OperationKind::Read, Vec::new());
        let results = self.send_pipeline(&pipeline).await.statements;
        recorder.record_results(&results);
        let entry = recorder.parse_read(&results[0]);
        if let Some(entry) = entry {
            recorder.operation.observation = Some(Observation::LastEntry(entry));
        }
        entry.ok_or(recorder.complete_operation())
    }

    pub async fn run_autocommits(&mut self, kind: OperationKind) -> Outcome {
        self.append_entries(kind).await.0
    }

    /// Also returns the acknowledged entries.
    pub async fn append_entries(&mut self, kind: OperationKind) -> (Outcome, Vec<Entry>) {
        let is_multiple = kind == OperationKind::MultiCommit;
        let write_count = if is_multiple { self.random.random_range(2..5) } else { 1 };
        let write_ids = self.allocate_write_ids(write_count);
        let appends = self.build_appends(write_ids.clone(), kind == OperationKind::LargeWrite);
        let requires_previous = is_multiple && self.random.random();
        let pipeline = if requires_previous {
            Pipeline::from_dependent_statements(appends)
        } else {
            Pipeline::from_statements(appends)
        };
        let transactions = write_ids.map(|id| Transaction {
            requires_previous,
            ..Transaction::new(id..id + 1, Outcome::Unknown)
        });
        let mut recorder = self.begin_operation(kind, transactions.collect());
        let results = self.send_pipeline(&pipeline).await.statements;
        recorder.record_results(&results);
        for (index, result) in results.iter().enumerate() {
            recorder.settle_transaction(index, slice::from_ref(result), result);
        }
        let entries = recorder.operation.iter_acknowledged_entries().copied().collect();
        (recorder.complete_operation(), entries)
    }

    pub async fn run_batch(&mut self, kind: OperationKind) -> Outcome {
        let write_count = self.random.random_range(2..5);
        let write_ids = self.allocate_write_ids(write_count);
        let is_large = self.random.random_bool(LARGE_BATCH_PROBABILITY);
        let mut statements = self.build_appends(write_ids.clone(), is_large);
        let must_fail = kind == OperationKind::FailingBatch;
        if must_fail {
            statements.push(build_statement(schema::FAILING_SQL, &[]));
        }
        let outcome = if must_fail { Outcome::Failed } else { Outcome::Unknown };
        let mut recorder = self.begin_operation(kind, vec![Transaction::new(write_ids, outcome)]);
        let results = self.send_pipeline(&Pipeline::from_transaction(statements)).await.statements;
        let (begin_and_appends, remainder) = results.split_at(1 + write_count as usize);
        recorder.record_results(begin_and_appends);
        if !must_fail {
            recorder.settle_transaction(0, &begin_and_appends[1..], &remainder[0]);
        } else if remainder[0].is_ok() {
            recorder
                .record_anomaly(Rule::Integrity, "a NOT NULL constraint was ignored".to_owned());
        }
        recorder.complete_operation()
    }

    pub async fn run_vacuum(&mut self) -> Outcome {
        let pipeline = Pipeline::from_statements(vec![build_statement("VACUUM", &[])]);
        let mut recorder = self.begin_operation(OperationKind::Vacuum, Vec::new());
        recorder.record_results(&self.send_pipeline(&pipeline).await.statements);
        recorder.complete_operation()
    }
}
