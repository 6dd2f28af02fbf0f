//! Messages between incarnations. The node's own requests travel inside them as type `T`.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{Epoch, IncarnationId, ShardId, decode_extensible};
use flotilla_peer::{Lane, Message, TransportError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::view::MemberState;
use crate::view::Phase;
use crate::{Cluster, Impairment, Member, MemberProfile};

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
    /// The reply is a `PingReply`.
    Ping,
    /// The reply is whether the member reaches `target`.
    Vote {
        target: IncarnationId,
        address: String,
    },
    /// The reply is a `PeerReport`.
    Report,
    /// The reply is the member's own full announcement, and for a sender that is joining the limited
    /// capacity of its previous incarnation.
    Exchange(Announcement),
    Announce {
        announcement: Announcement,
        seals: Vec<IncarnationId>,
    },
    Sealed(IncarnationId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PingReply {
    pub impairment: Option<Impairment>,
    pub state: MemberState,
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
        match decode_extensible(&reply.header) {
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
        let Ok(RequestHeader { sender, target, request }) = decode_extensible(&message.header)
        else {
            return Received::Reply(encode_refusal(ReplyHeader::Malformed));
        };
        if target != self.own.incarnation || self.runtime.is_cancelled() {
            return Received::Reply(encode_refusal(ReplyHeader::TargetIsGone));
        }
        // Otherwise a request that slept in a paused node could run after later ones.
        if self.get_view().is_sealed(sender) {
            return Received::Reply(encode_refusal(ReplyHeader::SenderIsSealed));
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
                let (impairment, state) =
                    (self.health.lock().get_impairment(), *self.own.state.lock());
                return encode_reply(&PingReply { impairment, state }, Bytes::new());
            }
            ControlRequest::Vote { target, address } => {
                return encode_reply(&self.cast_vote(target, &address).await, Bytes::new());
            }
            ControlRequest::Report => {
                let report = self.create_peer_report().await;
                return report
                    .map(|report| encode_reply(&report, Bytes::new()))
                    .unwrap_or_default();
            }
            ControlRequest::Exchange(announcement) => {
                let former_capacity = (announcement.state.phase == Phase::Joining)
                    .then(|| self.get_view().find_former_capacity(&announcement.address))
                    .flatten();
                self.record_announcement(sender, announcement);
                let reply = (self.create_full_announcement(), former_capacity);
                return encode_reply(&reply, Bytes::new());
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
