//! Messages between incarnations. The node's own requests travel inside them as type `T`.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{Epoch, IncarnationId, ShardId};
use flotilla_peer::{Lane, Message, TransportError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::view::MemberState;
use crate::{Cluster, Member, MemberProfile};

#[derive(Serialize, Deserialize)]
struct RequestHeader<T> {
    sender: IncarnationId,
    target: IncarnationId,
    request: AnyRequest<T>,
}

#[derive(Serialize, Deserialize)]
enum AnyRequest<T> {
    Control(ControlRequest),
    Node(T),
    /// Asks the member to send `header` and the body to `target`. The reply is that of `target`.
    Relay {
        target: IncarnationId,
        header: Bytes,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ControlRequest {
    /// The reply is whether the member is healthy.
    Ping,
    /// Asks the member to ping the sender, at this address, before it replies.
    PingBack(String),
    /// The reply is the member's own full announcement.
    Exchange(Announcement),
    Announce {
        announcement: Announcement,
        seals: Vec<IncarnationId>,
    },
    Sealed(IncarnationId),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub address: String,
    pub profile: MemberProfile,
    pub state: MemberState,
    /// All of the member's shards, or those that it has just claimed.
    pub shards: Vec<(ShardId, Epoch)>,
}

#[derive(Serialize, Deserialize)]
enum ReplyHeader<T> {
    Accepted(T),
    TargetIsGone,
    SenderIsSealed,
    Malformed,
}

#[derive(Debug)]
pub enum CallError {
    /// Another incarnation answers at the address. The request was not executed.
    TargetIsGone,
    /// No process listens at the address. The request was not executed.
    Refused,
    /// The request may have been executed, or may be executed later.
    Unknown,
}

pub enum Received<T> {
    /// A request for the node, and its sender.
    Request(T, IncarnationId),
    /// The reply to a message that the cluster has handled itself.
    Reply(Message),
}

fn encode_header(header: &impl Serialize) -> Bytes {
    postcard::to_vec(header).expect("headers contain only sequences of known length").into()
}

fn encode_refusal(header: ReplyHeader<()>) -> Message {
    Message { header: encode_header(&header), body: Bytes::new() }
}

pub fn encode_reply(reply: &impl Serialize, body: Bytes) -> Message {
    Message { header: encode_header(&ReplyHeader::Accepted(reply)), body }
}

impl Cluster {
    /// Sends a request of the node. It has no timeout, but fails once `target` is sealed.
    pub async fn call<R: DeserializeOwned>(
        self: &Arc<Self>,
        target: &Member,
        request: &impl Serialize,
        body: Bytes,
    ) -> Result<(R, Bytes), CallError> {
        let path = self.select_path(target);
        let call = self.send(target, path.relay, Lane::Data, AnyRequest::Node(request), body);
        path.failure.run_until_cancelled(call).await.unwrap_or(Err(CallError::Unknown))
    }

    pub(crate) async fn call_control<R: DeserializeOwned>(
        &self,
        target: &Member,
        request: ControlRequest,
    ) -> Result<R, CallError> {
        self.call_control_through(target, None, request).await
    }

    pub(crate) async fn call_control_through<R: DeserializeOwned>(
        &self,
        target: &Member,
        relay: Option<IncarnationId>,
        request: ControlRequest,
    ) -> Result<R, CallError> {
        let request = AnyRequest::<()>::Control(request);
        Ok(self.send(target, relay, Lane::Control, request, Bytes::new()).await?.0)
    }

    async fn send<R: DeserializeOwned>(
        &self,
        target: &Member,
        relay: Option<IncarnationId>,
        lane: Lane,
        request: AnyRequest<impl Serialize>,
        body: Bytes,
    ) -> Result<(R, Bytes), CallError> {
        let sender = self.own.incarnation;
        let mut header =
            encode_header(&RequestHeader { sender, target: target.incarnation, request });
        let relay = relay.and_then(|relay| self.get_view().get_member(relay).cloned());
        if let Some(relay) = &relay {
            let request = AnyRequest::<()>::Relay { target: target.incarnation, header };
            header = encode_header(&RequestHeader { sender, target: relay.incarnation, request });
        }
        let next_hop = relay.as_deref().unwrap_or(target);
        let call = self.services.transport.call(&next_hop.address, lane, Message { header, body });
        let call = next_hop.sealed.run_until_cancelled(call);
        let reply = match target.sealed.run_until_cancelled(call).await.flatten() {
            Some(Ok(reply)) if !reply.header.is_empty() => reply,
            Some(Err(TransportError::Refused)) => return Err(CallError::Refused),
            _ => return Err(CallError::Unknown),
        };
        match postcard::from_bytes_exact(&reply.header) {
            Ok(ReplyHeader::Accepted(header)) => {
                next_hop.contact_times.lock().last_reply = self.runtime.get_monotonic_time();
                Ok((header, reply.body))
            }
            Ok(ReplyHeader::TargetIsGone) => Err(CallError::TargetIsGone),
            Ok(ReplyHeader::SenderIsSealed) => {
                self.record_seal(sender);
                Err(CallError::Unknown)
            }
            Ok(ReplyHeader::Malformed) | Err(_) => {
                tracing::error!(address = target.address, "a peer speaks another protocol version");
                Err(CallError::Unknown)
            }
        }
    }

    pub async fn receive<T: DeserializeOwned>(self: &Arc<Self>, message: &Message) -> Received<T> {
        let Ok(RequestHeader { sender, target, request }) =
            postcard::from_bytes_exact(&message.header)
        else {
            return Received::Reply(encode_refusal(ReplyHeader::Malformed));
        };
        if target != self.own.incarnation || self.runtime.is_cancelled() {
            return Received::Reply(encode_refusal(ReplyHeader::TargetIsGone));
        }
        {
            let view = self.get_view();
            if let Some(member) = view.get_member(sender) {
                member.contact_times.lock().last_request = self.runtime.get_monotonic_time();
            } else if view.is_sealed(sender) {
                // Otherwise a request that slept in a paused node could run after later ones.
                return Received::Reply(encode_refusal(ReplyHeader::SenderIsSealed));
            }
        }
        match request {
            AnyRequest::Node(request) => Received::Request(request, sender),
            AnyRequest::Relay { target, header } => {
                let message = Message { header, body: message.body.clone() };
                Received::Reply(self.relay_message(target, message).await)
            }
            AnyRequest::Control(request) => {
                Received::Reply(self.handle_control(sender, request).await)
            }
        }
    }

    async fn handle_control(
        self: &Arc<Self>,
        sender: IncarnationId,
        request: ControlRequest,
    ) -> Message {
        match request {
            ControlRequest::Ping => {
                *self.last_ping_time.lock() = self.runtime.get_monotonic_time();
                return encode_reply(&self.is_healthy(), Bytes::new());
            }
            ControlRequest::PingBack(address) => {
                let member = self.view.write().add_member(sender, &address);
                if let Some(member) = member {
                    self.ping(&member).await;
                }
            }
            ControlRequest::Exchange(announcement) => {
                self.record_announcement(sender, announcement);
                return encode_reply(&self.create_full_announcement(), Bytes::new());
            }
            ControlRequest::Announce { announcement, seals } => {
                seals.into_iter().for_each(|incarnation| self.record_seal(incarnation));
                self.record_announcement(sender, announcement);
            }
            ControlRequest::Sealed(incarnation) => self.record_seal(incarnation),
        }
        encode_reply(&(), Bytes::new())
    }
}
