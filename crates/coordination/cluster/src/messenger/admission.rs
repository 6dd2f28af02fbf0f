//! Keeps messages within one store.
//!
//! A copy of a bucket has the original's peer key and node records. A node on the copy has no record in
//! the original, so the receiver of a message looks up its sender.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flotilla_format::IncarnationId;
use flotilla_peer::{Lane, Message};

use super::{CallError, Messenger};
use crate::Member;
use crate::control::MAX_TIMEOUT;
use crate::protocol::{AnyRequest, ControlRequest, ReplyHeader, encode_refusal};

impl Messenger {
    /// Returns the reply that refuses `sender`, unless it is a member of this node's store.
    pub(super) async fn admit_sender(&self, sender: IncarnationId) -> Result<(), Message> {
        let directory = &self.directory;
        match directory.get_member(sender) {
            // It has learned this node's incarnation in the store, or from a node that has.
            Some(member) => member.has_same_store.store(true, Relaxed),
            None => {
                let lookup = Box::pin(directory.has_node_record(sender));
                let has_record = self.runtime.run_with_timeout(MAX_TIMEOUT, lookup).await;
                // An empty reply tells the sender that the outcome is unknown.
                if !has_record.ok_or_else(Message::default)? {
                    return Err(encode_refusal(ReplyHeader::SenderIsUnknown));
                }
            }
        }
        // Otherwise a request that slept in a paused node could run after later ones.
        if directory.get_view().is_sealed(sender) {
            return Err(encode_refusal(ReplyHeader::SenderIsSealed));
        }
        Ok(())
    }

    /// Succeeds once `target` is known to use this node's store. It precedes the first request.
    pub(super) async fn check_target(
        &self,
        target: &Member,
        relay: Option<IncarnationId>,
    ) -> Result<(), CallError> {
        let request = AnyRequest::<()>::Control(ControlRequest::CheckSender.into());
        let result =
            self.send_unchecked::<()>(target, relay, Lane::Control, request, Bytes::new()).await;
        match result {
            Ok(_) => target.has_same_store.store(true, Relaxed),
            Err(CallError::Unknown) => return Err(CallError::Undelivered),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
