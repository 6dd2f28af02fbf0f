//! Executes the requests of one WebSocket stream in order, as pipelines that share a baton.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_engine::{CursorPosition, Endpoint, SqlOptions};
use flotilla_node::{Credential, ErrorCode, Operation, Request};
use serde_json::value::RawValue;
use tokio::sync::mpsc;
use tokio::time::{timeout, timeout_at};

use super::SocketContext;
use super::cursor::Cursor;
use super::messages::{ErrorJson, JsonText, RequestResult};
use super::outbox::Responder;
use super::pipeline::{
    PipelineOutcome, SqlWork, decode_cursor, decode_pipeline, encode_close_pipeline,
    find_interruption, is_in_transaction, may_begin_transaction,
};
use crate::budget::{Reservation, attach_reservation};
use crate::clients::{SocketClient, django};
use crate::cursor::CursorReader;
use crate::error::ApiError;
use crate::exporter::Interface;

/// Bounds the wait for a client that does not answer a ping.
const PONG_TIMEOUT: Duration = Duration::from_secs(1);
/// A request of a closed socket has this long to return the baton with which its stream can be closed.
const ABANDONED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub enum Action {
    /// `token` is that of the last `hello` before the request.
    Execute {
        work: Box<SqlWork>,
        token: Arc<str>,
        start_time: Instant,
    },
    FetchCursor {
        max_count: u32,
        token: Arc<str>,
        arrival_time: Instant,
    },
    CloseCursor,
    Close,
}

pub struct Command {
    pub action: Action,
    pub responder: Responder,
}

pub struct Stream {
    context: Arc<SocketContext>,
    /// The owner's baton, and the credential with which the stream can be closed.
    baton: Option<(Box<RawValue>, Credential)>,
    /// Why the stream is unusable. Its transaction is lost or in an unknown state, so a further
    /// statement could be committed without the ones before it.
    failure: Option<ErrorJson>,
    /// Why the server has refused statements, such as a BEGIN, on which the requests behind them may depend.
    interruption: Option<&'static str>,
    cursor: Option<Cursor>,
    has_cursor_timed_out: bool,
    django_check: django::StreamCheck,
    /// The last token that the owner has accepted with a confirmation, and a time before that request was sent.
    checked_token: Option<(Arc<str>, Instant)>,
    _reservation: Reservation,
}

impl Stream {
    pub fn new(context: Arc<SocketContext>, reservation: Reservation) -> Self {
        Self {
            context,
            baton: None,
            failure: None,
            interruption: None,
            cursor: None,
            has_cursor_timed_out: false,
            django_check: django::StreamCheck::default(),
            checked_token: None,
            _reservation: reservation,
        }
    }

    /// Runs until `Action::Close` or the end of the socket, and then closes the owner's stream.
    pub async fn run_commands(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut next_command = commands.recv().await;
        while let Some(Command { action, responder }) = next_command {
            if self.context.abandonment.is_cancelled() {
                break;
            }
            next_command = commands.try_recv().ok();
            match action {
                Action::Execute { work, token, start_time } => {
                    if next_command.is_none() && self.may_close_unseen(&work) {
                        next_command =
                            Box::pin(self.receive_sent_command(&mut commands, &responder)).await;
                    }
                    // Clients send `close_stream` without waiting, so one pipeline can do both.
                    let is_last =
                        matches!(next_command, Some(Command { action: Action::Close, .. }));
                    // Boxed, so that an idle stream does not keep the memory of this future.
                    let execution = Box::pin(self.execute_work(work, &token, is_last, start_time));
                    responder.send_result(execution.await);
                }
                Action::FetchCursor { max_count, token, arrival_time } => {
                    let fetch = Box::pin(self.fetch_entries(max_count, token, arrival_time));
                    responder.send_result(fetch.await);
                }
                Action::CloseCursor => {
                    (self.cursor, self.has_cursor_timed_out) = (None, false);
                    responder.confirm_request("close_cursor");
                }
                Action::Close => {
                    self.cursor = None;
                    Box::pin(self.close_on_owner()).await;
                    return responder.confirm_request("close_stream");
                }
            }
            if next_command.is_none() {
                next_command = self.wait_for_command(&mut commands).await;
            }
        }
        self.cursor = None;
        Box::pin(self.close_on_owner()).await;
    }

    /// Returns whether `work` must be refused if a `close_stream` is on its way behind it.
    fn may_close_unseen(&self, work: &SqlWork) -> bool {
        self.context.client == SocketClient::JavaScript
            && self.baton.is_none()
            && work.prepares_later_statements()
    }

    /// Returns the next command, if the client has sent it without waiting for a response. It then precedes the pong.
    async fn receive_sent_command(
        &self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
        responder: &Responder,
    ) -> Option<Command> {
        let mut pong_count = self.context.pong_count.subscribe();
        responder.slot.send_ping();
        tokio::select! {
            biased;
            command = commands.recv() => command,
            _ = timeout(PONG_TIMEOUT, pong_count.changed()) => commands.try_recv().ok(),
        }
    }

