//! Sends requests to other incarnations, and checks the sender and the target of those that arrive.

mod admission;
mod relay;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::IncarnationId;
use flotilla_peer::{Lane, Message, Transport, TransportError};
use flotilla_runtime::Runtime;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::relay::Link;
use crate::control::PingResult;
use crate::protocol::{
    AnyRequest, ControlRequest, PingReply, ReplyHeader, RequestHeader, encode_header,
    encode_refusal,
};
use crate::{Directory, Member};

#[derive(Debug)]
pub enum CallError {
    /// Another incarnation answers at the address. The request was not executed.
    TargetIsGone,
    /// No process listens at the address. The request was not executed.
    Refused,
    /// The target is not known to use this node's store and protocol version. The request was not executed.
    Undelivered,
    /// The request may have been executed, or may be executed later.
    Unknown,
}

pub(crate) struct Messenger {
    pub runtime: Runtime,
    pub directory: Arc<Directory>,
    pub transport: Arc<dyn Transport>,
}

impl Messenger {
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

    pub async fn call_control<R: DeserializeOwned>(
        &self,
        target: &Member,
        request: ControlRequest,
    ) -> Result<R, CallError> {
        self.call_control_through(target, None, request).await
    }

    pub async fn call_control_through<R: DeserializeOwned>(
        &self,
        target: &Member,
        relay: Option<IncarnationId>,
        request: ControlRequest,
    ) -> Result<R, CallError> {
        let request = AnyRequest::<()>::Control(request.into());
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
        if !target.has_same_store.load(Ordering::Relaxed) {
            // Boxed, so that it does not enlarge the future of each request.
            Box::pin(self.check_target(target, relay)).await?;
        }
        self.send_unchecked(target, relay, lane, request, body).await
    }

    async fn send_unchecked<R: DeserializeOwned>(
        &self,
        target: &Member,
        relay: Option<IncarnationId>,
        lane: Lane,
        request: AnyRequest<impl Serialize>,
        body: Bytes,
    ) -> Result<(R, Bytes), CallError> {
        let sender = self.directory.own.incarnation;
        let mut header =
            encode_header(&RequestHeader { sender, target: target.incarnation, request });
        let relay = relay.and_then(|relay| self.directory.get_member(relay));
        if let Some(relay) = &relay {
            let request = AnyRequest::<()>::Relay { target: target.incarnation, header };
            header = encode_header(&RequestHeader { sender, target: relay.incarnation, request });
        }
        let next_hop = relay.as_deref().unwrap_or(target);
        let call = self.transport.call(&next_hop.address, lane, Message { header, body });
        let call = next_hop.sealed.run_until_cancelled(call);
        let reply = match target.sealed.run_until_cancelled(call).await.flatten() {
            Some(Ok(reply)) if !reply.header.is_empty() => reply,
            Some(Err(TransportError::Refused)) => return Err(CallError::Refused),
            Some(Err(error @ TransportError::VersionMismatch)) => {
                let address = &next_hop.address;
                next_hop.refusal_warning.call_once(|| tracing::error!(address, "{error}"));
                return Err(CallError::Undelivered);
            }
            _ => return Err(CallError::Unknown),
        };
        match postcard::from_bytes(&reply.header) {
            Ok(ReplyHeader::Accepted(header)) => {
                next_hop.contact_times.lock().last_reply = self.runtime.get_monotonic_time();
                Ok((header, reply.body))
            }
            Ok(ReplyHeader::TargetIsGone) => Err(CallError::TargetIsGone),
            Ok(ReplyHeader::SenderIsSealed) => {
                self.directory.record_seal(sender);
                Err(CallError::Unknown)
            }
            Ok(ReplyHeader::SenderIsUnknown) => {
                let address = &target.address;
                target.refusal_warning.call_once(|| {
                    tracing::warn!(address, "a peer's store has no record of this node");
                });
                Err(CallError::Undelivered)
            }
            Err(_) => Err(CallError::Unknown),
        }
    }

    pub async fn ping(&self, member: &Member, timeout: Duration) -> PingResult {
        let call = self.call_control(member, ControlRequest::Ping);
        match self.runtime.run_with_timeout(timeout, call).await {
            Some(Ok(PingReply { needs_takeover, state })) => {
                self.directory.record_state(member, state);
                if needs_takeover { PingResult::Impaired } else { PingResult::Healthy }
            }
            Some(Err(CallError::TargetIsGone)) => PingResult::Gone,
            Some(Err(CallError::Refused)) => PingResult::Refused,
            Some(Err(_)) | None => PingResult::Unreachable,
        }
    }

    /// Returns the request and its sender, or the reply that refuses it.
    pub async fn decode_request<T: DeserializeOwned>(
        &self,
        message: &Message,
    ) -> Result<(AnyRequest<T>, IncarnationId), Message> {
        let RequestHeader { sender, target, request } = postcard::from_bytes(&message.header)
            .map_err(|error| {
                tracing::error!(%error, "cannot decode the request of a peer");
                Message::default()
            })?;
        if target != self.directory.own.incarnation || self.runtime.is_cancelled() {
            return Err(encode_refusal(ReplyHeader::TargetIsGone));
        }
        self.admit_sender(sender).await?;
        Ok((request, sender))
    }
}
