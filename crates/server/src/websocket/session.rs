//! Reads a socket's messages in order, and keeps its token, streams and stored SQL.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tokio::io::AsyncBufRead;
use tokio::sync::{mpsc, watch};
use tungstenite::protocol::frame::coding::CloseCode;

use super::SocketContext;
use super::frames::{CloseReason, FrameReader, Received};
use super::messages::{
    ClientMessage, ErrorJson, SocketRequest, SqlSource, encode_hello_response, parse_message,
};
use super::outbox::{Outbox, Responder, ResponseSlot};
use super::pipeline::SqlWork;
use super::revocation::{MAX_WEIGHT_BYTES, SocketUsage, wait_until_revoked};
use super::stream::{Action, Command, Stream};
use crate::body::RequestBuffer;
use crate::budget::{OVERHEAD_BYTES, Reservation, attach_reservation};
use crate::error::ApiError;
use crate::limits::SOCKET_TIMEOUT;

const MAX_STREAM_COUNT: usize = 256;
const MAX_REFUSED_STREAM_COUNT: usize = 1024;
const MAX_STORED_SQL_COUNT: usize = 150;
/// `@libsql/client` stores 100 texts of up to 5,000 UTF-16 code units, and ignores a failure to store one.
/// A code unit takes up to 6 bytes in JSON.
const MAX_STORED_SQL_BYTES: usize = 3 << 20;
/// The memory of a stored text apart from its bytes.
const STORED_SQL_OVERHEAD_BYTES: usize = 256;

pub type NewStream = (Stream, mpsc::UnboundedReceiver<Command>);

struct StreamHandle {
    commands: mpsc::UnboundedSender<Command>,
    cursor_id: Option<i32>,
}

struct Message {
    bytes: Vec<u8>,
    reservation: Option<Reservation>,
}

/// What remains to be done for a request.
enum Dispatch {
    Confirm(&'static str),
    Queue(mpsc::UnboundedSender<Command>, Action),
    Refuse(ErrorJson),
}

pub struct Session {
    context: Arc<SocketContext>,
    outbox: Outbox,
    new_streams: futures::channel::mpsc::UnboundedSender<NewStream>,
    /// `None` until the first `hello`.
    token: Option<Arc<str>>,
    usage: watch::Sender<SocketUsage>,
    streams: HashMap<i32, StreamHandle>,
    /// The errors of the latest `open_stream` requests that failed. Clients report only the error of the statement
    /// that they send behind one.
    refused_streams: VecDeque<(i32, ErrorJson)>,
    stored_sql: HashMap<i32, Bytes>,
}

impl Session {
    pub fn new(
        context: Arc<SocketContext>,
        outbox: Outbox,
        new_streams: futures::channel::mpsc::UnboundedSender<NewStream>,
    ) -> Self {
        let (usage, streams, refused_streams, stored_sql) = Default::default();
        Self {
            context,
            outbox,
            new_streams,
            token: None,
            usage,
            streams,
            refused_streams,
            stored_sql,
        }
    }

    pub async fn read_messages(
        mut self,
        reader: &mut FrameReader<impl AsyncBufRead + Unpin>,
    ) -> Result<Infallible, CloseReason> {
        let hello = tokio::time::timeout(SOCKET_TIMEOUT, self.read_message(reader)).await;
        hello.map_err(|_| CloseReason::new(CloseCode::Policy, "timed out waiting for hello"))??;
        let (context, usage) = (self.context.clone(), self.usage.subscribe());
        let read_requests = async {
            loop {
                self.read_message(reader).await?;
                self.publish_usage();
            }
        };
        tokio::select! {
            biased;
            result = read_requests => result,
            error = wait_until_revoked(&context, usage) => {
                Err(CloseReason::new(CloseCode::Policy, error.0.message))
            }
        }
    }

    fn publish_usage(&self) {
        let stream_bytes = self.streams.values().map(|stream| match stream.cursor_id {
            Some(_) => MAX_WEIGHT_BYTES,
            None => OVERHEAD_BYTES,
        });
        let byte_count = stream_bytes.chain(self.stored_sql.values().map(Bytes::len)).sum();
        self.usage.send_if_modified(|usage| usage.update_weight(byte_count));
    }