    async fn wait_for_command(
        &mut self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Option<Command> {
        if !self.has_transaction() {
            return self.receive_command(commands).await;
        }
        self.context.idle_transaction_count.send_modify(|count| *count += 1);
        let command = self.receive_command(commands).await;
        self.context.idle_transaction_count.send_modify(|count| *count -= 1);
        command
    }

    async fn receive_command(
        &mut self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Option<Command> {
        if let Some(deadline) = self.cursor.as_ref().and_then(Cursor::get_deadline) {
            // Boxed, so that the timer does not enlarge each idle stream.
            match Box::pin(timeout_at(deadline, commands.recv())).await {
                Ok(command) => return command,
                Err(_) => Box::pin(self.move_cursor_to_socket_state()).await,
            }
        }
        commands.recv().await
    }

    /// Frees the request buffers that a slowly read cursor holds. It is discarded if it does not fit.
    async fn move_cursor_to_socket_state(&mut self) {
        let Some(Cursor { entries, open_time, .. }) = &mut self.cursor else { return };
        let SocketContext { state, database, .. } = &*self.context;
        // A slice would keep the fetched entries and the reservation.
        let remainder = std::mem::take(entries);
        let copy = state.process_bytes(remainder.len(), move || remainder.to_vec()).await;
        match state.socket_state_budget.hold_response(database, copy.into()) {
            Ok(copy) => (*entries, *open_time) = (copy, None),
            Err(_) => (self.cursor, self.has_cursor_timed_out) = (None, true),
        }
    }

    async fn execute_work(
        &mut self,
        work: Box<SqlWork>,
        token: &Arc<str>,
        closes_stream: bool,
        start_time: Instant,
    ) -> RequestResult {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if self.context.client == SocketClient::Python && work.source.request_type == "execute" {
            self.django_check.check_statement(|| work.find_short_text())?;
        }
        let is_cursor = work.is_cursor;
        // A cursor request cannot close its stream.
        let closes_stream = closes_stream && !is_cursor;
        // A request inside a transaction may rely on an earlier confirmation.
        let check_time = (is_cursor && !self.has_transaction()).then(Instant::now);
        let outcome = self.send_pipeline(work, token, closes_stream).await;
        let metrics = &self.context.state.metrics;
        metrics.record_request(Interface::WebSocket, start_time.elapsed(), outcome.as_ref().err());
        let (result, reader) = match outcome {
            Ok(result) => result,
            Err(error) => {
                self.record_failure(&error.0.message);
                if let Some((baton, _)) = &self.baton {
                    Box::pin(self.abort_transaction(baton)).await;
                }
                return Err(error.into());
            }
        };
        if self.baton.is_none() && !closes_stream {
            self.record_failure("the database's owner closed it and rolled back its transaction");
        }
        // Any later request may have been sent before its client saw the interruption. An aborted transaction
        // refuses them by itself, and lets its ROLLBACK succeed.
        if let Some(cause) = self.interruption
            && !self.has_transaction()
        {
            self.record_failure(cause);
            Box::pin(self.close_on_owner()).await;
        }
        let result = result?;
        if !is_cursor {
            return Ok(result.into());
        }
        self.load_entries(vec![result], reader).await?;
        self.checked_token = check_time.map(|time| (token.clone(), time));
        Ok(JsonText::from_type("open_cursor"))
    }

    fn has_transaction(&self) -> bool {
        self.baton.as_ref().is_some_and(|(baton, _)| is_in_transaction(baton))
    }

    fn record_failure(&mut self, cause: &str) {
        let message = format!("the stream is closed, so this request was not executed: {cause}");
        self.failure = Some(ApiError::new(ErrorCode::StreamExpired, message).into());
    }

    async fn send_pipeline(
        &mut self,
        work: Box<SqlWork>,
        token: &str,
        closes_stream: bool,
    ) -> Result<(Result<Bytes, ErrorJson>, Option<(CursorReader, Credential)>), ApiError> {
        let SocketContext { state, database, .. } = &*self.context;
        let credential = state.authenticate(token, database)?;
        let (result_index, stored_bytes) = (work.stored_sql.len(), work.get_stored_bytes());
        let sql_reservation = match stored_bytes {
            0 => None,
            _ => Some(state.budget.reserve_request(database, stored_bytes).await?),
        };
        let baton = self.baton.as_ref().map(|(baton, _)| baton.clone());
        let byte_count = work.message.len() + stored_bytes;
        let is_cursor = work.is_cursor;
        let has_transaction = self.has_transaction();
        let encode = move || {
            let body = work.encode_body(baton.as_deref(), closes_stream);
            let needs_baton = has_transaction || (!closes_stream && may_begin_transaction(&body));
            (attach_reservation(body, (work.reservation, sql_reservation)), needs_baton)
        };
        let (body, needs_baton) = state.process_bytes(byte_count, encode).await;
        let endpoint = if is_cursor { Endpoint::Cursor } else { Endpoint::Pipeline };
        let (body, position) =
            self.execute_request(credential.clone(), endpoint, body, needs_baton).await?;
        let reader = position.map(|position| {
            (CursorReader::new(state.clone(), database.clone(), position), credential.clone())
        });
        let byte_count = body.len();
        let decode = move || match is_cursor {
            true => (decode_cursor(&body), find_interruption(&body)),
            false => (decode_pipeline(&body, result_index), find_interruption(&body)),
        };
        let (outcome, interruption) = state.process_bytes(byte_count, decode).await;
        self.interruption = self.interruption.or(interruption);
        let PipelineOutcome { baton, result } =
            outcome.ok_or_else(ApiError::from_unexpected_reply)?;
        self.baton = baton.map(|baton| (baton, credential));
        Ok((result, reader))
    }

    /// With `needs_baton`, a closed socket still awaits the response, so that it can roll back.
    async fn execute_request(
        &self,
        credential: Credential,
        endpoint: Endpoint,
        body: Bytes,
        needs_baton: bool,
    ) -> Result<(Bytes, Option<CursorPosition>), ApiError> {
        let options =
            SqlOptions { allows_streaming: endpoint == Endpoint::Cursor, ..endpoint.into() };
        let request =
            Request::new(self.context.database.clone(), credential, Operation::Sql(options));
        let abandonment = async {
            self.context.abandonment.wait_until_cancelled().await;
            tokio::time::sleep(ABANDONED_REQUEST_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            result = self.context.state.execute_sql(Request { body, ..request }) => result,
            // The owner would give a transaction's request its statement timeout anyway.
            () = abandonment, if !needs_baton => {
                Err(ApiError::new(ErrorCode::OutcomeUnknown, "the socket has closed"))
            }
        }
    }

    /// Reads on until `chunks` end with a whole line, and makes them the cursor's entries.
    async fn load_entries(
        &mut self,
        mut chunks: Vec<Bytes>,
        reader: Option<(CursorReader, Credential)>,
    ) -> Result<(), ApiError> {
        let SocketContext { state, database, .. } = &*self.context;
        let reader = match reader {
            Some((reader, credential)) => reader.complete_lines(&mut chunks, &credential).await,
            None => None,
        };
        let byte_count = chunks.iter().map(Bytes::len).sum();
        let mut cursor = state.process_bytes(byte_count, move || Cursor::from_lines(&chunks)).await;
        cursor.entries = state.budget.hold_response(database, cursor.entries)?;
        cursor.reader = reader;
        self.cursor = Some(cursor);
        Ok(())
    }

    /// The entries are on this node, and only the owner knows whether `token` is revoked. Clients send fetches without
    /// waiting, so one check serves all that have arrived before it.
    async fn fetch_entries(
        &mut self,
        max_count: u32,
        token: Arc<str>,
        arrival_time: Instant,
    ) -> RequestResult {
        let SocketContext { state, database, .. } = &*self.context;
        let credential = state.authenticate(&token, database)?;
        let is_checked = matches!(&self.checked_token, Some((text, time)) if *text == token && *time > arrival_time);
        if self.cursor.is_some() && !is_checked && !matches!(credential, Credential::Admin) {
            let check_time = Instant::now();
            let request =
                Request::new(database.clone(), credential.clone(), Operation::CheckCursorAccess);
            state.execute_as_client(request).await?;
            self.checked_token = Some((token, check_time));
        }
        if let Some(cursor) =
            self.cursor.take_if(|cursor| cursor.entries.is_empty() && cursor.reader.is_some())
            && let Some(reader) = cursor.reader
        {
            self.load_entries(Vec::new(), Some((reader, credential))).await?;
        }
        if self.has_cursor_timed_out {
            let message =
                "the cursor's batch was executed, but its entries were not fetched in time";
            return Err(ApiError::new(ErrorCode::OutcomeUnknown, message).into());
        }
        let build_error = || ApiError::new(ErrorCode::CursorNotOpen, "the cursor failed to open");
        Ok(self.cursor.as_mut().ok_or_else(build_error)?.fetch_entries(max_count))
    }

    async fn close_on_owner(&mut self) {
        if let Some((baton, credential)) = self.baton.take() {
            let body = encode_close_pipeline(&baton);
            if self.execute_request(credential, Endpoint::Pipeline, body, false).await.is_err() {
                self.abort_transaction(&baton).await;
            }
        }
    }

    /// Frees the write lock. If this fails, the owner's transaction timeout does.
    async fn abort_transaction(&self, baton: &RawValue) {
        if let Ok(baton) = serde_json::from_str(baton.get()) {
            self.context.state.abort_transaction(self.context.database.clone(), baton).await;
        }
    }
}
