//! Creating, deleting and reading back whole databases.

use std::time::Duration;

use super::pipeline::{Failure, Pipeline, StatementResult, build_statement, parse_status};
use super::session::{Recorder, Session};
use super::{get_database_name, schema};
use crate::{Action, Entry, Observation, OperationKind, Outcome, Rule, Transaction};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

impl Session<'_> {
    pub async fn create_with_retries(mut self) -> Result<(), String> {
        for _ in 0..self.workload.config.max_attempt_count {
            self.run_create().await;
            if self.run_initialize().await == Outcome::Succeeded {
                return Ok(());
            }
            self.client.sleep(RETRY_INTERVAL).await;
        }
        let history = self.workload.history.lock();
        let own_operations =
            history.operations.iter().rev().filter(|o| o.database == self.database);
        let last_operations: Vec<_> = own_operations.take(2).map(ToString::to_string).collect();
        Err(format!("cannot create {}: {last_operations:?}", get_database_name(self.database)))
    }

    pub async fn run_recreation(&mut self) -> Outcome {
        // The read shows a lost commit that the deletion would otherwise hide.
        self.run_read().await;
        let outcome = self.run_admin_action(OperationKind::Delete, Action::Delete).await;
        self.run_create().await;
        self.run_initialize().await;
        outcome
    }

    pub async fn run_create(&mut self) -> Outcome {
        self.run_admin_action(OperationKind::Create, Action::Create).await
    }

    async fn run_admin_action(&mut self, kind: OperationKind, action: Action) -> Outcome {
        let request = self.build_request(action);
        let mut recorder = self.begin_operation(kind, Vec::new());
        let result = parse_status(self.client.send_request(request).await);
        recorder.record_results(&[result.map(|_| Vec::new())]);
        recorder.complete_operation()
    }

    pub async fn run_initialize(&mut self) -> Outcome {
        let write_ids = self.allocate_write_ids(1);
        let generation = write_ids.start;
        let mut statements = schema::build_initialization(generation);
        statements.push(self.build_read());
        let transaction = Transaction::new(write_ids, Outcome::Unknown);
        let mut recorder = self.begin_operation(OperationKind::Initialize, vec![transaction]);
        let results = self.send_pipeline(&Pipeline::from_transaction(statements)).await.statements;
        recorder.record_results(&results);
        let [.., read, commit] = &results[..] else { unreachable!("each statement has a result") };
        match commit.is_ok().then(|| recorder.parse_read(read)).flatten() {
            Some(entry) if entry.generation != generation => {
                recorder.operation.transactions[0].outcome = Outcome::Failed;
                recorder.operation.observation = Some(Observation::LastEntry(entry));
            }
            _ => recorder.settle_transaction(0, std::slice::from_ref(read), commit),
        }
        recorder.complete_operation()
    }

    pub async fn read_back_with_retries(mut self) {
        for _ in 0..self.workload.config.max_attempt_count {
            if self.run_read_back().await == Outcome::Succeeded {
                return;
            }
            self.client.sleep(RETRY_INTERVAL).await;
        }
    }

    /// Succeeds also if the database or its schema does not exist, which the check then judges.
    pub async fn run_read_back(&mut self) -> Outcome {
        let mut recorder = self.begin_operation(OperationKind::ReadBack, Vec::new());
        if self.check_integrity(&mut recorder).await.is_some()
            && let Some(entries) = self.read_all_entries(&mut recorder).await
        {
            recorder.operation.observation = Some(Observation::AllEntries(entries));
        }
        let outcome = recorder.complete_operation();
        if recorder.operation.observation.is_some() { Outcome::Succeeded } else { outcome }
    }

    async fn check_integrity(&mut self, recorder: &mut Recorder<'_>) -> Option<()> {
        let pragma = build_statement("PRAGMA integrity_check", &[]);
        let rows = self.execute_statement(recorder, pragma).await.ok()?;
        if rows.len() != 1 || rows[0].first().is_none_or(|value| value["value"] != "ok") {
            recorder.record_anomaly(Rule::Integrity, format!("integrity_check returned {rows:?}"));
        }
        for distance in 0..schema::SLOT_COUNT {
            let result = self.execute_statement(recorder, schema::build_read(distance)).await;
            recorder.parse_read(&result)?;
        }
        Some(())
    }

    async fn read_all_entries(&mut self, recorder: &mut Recorder<'_>) -> Option<Vec<Entry>> {
        let mut entries: Vec<Entry> = Vec::new();
        loop {
            // Pages overlap by one entry, which shows whether the database was replaced meanwhile.
            let previous = entries.pop();
            let read = schema::build_page_read(previous.map_or(0, |entry| entry.position));
            let rows = self.execute_statement(recorder, read).await.ok()?;
            let page: Option<Vec<_>> = rows.iter().map(schema::parse_entry).collect();
            let Some(page) = page.filter(|page| !page.is_empty() || previous.is_some()) else {
                recorder
                    .record_failure(&Failure::new_malformed("the list has invalid or no entries"));
                return None;
            };
            if previous.is_some() && page.first() != previous.as_ref() {
                let text = "LIST_REPLACED: the list changed between two pages".to_owned();
                recorder.record_failure(&Failure { outcome: Outcome::Failed, status: 200, text });
                return None;
            }
            entries.extend(page);
            if rows.len() < schema::READ_BACK_PAGE_ROWS {
                return Some(entries);
            }
        }
    }

    async fn execute_statement(
        &mut self,
        recorder: &mut Recorder<'_>,
        statement: serde_json::Value,
    ) -> StatementResult {
        let pipeline = Pipeline::from_statements(vec![statement]);
        let mut results = self.send_pipeline(&pipeline).await.statements;
        recorder.record_results(&results);
        results.remove(0)
    }
}
