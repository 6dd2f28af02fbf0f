//! Revokes a token that has an open transaction, and a write that waits for the write lock.

use std::time::Duration;

use futures::future::join;
use rand::RngExt;
use serde_json::Value;

use super::pipeline::{Failure, Pipeline, parse_status};
use super::session::{Recorder, Session};
use crate::{Action, Entry, OperationKind, Outcome, Rule};

const MAX_REVOCATION_DELAY_MS: u64 = 30;

impl Session<'_> {
    pub async fn run_revocation(&mut self) -> Outcome {
        let mut recorder = self.begin_operation(OperationKind::Revocation, Vec::new());
        if let Err(failure) = self.revoke_token_in_use(&recorder).await {
            recorder.record_failure(&failure);
        }
        recorder.complete_operation()
    }

    async fn revoke_token_in_use(&mut self, recorder: &Recorder<'_>) -> Result<(), Failure> {
        let mut token_session = self.workload.start_session(self.client, self.database);
        token_session.token = Some(self.issue_token().await?);
        let (mut reader_baton, mut writer_baton) = (None, None);
        token_session.begin_transaction("BEGIN", &mut reader_baton).await.ok();
        self.begin_transaction("BEGIN IMMEDIATE", &mut writer_baton).await.ok();

        let revocation = async {
            let result = self.revoke_tokens().await;
            self.close_stream(writer_baton).await;
            result
        };
        let write = token_session.append_entries(OperationKind::Write);
        let ((_, written_entries), last_entry) = join(write, revocation).await;
        if let (Some(written), Ok(Some(last))) = (written_entries.first(), &last_entry)
            && written.position > last.position
        {
            let description =
                format!("the token committed {written} after its revocation at {last}");
            recorder.record_anomaly(Rule::Revocation, description);
        }

        if last_entry.is_ok() && reader_baton.is_some() {
            let mut read = Pipeline::from_statements(vec![self.build_read()]);
            read.baton = reader_baton.clone();
            if token_session.send_pipeline(&read).await.statements[0].is_ok() {
                let description = "the token's transaction answered a read after its revocation";
                recorder.record_anomaly(Rule::Revocation, description.to_owned());
            }
        }
        self.close_stream(reader_baton).await;
        last_entry.map(drop)
    }

    async fn issue_token(&mut self) -> Result<String, Failure> {
        let request = self.build_request(Action::IssueToken);
        let body = parse_status(self.client.send_request(request).await)?;
        let body: Value = serde_json::from_slice(&body).unwrap_or_default();
        let token = body["token"].as_str().map(str::to_owned);
        token.ok_or_else(|| Failure::new_malformed("the response has no token"))
    }

    /// Returns the last entry after the acknowledgment, if it can be read.
    async fn revoke_tokens(&mut self) -> Result<Option<Entry>, Failure> {
        let delay_ms = self.random.random_range(0..MAX_REVOCATION_DELAY_MS);
        self.client.sleep(Duration::from_millis(delay_ms)).await;
        let request = self.build_request(Action::RevokeTokens);
        parse_status(self.client.send_request(request).await)?;
        Ok(self.read_last_entry().await.ok())
    }
}