    async fn read_message(
        &mut self,
        reader: &mut FrameReader<impl AsyncBufRead + Unpin>,
    ) -> Result<(), CloseReason> {
        let SocketContext { state, database, .. } = &*self.context;
        let mut buffer = match self.token {
            Some(_) => RequestBuffer::new(&state.budget, database),
            None => RequestBuffer::new_control(),
        };
        let slot = loop {
            reader.wait_for_input().await?;
            buffer.may_continue_transaction = *self.context.idle_transaction_count.borrow() > 0;
            let reception = async {
                loop {
                    match reader.receive_message(&mut buffer).await? {
                        Received::Message => break,
                        Received::Ping(payload) => self.reserve_slot().await.send_pong(payload),
                        Received::Pong => self.context.pong_count.send_modify(|count| *count += 1),
                    }
                    if !reader.is_in_message() {
                        return Ok(None);
                    }
                }
                Ok::<_, CloseReason>(Some(self.reserve_slot().await))
            };
            let refusal = async {
                let credential = self.usage.borrow().credential.clone();
                let Some(credential) = credential else { return pending().await };
                state.wait_until_refused(database, &credential).await
            };
            tokio::select! {
                biased;
                slot = reception => if let Some(slot) = slot? { break slot },
                error = refusal => return Err(CloseReason::new(CloseCode::Policy, error.0.message)),
            }
        };
        let (bytes, mut reservation) = buffer.into_parts();
        let (byte_count, has_stored_sql) = (bytes.len(), !self.stored_sql.is_empty());
        let parse = move || (parse_message(&bytes, has_stored_sql), bytes);
        let (content, bytes) = self.context.state.process_bytes(byte_count, parse).await;
        let content = content.map_err(|error| {
            CloseReason::new(CloseCode::Invalid, format!("the message is invalid: {error}"))
        })?;
        match content {
            ClientMessage::Hello { token } => {
                let result = self.context.client.check_safety();
                let result = result.and_then(|()| state.authenticate(&token, database));
                slot.send_message(encode_hello_response(
                    result.clone().map(drop).map_err(Into::into),
                ));
                let close_socket =
                    |error: ApiError| CloseReason::new(CloseCode::Policy, error.0.message);
                let credential = result.map_err(close_socket)?;
                self.usage.send_modify(|usage| usage.credential = Some(credential));
                self.token = Some(token.into());
            }
            ClientMessage::Request { request_id, request } => {
                // Only these requests keep their message, so only they need its reservation.
                if let SocketRequest::Sql { .. } | SocketRequest::OpenCursor { .. } = request
                    && reservation.is_none()
                    && self.token.is_some()
                {
                    reservation = Some(state.budget.reserve_request(database, byte_count).await?);
                }
                let responder = Responder { request_id, slot };
                match self.handle_request(request, Message { bytes, reservation })? {
                    Dispatch::Confirm(name) => responder.confirm_request(name),
                    Dispatch::Refuse(error) => responder.send_result(Err(error)),
                    // A stream stops receiving only when the socket is abandoned.
                    Dispatch::Queue(stream, action) => {
                        drop(stream.send(Command { action, responder }));
                    }
                }
            }
        }
        Ok(())
    }

    /// The unanswered requests may wait for the lock of a transaction whose COMMIT is behind them on this socket.
    async fn reserve_slot(&self) -> ResponseSlot {
        let SocketContext { state, database, idle_transaction_count, .. } = &*self.context;
        let reservation = async {
            drop(idle_transaction_count.subscribe().wait_for(|count| *count > 0).await);
            match state.budget.reserve_read_ahead(database) {
                Some(reservation) => reservation,
                None => pending().await,
            }
        };
        self.outbox.reserve_slot(reservation).await
    }

    fn handle_request(
        &mut self,
        request: SocketRequest,
        message: Message,
    ) -> Result<Dispatch, CloseReason> {
        let token = self.token.clone();
        let token =
            token.ok_or_else(|| CloseReason::from_violation("the first message is not hello"))?;
        let SocketContext { state, database, .. } = &*self.context;
        // `open_stream` is not refused: clients report only the error of the statement that they send behind it.
        if let SocketRequest::StoreSql { .. } = request
            && let Some(credential) = &self.usage.borrow().credential
            && let Err(error) =
                state.config.authenticator.revocations.check_credential(database, credential)
        {
            return Ok(Dispatch::Refuse(error.into()));
        }
        Ok(match request {
            SocketRequest::OpenStream { stream_id } => {
                let dispatch = self.open_stream(stream_id)?;
                self.refused_streams.retain(|(id, _)| *id != stream_id);
                if let Dispatch::Refuse(error) = &dispatch {
                    self.refused_streams.truncate(MAX_REFUSED_STREAM_COUNT - 1);
                    self.refused_streams.push_front((stream_id, error.clone()));
                }
                dispatch
            }
            SocketRequest::CloseStream { stream_id } => match self.streams.remove(&stream_id) {
                Some(stream) => Dispatch::Queue(stream.commands, Action::Close),
                None => Dispatch::Confirm("close_stream"),
            },
            SocketRequest::Sql { stream_id, source } => {
                self.queue_work(stream_id, None, source, message, token)
            }
            SocketRequest::OpenCursor { stream_id, cursor_id, source } => {
                if self.find_cursor(cursor_id).is_some() {
                    return Err(CloseReason::from_violation(format!("cursor {cursor_id} is open")));
                }
                self.queue_work(stream_id, Some(cursor_id), source, message, token)
            }
            SocketRequest::FetchCursor { cursor_id, max_count } => {
                match self.find_cursor(cursor_id) {
                    Some(stream) => Dispatch::Queue(
                        stream.commands.clone(),
                        Action::FetchCursor { max_count, token, arrival_time: Instant::now() },
                    ),
                    None => {
                        build_refusal("CURSOR_NOT_OPEN", format!("cursor {cursor_id} is not open"))
                    }
                }
            }
            SocketRequest::CloseCursor { cursor_id } => match self.find_cursor(cursor_id) {
                Some(stream) => {
                    stream.cursor_id = None;
                    Dispatch::Queue(stream.commands.clone(), Action::CloseCursor)
                }
                None => Dispatch::Confirm("close_cursor"),
            },
            SocketRequest::StoreSql { sql_id, sql_json } => {
                self.store_sql(sql_id, &message.bytes[sql_json])?
            }
            SocketRequest::CloseSql { sql_id } => {
                self.stored_sql.remove(&sql_id);
                Dispatch::Confirm("close_sql")
            }
        })
    }

