//! The calling side: connections that open on demand, each with many calls in flight.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use async_trait::async_trait;
use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::connection::{ConnectionKind, FrameReader, run_connection};
use crate::dial::Dialer;
use crate::frame::{
    Frame, FrameKind, MAX_MESSAGE_BYTES, MAX_SMALL_MESSAGE_BYTES, check_length, get_message_length,
};
use crate::{Lane, Message, PeerKey, Transport, TransportError};

type CallResult = Result<Frame, TransportError>;

/// `Transport` over TCP and TLS. Its connections close when its `Runtime` is cancelled.
#[derive(Clone)]
pub struct TcpTransport(Arc<Client>);

struct Client {
    runtime: Runtime,
    dialer: Dialer,
    /// By `ConnectionKind` and address. A connection is entered before it is established, so that
    /// concurrent calls share one attempt, and is removed before its calls are failed.
    connections: [Mutex<HashMap<String, Arc<Connection>>>; 3],
}

struct Connection {
    send_queue: mpsc::Sender<Frame>,
    calls: Mutex<CallTable>,
}

#[derive(Default)]
struct CallTable {
    next_call_id: u64,
    reply_senders: HashMap<u64, oneshot::Sender<CallResult>>,
}

impl TcpTransport {
    /// Connections originate from `listen_ip`, unless it is the unspecified address.
    pub fn new(runtime: Runtime, key: &PeerKey, listen_ip: IpAddr) -> Self {
        let dialer = Dialer { key: key.clone(), local_ip: listen_ip };
        Self(Arc::new(Client { runtime, dialer, connections: Default::default() }))
    }

    /// Returns whether a node with the same key completes a handshake at `address`.
    pub async fn is_peer_listening(&self, address: &str) -> bool {
        self.0.dialer.connect(address, ConnectionKind::Control).await.is_ok()
    }
}

#[async_trait]
impl Transport for TcpTransport {
    async fn call(
        &self,
        address: &str,
        lane: Lane,
        request: Message,
    ) -> Result<Message, TransportError> {
        let length = get_message_length(&request);
        check_length(length, MAX_MESSAGE_BYTES).map_err(TransportError::Failed)?;
        let kind = match lane {
            _ if length > MAX_SMALL_MESSAGE_BYTES => ConnectionKind::Bulk,
            Lane::Control => ConnectionKind::Control,
            Lane::Data => ConnectionKind::Data,
        };
        let mut reply = self.0.send_call(address, kind, FrameKind::Request, request).await?;
        if reply.kind == FrameKind::DeferredReply {
            let fetch = self.0.send_call(
                address,
                ConnectionKind::Bulk,
                FrameKind::FetchReply,
                reply.message,
            );
            // The request was delivered, so `Refused` would be wrong.
            reply = fetch.await.map_err(|error| {
                TransportError::Failed(format!("cannot fetch the reply from {address}: {error}"))
            })?;
        }
        match reply.kind {
            FrameKind::Reply => Ok(reply.message),
            _ => Err(TransportError::Failed(String::from_utf8_lossy(&reply.message.body).into())),
        }
    }
}

impl Client {
    async fn send_call(
        self: &Arc<Self>,
        address: &str,
        connection_kind: ConnectionKind,
        kind: FrameKind,
        message: Message,
    ) -> CallResult {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let call = self.register_call(address, connection_kind, reply_sender);
        // If the queue is closed, the cause arrives as the reply.
        let _ = call.connection.send_queue.send(Frame { kind, call_id: call.id, message }).await;
        reply_receiver.await.unwrap_or_else(|_| Err(create_stopped_error()))
    }

    fn register_call(
        self: &Arc<Self>,
        address: &str,
        kind: ConnectionKind,
        reply_sender: oneshot::Sender<CallResult>,
    ) -> PendingCall {
        let mut connections = self.connections[kind as usize].lock();
        if let Some(connection) = connections.get(address) {
            return connection.add_call(reply_sender);
        }
        let (send_queue, queued_frames) = kind.create_send_queue();
        let connection = Arc::new(Connection { send_queue, calls: Mutex::default() });
        let call = connection.add_call(reply_sender);
        connections.insert(address.to_owned(), connection.clone());
        drop(connections);
        let task = ConnectionTask {
            client: self.clone(),
            address: address.to_owned(),
            kind,
            connection,
            error: create_stopped_error(),
        };
        self.runtime.spawn(kind.get_pool(), async move {
            // It outlives the request that has opened it.
            flotilla_runtime::set_work_subject(None);
            task.run(queued_frames).await
        });
        call
    }
}

fn create_stopped_error() -> TransportError {
    TransportError::Failed("this node has stopped".into())
}

impl Connection {
    fn add_call(self: &Arc<Self>, reply_sender: oneshot::Sender<CallResult>) -> PendingCall {
        let mut calls = self.calls.lock();
        let id = calls.next_call_id;
        calls.next_call_id += 1;
        calls.reply_senders.insert(id, reply_sender);
        PendingCall { connection: self.clone(), id }
    }

    async fn receive_replies(&self, mut reader: FrameReader) -> io::Result<Infallible> {
        loop {
            let frame = reader.read_frame().await?;
            let reply_sender = self.calls.lock().reply_senders.remove(&frame.call_id);
            if let Some(reply_sender) = reply_sender {
                drop(reply_sender.send(Ok(frame)));
            } else if frame.kind == FrameKind::DeferredReply {
                // If the queue is full, the server discards the reply after a timeout.
                drop(self.send_queue.try_send(Frame { kind: FrameKind::DiscardReply, ..frame }));
            }
        }
    }
}

/// Removes a call from its connection's table when the caller's future is dropped.
struct PendingCall {
    connection: Arc<Connection>,
    id: u64,
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        self.connection.calls.lock().reply_senders.remove(&self.id);
    }
}

/// Owns a connection. When it ends or is cancelled, the pending calls fail with `error`.
struct ConnectionTask {
    client: Arc<Client>,
    address: String,
    kind: ConnectionKind,
    connection: Arc<Connection>,
    error: TransportError,
}

impl ConnectionTask {
    async fn run(mut self, mut queued_frames: mpsc::Receiver<Frame>) {
        self.error = match self.client.dialer.connect(&self.address, self.kind).await {
            Ok(stream) => {
                let receive_frames = |reader| self.connection.receive_replies(reader);
                let error =
                    run_connection(stream, self.kind, &mut queued_frames, receive_frames).await;
                TransportError::Failed(format!("{}: {error}", self.address))
            }
            Err(error) => error,
        };
    }
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        self.client.connections[self.kind as usize].lock().remove(&self.address);
        let calls = std::mem::take(&mut self.connection.calls.lock().reply_senders);
        for reply_sender in calls.into_values() {
            drop(reply_sender.send(Err(self.error.clone())));
        }
    }
}
