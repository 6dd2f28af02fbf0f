//! Records which keys sign the cluster's tokens, so that a node with other keys does not join.

use serde::{Deserialize, Serialize};

use crate::StartError;

/// The tag of `KeyHistory` in a `cluster` object of format version 2.
pub(crate) const HISTORY_TAG: u32 = 1;

/// Identifies a key without revealing it.
pub type KeyFingerprint = [u8; 32];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyHistory {
    /// The keys that have signed tokens and are still accepted, with the newest last.
    active: Vec<KeyFingerprint>,
    retired: Vec<KeyFingerprint>,
}

impl KeyHistory {
    /// Returns the history after a node with `keys`, of which the first signs, has joined.
    /// `is_replacement` accepts any keys, and retires all others.
    pub fn register_keys(
        mut self,
        keys: &[KeyFingerprint],
        is_replacement: bool,
    ) -> Result<Self, StartError> {
        if is_replacement {
            self.retired.extend(self.active.extract_if(.., |key| !keys.contains(key)));
            self.retired.retain(|key| !keys.contains(key));
            // A secondary key that is newer than the signing one is back at step 1 of a rotation.
            if let Some(index) = self.active.iter().position(|key| *key == keys[0]) {
                self.active.truncate(index + 1);
            }
        }
        self.admit_node(keys).map_err(|cause| {
            StartError(format!(
                "{cause}: set FLOTILLA_TOKEN_SECRET and FLOTILLA_SECONDARY_TOKEN_SECRET as on the \
                 node that started last, or stop all nodes and start one with \
                 FLOTILLA_REPLACE_TOKEN_SECRET=true"
            ))
        })
    }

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
