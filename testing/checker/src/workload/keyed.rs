//! Writes with an `Idempotency-Key`, which are repeated as the manual says: until status 200.

use std::slice;

use futures::future::join_all;
use rand::RngExt;

use super::pipeline::{Pipeline, StatementResult, build_statement};
use super::schema;
use super::session::Session;
use crate::{Action, OperationKind, Outcome, Response, Rule, Transaction};

/// No node accepts it, so it stands for any refusal that a repetition meets before the owner.
const INVALID_TOKEN: &str = "invalid";

/// A pipeline with one write, and the indexes of its results.
struct KeyedWrite {
    kind: OperationKind,
    write_id: u64,
    pipeline: Pipeline,
    append_index: usize,
    commit_index: usize,
}

impl Session<'_> {
    pub async fn run_idempotent_write(&mut self) -> Outcome {
        let write_ids = self.allocate_write_ids(1);
        let pipeline = Pipeline::from_statements(self.build_appends(write_ids.clone(), false));
        let (kind, write_id) = (OperationKind::IdempotentWrite, write_ids.start);
        let write = KeyedWrite { kind, write_id, pipeline, append_index: 0, commit_index: 0 };
        self.run_keyed_write(write).await
    }

    /// The write fails a constraint until another one has committed.
    pub async fn run_conditional_write(&mut self) -> Outcome {
        let last_entry = match self.read_last_entry().await {
            Ok(entry) => entry,
            Err(outcome) => return outcome,
        };
        let write_ids = self.allocate_write_ids(1);
        let mut statements = vec![schema::build_length_check(last_entry.position + 1)];
        statements.extend(self.build_appends(write_ids.clone(), false));
        let pipeline = Pipeline::from_dependent_statements(statements);
        let (kind, write_id) = (OperationKind::ConditionalWrite, write_ids.start);
        let write = KeyedWrite { kind, write_id, pipeline, append_index: 1, commit_index: 1 };
        self.run_keyed_write(write).await
    }

    /// The request with the key continues a transaction and commits it.
    pub async fn run_idempotent_commit(&mut self) -> Outcome {
        let (kind, mut baton) = (OperationKind::IdempotentCommit, None);
        let outcome = match self.begin_transaction("BEGIN IMMEDIATE", &mut baton).await {
            Ok(_) => {
                let write_ids = self.allocate_write_ids(1);
                let mut statements = self.build_appends(write_ids.clone(), false);
                statements.push(build_statement("COMMIT", &[]));
                let mut pipeline = Pipeline::from_dependent_statements(statements);
                pipeline.baton.clone_from(&baton);
                let write_id = write_ids.start;
                let write =
                    KeyedWrite { kind, write_id, pipeline, append_index: 0, commit_index: 1 };
                self.run_keyed_write(write).await
            }
            Err(outcome) => outcome,
        };
        self.close_stream(baton.filter(|_| outcome != Outcome::Succeeded)).await;
        outcome
    }

    /// Sends `write` until it gets status 200, sometimes twice at once, and then sometimes once more.
    async fn run_keyed_write(&mut self, write: KeyedWrite) -> Outcome {
        let config = &self.workload.config;
        let transaction = Transaction::new(write.write_id..write.write_id + 1, Outcome::Unknown);
        let mut recorder = self.begin_operation(write.kind, vec![transaction]);
        let mut responses = Vec::new();
        for round in 0..config.max_keyed_round_count {
            if round > 0 {
                self.client.sleep(config.keyed_retry_interval).await;
            }
            let copy_count = if self.random.random_ratio(1, 4) { 2 } else { 1 };
            responses.extend(self.send_copies(&write, copy_count).await);
            if responses.iter().any(|response| matches!(response, Response::Success(_))) {
                break;
            }
        }
        let decisive = responses.iter().min_by_key(|response| match response {
            Response::Success(_) => 0,
            Response::Unknown { .. } => 1,
            Response::Refused { .. } => 2,
        });
        let decisive = decisive.expect("at least one request was sent").clone();
        let is_final = matches!(decisive, Response::Success(_));
        let results: Vec<StatementResult> = write.pipeline.parse_response(decisive).statements;
        let append = slice::from_ref(&results[write.append_index]);
        recorder.settle_transaction(0, append, &results[write.commit_index]);
        let outcome = recorder.complete_operation();

        if is_final && write.kind == OperationKind::ConditionalWrite {
            self.run_autocommits(OperationKind::Write).await;
        }
        if is_final && self.random.random() {
            if write.kind == OperationKind::IdempotentCommit && self.random.random() {
                self.token = Some(INVALID_TOKEN.to_owned());
            }
            responses.extend(self.send_copies(&write, 1).await);
            self.token = None;
        }
        let bodies = responses.iter().filter_map(|response| match response {
            Response::Success(body) => Some(String::from_utf8_lossy(body)),
            _ => None,
        });
        if let Some(pair) = bodies.collect::<Vec<_>>().windows(2).find(|pair| pair[0] != pair[1]) {
            let description = format!("one key returned {:.400} and {:.400}", pair[0], pair[1]);
            recorder.record_anomaly(Rule::ExactlyOnce, description);
        }
        outcome
    }

    async fn send_copies(&mut self, write: &KeyedWrite, copy_count: usize) -> Vec<Response> {
        let idempotency_key = Some(format!("write-{}", write.write_id));
        let action = Action::Pipeline { body: write.pipeline.encode_body(), idempotency_key };
        let requests: Vec<_> =
            (0..copy_count).map(|_| self.build_request(action.clone())).collect();
        join_all(requests.into_iter().map(|request| self.client.send_request(request))).await
    }
}
