//! Messages between incarnations. The node's own requests travel inside them as type `T`.

use bytes::Bytes;
use flotilla_format::{Epoch, IncarnationId, ShardId};
use flotilla_peer::Message;
use serde::{Deserialize, Serialize};

use crate::MemberProfile;
use crate::probe::Step;
use crate::view::MemberState;

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestHeader<T> {
    pub sender: IncarnationId,
    pub target: IncarnationId,
    pub request: AnyRequest<T>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AnyRequest<T> {
    Control(Box<ControlRequest>),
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
    /// The reply is the member's own full announcement.
    Exchange(Announcement),
    Announce {
        announcement: Announcement,
        seals: Vec<IncarnationId>,
    },
    Sealed(IncarnationId),
    /// The sender has frozen this member's log, so its successors can start to replay its segments.
    Failed(IncarnationId),
    /// Has no effect. Like any request, it is refused unless the member's store has the sender's record.
    CheckSender,
    /// The reply is the result of `HealthMonitor::run_probe` for this step and size.
    Probe(Step, u64),
    /// The reply has the highest epoch that the member knows for each of these shards.
    FindEpochs(Vec<ShardId>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PingReply {
    /// The member cannot do its work, and asks to be fenced.
    pub needs_takeover: bool,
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
pub(crate) enum ReplyHeader<T> {
    Accepted(T),
    TargetIsGone,
    SenderIsSealed,
    /// The target's store has no record of the sender.
    SenderIsUnknown,
}

pub(crate) fn encode_header(header: &impl Serialize) -> Bytes {
    postcard::to_vec(header).expect("headers contain only sequences of known length").into()
}

pub(crate) fn encode_refusal(header: ReplyHeader<()>) -> Message {
    Message { header: encode_header(&header), body: Bytes::new() }
}

pub fn encode_reply(reply: &impl Serialize, body: Bytes) -> Message {
    Message { header: encode_header(&ReplyHeader::Accepted(reply)), body }
}
