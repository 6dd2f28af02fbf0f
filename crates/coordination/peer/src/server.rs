//! The serving side: accepts connections and runs each request in a task of its own.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::connection::{ConnectionKind, FrameReader, prepare_socket, run_connection};
use crate::frame::{Frame, FrameKind, MAX_MESSAGE_BYTES, check_length, get_message_length};
use crate::key::require_version;
use crate::{Message, MessageHandler, PeerKey};

/// Three connections from each of 1,000 nodes, with room for their replacements.
const MAX_CONNECTION_COUNT: usize = 8192;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A connection is not read while its unanswered requests have this size. That stops the requests of all
/// databases, so it must exceed what a node's client port admits. The handler bounds the bodies that it keeps.
pub const MAX_PENDING_BYTES: usize = 1 << 30;
/// The memory of a request's task, which counts towards `MAX_PENDING_BYTES`.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;
const DEFERRED_REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves `handler` on `listener` in the background, until `runtime` is cancelled.
pub fn serve_peers(
    runtime: &Runtime,
    listener: std::net::TcpListener,
    key: &PeerKey,
    handler: Arc<dyn MessageHandler>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let server = Arc::new(Server {
        runtime: runtime.clone(),
        key: key.clone(),
        handler,
        deferred_replies: Mutex::default(),
    });
    // Client load must not delay a new control connection.
    runtime.spawn(Pool::Log, async move {
        let listener = TcpListener::from_std(listener).expect("epoll accepts the peer listener");
        server.accept_connections(listener).await;
    });
    Ok(())
}

struct Server {
    runtime: Runtime,
    key: PeerKey,
    handler: Arc<dyn MessageHandler>,
    /// Large replies to small requests, by ticket, until the client fetches them on its bulk
    /// connection. Dropping the sender releases the request's task.
    deferred_replies: Mutex<HashMap<Bytes, (Message, oneshot::Sender<Infallible>)>>,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        while let Ok(permit) = connection_permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let server = self.clone();
                    self.runtime.spawn(Pool::Log, async move {
                        let Err(error) = server.assign_connection(socket).await;
                        tracing::debug!(%address, %error, "a peer connection has ended");
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Reads the preamble, and serves the connection on the pool of its kind.
    async fn assign_connection(self: Arc<Self>, mut socket: TcpStream) -> io::Result<Infallible> {
        let mut preamble = [0; 6];
        timeout(HANDSHAKE_TIMEOUT, socket.read_exact(&mut preamble)).await??;
        let kind = (ConnectionKind::ALL.into_iter().find(|kind| kind.get_preamble() == preamble))
            .ok_or_else(|| io::Error::other("unknown protocol"))?;
        let socket = socket.into_std()?;
        self.runtime.run_on(kind.get_pool(), self.clone().serve_connection(socket, kind)).await
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        kind: ConnectionKind,
    ) -> io::Result<Infallible> {
        let socket = prepare_socket(TcpStream::from_std(socket)?)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.key.acceptor.accept(socket)).await??;
        require_version(stream.get_ref().1)?;
        let (send_queue, mut queued_frames) = kind.create_send_queue();
        let receive_frames = |reader| self.receive_requests(reader, kind, send_queue);
        Err(run_connection(stream.into(), kind, &mut queued_frames, receive_frames).await)
    }

    async fn receive_requests(
        self: &Arc<Self>,
        mut reader: FrameReader,
        kind: ConnectionKind,
        send_queue: mpsc::Sender<Frame>,
    ) -> io::Result<Infallible> {
        let pending_bytes = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
        let handler_pool =
            if kind == ConnectionKind::Control { Pool::Log } else { Pool::Foreground };
        loop {
            let frame = reader.read_frame().await?;
            let cost = (get_message_length(&frame.message) + REQUEST_OVERHEAD_BYTES) as u32;
            let permit = pending_bytes.clone().acquire_many_owned(cost).await;
            let (server, send_queue) = (self.clone(), send_queue.clone());
            self.runtime.spawn(handler_pool, async move {
                server.answer_frame(frame, kind, &send_queue).await;
                drop(permit);
            });
        }
    }

    async fn answer_frame(
        &self,
        frame: Frame,
        kind: ConnectionKind,
        send_queue: &mpsc::Sender<Frame>,
    ) {
        let call_id = frame.call_id;
        let result = match frame.kind {
            FrameKind::Request => {
                let reply = self.handler.handle_message(frame.message).await;
                check_length(get_message_length(&reply), MAX_MESSAGE_BYTES).map(|()| reply)
            }
            FrameKind::FetchReply => (self.take_deferred_reply(&frame.message.body))
                .ok_or_else(|| "the peer no longer has the reply".to_owned()),
            FrameKind::DiscardReply => return drop(self.take_deferred_reply(&frame.message.body)),
            other => Err(format!("a client cannot send a frame of kind {other:?}")),
        };
        let answer = match result {
            Ok(reply) if get_message_length(&reply) > kind.get_max_message_bytes() => {
                return self.defer_reply(call_id, reply, send_queue).await;
            }
            Ok(message) => Frame { kind: FrameKind::Reply, call_id, message },
            Err(cause) => Frame::with_body(FrameKind::Failure, call_id, cause),
        };
        // The queue is closed if the connection has ended, and the client then fails the call.
        drop(send_queue.send(answer).await);
    }

    async fn defer_reply(&self, call_id: u64, reply: Message, send_queue: &mpsc::Sender<Frame>) {
        // Random, so that a ticket of a previous process at this address matches nothing.
        let ticket = Bytes::copy_from_slice(&self.runtime.generate_random_u64().to_be_bytes());
        let (removal_sender, removal) = oneshot::channel();
        self.deferred_replies.lock().insert(ticket.clone(), (reply, removal_sender));
        let frame = Frame::with_body(FrameKind::DeferredReply, call_id, ticket.clone());
        if send_queue.send(frame).await.is_ok() {
            tokio::select! {
                _ = timeout(DEFERRED_REPLY_TIMEOUT, removal) => {}
                // The client's calls end with their connection.
                () = send_queue.closed() => {}
            }
        }
        self.take_deferred_reply(&ticket);
    }

    fn take_deferred_reply(&self, ticket: &Bytes) -> Option<Message> {
        self.deferred_replies.lock().remove(ticket).map(|(reply, _)| reply)
    }
}