    /// The owner learns of the stream with its first statement.
    fn open_stream(&mut self, stream_id: i32) -> Result<Dispatch, CloseReason> {
        if self.streams.contains_key(&stream_id) {
            return Err(CloseReason::from_violation(format!("stream {stream_id} is open")));
        }
        if self.streams.len() >= MAX_STREAM_COUNT {
            let message = format!("a socket may have at most {MAX_STREAM_COUNT} open streams");
            return Ok(build_refusal("TOO_MANY_STREAMS", message));
        }
        let SocketContext { state, database, .. } = &*self.context;
        let reservation =
            match state.socket_state_budget.reserve_socket_state(database, OVERHEAD_BYTES) {
                Ok(reservation) => reservation,
                Err(error) => return Ok(Dispatch::Refuse(error.into())),
            };
        let (commands, receiver) = mpsc::unbounded_channel();
        let stream = Stream::new(self.context.clone(), reservation);
        self.new_streams.unbounded_send((stream, receiver)).expect("streams outlive the session");
        self.streams.insert(stream_id, StreamHandle { commands, cursor_id: None });
        Ok(Dispatch::Confirm("open_stream"))
    }

    /// Stored SQL is resolved now, since its id may be reused before the stream reaches the request.
    fn queue_work(
        &mut self,
        stream_id: i32,
        cursor_id: Option<i32>,
        source: SqlSource,
        message: Message,
        token: Arc<str>,
    ) -> Dispatch {
        let Some(stream) = self.streams.get_mut(&stream_id) else {
            return match self.refused_streams.iter().find(|(id, _)| *id == stream_id) {
                Some((_, error)) => Dispatch::Refuse(error.clone()),
                None => build_refusal("STREAM_NOT_OPEN", format!("stream {stream_id} is not open")),
            };
        };
        if stream.cursor_id.is_some() {
            return build_refusal("STREAM_BUSY", format!("stream {stream_id} has an open cursor"));
        }
        stream.cursor_id = cursor_id;
        // The owner reports an unknown id as an error of its statement.
        let stored_sql = self.stored_sql.iter().filter(|(id, _)| source.sql_ids.contains(id));
        let work = Box::new(SqlWork {
            stored_sql: stored_sql.map(|(id, sql)| (*id, sql.clone())).collect(),
            message: message.bytes,
            source,
            is_cursor: cursor_id.is_some(),
            reservation: message.reservation,
        });
        let action = Action::Execute { work, token, start_time: Instant::now() };
        Dispatch::Queue(stream.commands.clone(), action)
    }

    fn find_cursor(&mut self, cursor_id: i32) -> Option<&mut StreamHandle> {
        self.streams.values_mut().find(|stream| stream.cursor_id == Some(cursor_id))
    }

    fn store_sql(&mut self, sql_id: i32, sql: &[u8]) -> Result<Dispatch, CloseReason> {
        if self.stored_sql.contains_key(&sql_id) {
            return Err(CloseReason::from_violation(format!("sql_id {sql_id} is in use")));
        }
        let stored_bytes = self.stored_sql.values().map(Bytes::len).sum::<usize>() + sql.len();
        if self.stored_sql.len() >= MAX_STORED_SQL_COUNT || stored_bytes > MAX_STORED_SQL_BYTES {
            let message = format!(
                "a socket may store at most {MAX_STORED_SQL_COUNT} SQL texts, of \
                 {MAX_STORED_SQL_BYTES} bytes in all"
            );
            return Ok(build_refusal("SQL_STORE_TOO_MANY", message));
        }
        // A client may ignore a refusal, so it gets a closed socket, and stores its texts again on the next one.
        let SocketContext { state, database, .. } = &*self.context;
        let byte_count = sql.len() + STORED_SQL_OVERHEAD_BYTES;
        let reservation = state.socket_state_budget.reserve_socket_state(database, byte_count)?;
        self.stored_sql.insert(sql_id, attach_reservation(sql.to_vec(), reservation));
        Ok(Dispatch::Confirm("store_sql"))
    }
}

fn build_refusal(code: &str, message: String) -> Dispatch {
    Dispatch::Refuse(ErrorJson::new(code, &message))
}
