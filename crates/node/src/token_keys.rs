//! Records which keys sign the cluster's tokens, so that a node with other keys does not join.

use flotilla_format::keys::CLUSTER_KEY;
use flotilla_format::{ClusterRecord, decode_with_field, encode_with_field};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, StoreBackends};
use serde::{Deserialize, Serialize};

use crate::StartError;

/// The tag of `KeyHistory` in the `cluster` object.
const HISTORY_TAG: u32 = 1;

/// Identifies a key without revealing it.
pub type KeyFingerprint = [u8; 32];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct KeyHistory {
    /// The keys that have signed tokens and are still accepted, with the newest last.
    active: Vec<KeyFingerprint>,
    retired: Vec<KeyFingerprint>,
}

impl KeyHistory {
    /// Returns the history after a node with `keys` has joined, or why it cannot.
    fn admit_node(mut self, keys: &[KeyFingerprint]) -> Result<Self, &'static str> {
        if self.active.last().is_some_and(|newest| !keys.contains(newest)) {
            return Err("the cluster signs its tokens with another secret than this node has");
        }
        if keys.iter().any(|key| self.retired.contains(key)) {
            return Err("this node has a token secret that the cluster has retired");
        }
        self.retired.extend(self.active.extract_if(.., |key| !keys.contains(key)));
        if !self.active.contains(&keys[0]) {
            self.active.push(keys[0]);
        }
        Ok(self)
    }
}

/// Checks and records a node's `keys`, of which the first signs. `is_replacement` discards the history.
pub async fn register_token_keys(
    runtime: &Runtime,
    backends: &StoreBackends,
    keys: Vec<KeyFingerprint>,
    is_replacement: bool,
) -> Result<(), StartError> {
    let store = Store::new(runtime.clone(), backends);
    let registration = async move {
        let mut current = store.get(CLUSTER_KEY, None).await;
        loop {
            let object = current.ok_or_else(|| ObjectError::Missing(CLUSTER_KEY.to_owned()))?;
            let (cluster, history): (ClusterRecord, Option<KeyHistory>) =
                decode_with_field(&object.bytes, HISTORY_TAG)
                    .map_err(|error| ObjectError::Unreadable(CLUSTER_KEY.to_owned(), error))?;
            let base = history.clone().filter(|_| !is_replacement).unwrap_or_default();
            let new_history = base.admit_node(&keys).map_err(|cause| {
                StartError(format!(
                    "{cause}: set FLOTILLA_TOKEN_SECRET and FLOTILLA_SECONDARY_TOKEN_SECRET as on the \
                     node that started last, or stop all nodes and start one with \
                     FLOTILLA_REPLACE_TOKEN_SECRET=true"
                ))
            })?;
            if history.as_ref() == Some(&new_history) {
                return Ok(());
            }
            let bytes = encode_with_field(&cluster, HISTORY_TAG, &new_history);
            match store.put_if(CLUSTER_KEY, bytes, PutCondition::Matches(object.version)).await {
                PutOutcome::Stored(_) => return Ok(()),
                PutOutcome::Superseded(object) => current = object,
            }
        }
    };
    runtime.run_until_dropped(Pool::Background, registration).await
}
