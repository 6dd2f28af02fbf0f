//! One Hrana stream, which keeps a transaction open between statements.

use anyhow::{Context, Result, anyhow, ensure};
use flotilla_format::DatabaseName;
use flotilla_sqlite::lexer::Lexer;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::paste::may_contain_begin;
use super::stream_state::StreamState;
use crate::commands::api::{ApiClient, ApiError};
use crate::commands::exit::Failure;

#[derive(Deserialize)]
struct PipelineResponse {
    baton: Option<String>,
    results: (StreamResult, StreamResult),
}

#[derive(Deserialize)]
struct StreamResult {
    response: Option<StreamResponse>,
    error: Option<ApiError>,
}

#[derive(Deserialize)]
struct StreamResponse {
    result: Option<StatementResult>,
    is_autocommit: Option<bool>,
}

#[derive(Default, Deserialize)]
pub struct StatementResult {
    pub cols: Vec<Column>,
    pub rows: Vec<Vec<SqlValue>>,
    pub affected_row_count: u64,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: Option<String>,
}

/// `value` stays raw, so that a float is printed as the node sent it.
#[derive(Deserialize)]
pub struct SqlValue {
    #[serde(rename = "type")]
    pub kind: String,
    pub value: Option<Box<RawValue>>,
    pub base64: Option<String>,
}

pub struct Session {
    client: ApiClient,
    path: String,
    baton: Option<String>,
    is_in_transaction: bool,
    /// Whether an error has ended or prevented a transaction. Its further statements may still arrive, and must not autocommit.
    needs_rollback: bool,
    state: StreamState,
    /// Whether the stream may lack some of the pragmas of `state`.
    needs_pragmas: bool,
}

fn is_commit(sql: &str) -> bool {
    let mut lexer = Lexer::new(sql);
    lexer.accept(&["COMMIT", "END"]) && !lexer.any(|token| token.is_any(&["BEGIN", "SAVEPOINT"]))
}

fn is_rollback(sql: &str) -> bool {
    let mut lexer = Lexer::new(sql);
    lexer.accept(&["ROLLBACK"]) && !lexer.any(|token| token.is_any(&["TO", "BEGIN", "SAVEPOINT"]))
}

impl Session {
    pub fn new(client: ApiClient, database: &DatabaseName) -> Self {
        let path = format!("db/{database}/v3/pipeline");
        Self {
            client,
            path,
            baton: None,
            is_in_transaction: false,
            needs_rollback: false,
            state: StreamState::default(),
            needs_pragmas: false,
        }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    pub fn needs_rollback(&self) -> bool {
        self.needs_rollback
    }

    /// Refuses all statements until a `ROLLBACK`.
    pub fn require_rollback(&mut self) {
        self.needs_rollback = true;
    }

    pub async fn execute_statement(
        &mut self,
        sql: &str,
        argument: Option<&str>,
    ) -> Result<StatementResult> {
        if self.needs_rollback {
            ensure!(
                is_rollback(sql),
                "the statement was not run, since an earlier error may have ended or prevented its transaction; enter ROLLBACK to continue"
            );
            self.needs_rollback = false;
            if !self.is_in_transaction {
                // A `COMMIT` with an unknown outcome must not seem to be undone.
                eprintln!("No transaction was open.");
                return Ok(StatementResult::default());
            }
        }
        // It is set first, since Ctrl-C drops this future.
        self.needs_rollback = !(is_rollback(sql) || is_commit(sql))
            && (self.is_in_transaction || may_contain_begin(sql));
        let result = self.send_with_pragmas(sql, argument).await;
        self.needs_rollback &= result.is_err() && !self.is_in_transaction;
        result
    }

    /// Runs `sql` with the pragmas of all earlier statements, also if their stream has been lost.
    async fn send_with_pragmas(
        &mut self,
        sql: &str,
        argument: Option<&str>,
    ) -> Result<StatementResult> {
        if self.needs_pragmas {
            for pragma in self.state.pragmas.clone() {
                // The pragma writes nothing, so its outcome is not the statement's.
                self.send_statement(&pragma, None).await.map_err(|error| {
                    anyhow!(
                        "the statement was not run, since {pragma:?} could not be restored: {}",
                        error.root_cause()
                    )
                })?;
            }
            self.needs_pragmas = false;
        }
        let result = self.send_statement(sql, argument).await?;
        self.state.record_statement(sql, self.is_in_transaction);
        Ok(result)
    }

    async fn send_statement(
        &mut self,
        sql: &str,
        argument: Option<&str>,
    ) -> Result<StatementResult> {
        let arguments =
            Vec::from_iter(argument.map(|text| json!({ "type": "text", "value": text })));
        let request = json!({
            "baton": self.baton,
            "requests": [
                { "type": "execute", "stmt": { "sql": sql, "args": arguments } },
                { "type": "get_autocommit" },
            ],
        });
        let response = self.client.post_json(&self.path, &request).await;
        let PipelineResponse { baton, results: (execution, autocommit) } =
            response.map_err(|error| self.abandon_stream(error))?;
        self.baton = baton;
        if self.baton.is_none() {
            // The node has ended the stream, and its error says so.
            (self.needs_pragmas, self.state.has_temporary_objects) = (true, false);
        }
        // A stream whose transaction has timed out still waits for a ROLLBACK.
        let is_autocommit = autocommit.response.and_then(|response| response.is_autocommit);
        let is_open =
            self.baton.is_some() && is_autocommit.map_or(self.is_in_transaction, |value| !value);
        let was_open = std::mem::replace(&mut self.is_in_transaction, is_open);
        match execution.error {
            Some(error) if error.code == "OUTCOME_UNKNOWN" => {
                Err(error).context(Failure::OutcomeUnknown)
            }
            Some(error) if was_open && !is_open => {
                Err(error).context("the transaction was rolled back")
            }
            Some(error) => Err(error.into()),
            None => execution
                .response
                .and_then(|response| response.result)
                .context("the response has no result"),
        }
    }

    /// Forgets the stream after `error`, because its baton may have been consumed.
    pub fn abandon_stream(&mut self, error: anyhow::Error) -> anyhow::Error {
        self.needs_pragmas = true;
        let error = match self.baton.take() {
            Some(_) => {
                error.context("last_insert_rowid(), changes() and pending pragmas are reset")
            }
            None => error,
        };
        let error = match std::mem::take(&mut self.state.has_temporary_objects) {
            true => error.context("the temporary tables, views and triggers are lost"),
            false => error,
        };
        match std::mem::take(&mut self.is_in_transaction) {
            true => error.context(
                "the transaction is abandoned, and keeps its lock until its statement has ended",
            ),
            false => error,
        }
    }

    /// Rolls back an open transaction. If this fails, the transaction times out instead.
    pub async fn close_stream(self) {
        if self.is_in_transaction {
            let request = json!({ "baton": self.baton, "requests": [{ "type": "close" }] });
            drop(self.client.post_json::<Value>(&self.path, &request).await);
        }
    }
}
