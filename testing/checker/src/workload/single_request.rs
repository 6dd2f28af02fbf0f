//! Operations that consist of one request.

use std::slice;
use std::time::Duration;

use futures::future::join_all;
use rand::RngExt;

use super::pipeline::{Pipeline, StatementResult, build_statement};
use super::schema;
use super::session::Session;
use crate::{Action, Observation, OperationKind, Outcome, Rule, Transaction};

const MAX_IDEMPOTENT_ROUND_COUNT: usize = 4;
const IDEMPOTENT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The probability that a transaction of several writes has large payloads.
const LARGE_BATCH_PROBABILITY: f64 = 0.005;

impl Session<'_> {
    pub async fn run_read(&mut self) -> Outcome {
        let pipeline = Pipeline::from_statements(vec![self.build_read()]);
        let mut recorder = self.begin_operation(OperationKind::Read, Vec::new());
        let results = self.send_pipeline(&pipeline).await.statements;
        recorder.record_results(&results);
        if let Some(entry) = recorder.parse_read(&results[0]) {
            recorder.operation.observation = Some(Observation::LastEntry(entry));
        }
        recorder.complete_operation()
    }

    pub async fn run_autocommits(&mut self, kind: OperationKind) -> Outcome {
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
        recorder.complete_operation()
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

    /// Sends one write with one key until it succeeds, sometimes twice at once, and then once more.
    pub async fn run_idempotent_write(&mut self) -> Outcome {
        let write_ids = self.allocate_write_ids(1);
        let idempotency_key = Some(format!("write-{}", write_ids.start));
        let pipeline = Pipeline::from_statements(self.build_appends(write_ids.clone(), false));
        let action = Action::Pipeline { body: pipeline.encode_body(), idempotency_key };
        let transaction = Transaction::new(write_ids, Outcome::Unknown);
        let mut recorder = self.begin_operation(OperationKind::IdempotentWrite, vec![transaction]);

        let mut results: Vec<StatementResult> = Vec::new();
        for round in 0..MAX_IDEMPOTENT_ROUND_COUNT {
            if round > 0 {
                self.client.sleep(IDEMPOTENT_RETRY_INTERVAL).await;
            }
            let copy_count = if self.random.random_ratio(1, 4) { 2 } else { 1 };
            results.extend(self.send_copies(&pipeline, &action, copy_count).await);
            if results.iter().any(Result::is_ok) {
                break;
            }
        }
        let decisive = results.iter().min_by_key(|result| match result {
            Ok(_) => 0,
            Err(failure) if failure.outcome == Outcome::Unknown => 1,
            Err(_) => 2,
        });
        let decisive = decisive.expect("at least one request was sent");
        recorder.settle_transaction(0, slice::from_ref(decisive), decisive);
        let outcome = recorder.complete_operation();

        if outcome == Outcome::Succeeded && self.random.random() {
            results.extend(self.send_copies(&pipeline, &action, 1).await);
        }
        let successes: Vec<_> = results.iter().flatten().collect();
        if let Some(pair) = successes.windows(2).find(|pair| pair[0] != pair[1]) {
            let entries = pair.iter().map(|rows| rows.first().and_then(schema::parse_entry));
            let description = format!("one key returned {:?}", entries.collect::<Vec<_>>());
            recorder.record_anomaly(Rule::ExactlyOnce, description);
        }
        outcome
    }

    async fn send_copies(
        &mut self,
        pipeline: &Pipeline,
        action: &Action,
        copy_count: usize,
    ) -> Vec<StatementResult> {
        let requests: Vec<_> =
            (0..copy_count).map(|_| self.build_request(action.clone())).collect();
        let responses = join_all(requests.into_iter().map(|r| self.client.send_request(r))).await;
        responses.into_iter().flat_map(|r| pipeline.parse_response(r).statements).collect()
    }

    pub async fn run_vacuum(&mut self) -> Outcome {
        let pipeline = Pipeline::from_statements(vec![build_statement("VACUUM", &[])]);
        let mut recorder = self.begin_operation(OperationKind::Vacuum, Vec::new());
        recorder.record_results(&self.send_pipeline(&pipeline).await.statements);
        recorder.complete_operation()
    }
}
