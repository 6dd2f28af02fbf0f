//! Keeps the cluster's secret encrypted in the `cluster` object, and checks a starting node's keys against it.
//!
//! Each passphrase of the node that started last has its own encrypted copy, so the admin token can be rotated.

use std::num::NonZeroU32;
use std::time::Duration;

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use aws_lc_rs::{pbkdf2, rand};
use flotilla_format::keys::CLUSTER_KEY;
use flotilla_format::{
    ClusterRecord, StoredFormat, decode_with_field, encode_with_field, get_format_version,
};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, StoreBackends};
use serde::{Deserialize, Serialize};

use crate::StartError;
use crate::bootstrap::find_running_node;
use crate::token_keys::{HISTORY_TAG, KeyFingerprint, KeyHistory};

/// The tag of `ClusterKeys` in the `cluster` object.
const KEYS_TAG: u32 = 3;
/// The first format version in which `ClusterRecord::secret` is a salt.
const ENCRYPTED_VERSION: u16 = 3;
/// An admin token may be short, and a reader of the bucket can test guesses against the encrypted copies.
const PBKDF2_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(600_000).unwrap();
const ENCRYPTED_SECRET_BYTES: usize = 40;

/// What a starting node knows from its operator.
pub struct NodeKeys<F> {
    /// Any of them decrypts the cluster's secret.
    pub passphrases: Vec<String>,
    /// Returns the fingerprints of the node's token keys, of which the first signs, and of its peer key.
    pub compute_fingerprints: F,
    /// Whether these keys replace the recorded ones without a check.
    pub replaces_keys: bool,
    /// Whether a secret that no passphrase decrypts is replaced by a new one.
    pub replaces_secret: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ClusterKeys {
    encrypted_secrets: Vec<Vec<u8>>,
    history: KeyHistory,
    peer_key: KeyFingerprint,
    /// Part of the stored format, and without a meaning.
    reserved_time: Option<Duration>,
}

/// Decrypts the cluster's secret, after it has checked and recorded `node_keys`.
pub async fn unlock_cluster<F>(
    runtime: &Runtime,
    backends: &StoreBackends,
    node_keys: NodeKeys<F>,
) -> Result<ClusterRecord, StartError>
where
    F: Fn(&ClusterRecord) -> (Vec<KeyFingerprint>, KeyFingerprint) + Send + Sync + 'static,
{
    let store = Store::new(runtime.clone(), backends);
    let unlocking = async move {
        loop {
            if let Some(cluster) = try_unlock_cluster(&store, &node_keys).await? {
                return Ok(cluster);
            }
        }
    };
    runtime.run_until_dropped(Pool::Background, unlocking).await
}

/// Returns `None` if another node has changed the object meanwhile.
async fn try_unlock_cluster(
    store: &Store,
    node_keys: &NodeKeys<impl Fn(&ClusterRecord) -> (Vec<KeyFingerprint>, KeyFingerprint)>,
) -> Result<Option<ClusterRecord>, StartError> {
    let object = store.get(CLUSTER_KEY, None).await;
    let object = object.ok_or_else(|| ObjectError::Missing(CLUSTER_KEY.to_owned()))?;
    let convert_error = |error| ObjectError::Unreadable(CLUSTER_KEY.to_owned(), error);
    let (mut record, old_keys): (ClusterRecord, Option<ClusterKeys>) =
        decode_with_field(&object.bytes, KEYS_TAG).map_err(convert_error)?;
    let (_, earlier_history): (ClusterRecord, Option<KeyHistory>) =
        decode_with_field(&object.bytes, HISTORY_TAG).map_err(convert_error)?;
    let plain_secret = (get_format_version(&object.bytes) < Some(ENCRYPTED_VERSION))
        .then(|| std::mem::replace(&mut record.secret, generate_secret()));

    let (passphrases, salt) = (node_keys.passphrases.clone(), record.secret);
    let derive_keys = move || passphrases.iter().map(|text| derive_key(text, &salt)).collect();
    let wrapping_keys: Vec<[u8; 32]> = store.get_runtime().run_blocking(derive_keys).await;
    let (secret, history, refusal) = match &old_keys {
        None => (plain_secret.unwrap_or_else(generate_secret), earlier_history.unwrap_or_default(), None),
        Some(keys) => match decrypt_secret(&wrapping_keys, &keys.encrypted_secrets) {
            Some(secret) => (secret, keys.history.clone(), (!node_keys.replaces_keys).then_some(
                "this node has another FLOTILLA_PEER_SECRET than the running nodes: set theirs, or stop all \
                 nodes to change it. If the node that started last had a wrong one, start this one with \
                 FLOTILLA_REPLACE_TOKEN_SECRET=true",
            )),
            None if node_keys.replaces_secret => (generate_secret(), KeyHistory::default(), Some(
                "FLOTILLA_REPLACE_CLUSTER_SECRET=true needs all other nodes to be stopped",
            )),
            None => return Err(StartError(
                "FLOTILLA_ADMIN_TOKEN does not decrypt the cluster's secret: set it, or \
                 FLOTILLA_SECONDARY_ADMIN_TOKEN, to a token of the node that started last. If that token is lost, \
                 stop all nodes and start one with FLOTILLA_REPLACE_CLUSTER_SECRET=true, which invalidates \
                 all database tokens".to_owned(),
            )),
        },
    };
    let cluster = ClusterRecord { secret, ..record };
    let (token_keys, peer_key) = (node_keys.compute_fingerprints)(&cluster);
    let new_keys = ClusterKeys {
        encrypted_secrets: wrapping_keys.iter().map(|key| encrypt_secret(key, &secret)).collect(),
        history: history.register_keys(&token_keys, node_keys.replaces_keys)?,
        peer_key,
        reserved_time: None,
    };
    let is_current_version = get_format_version(&object.bytes) == Some(ClusterRecord::VERSION);
    if is_current_version && old_keys.as_ref() == Some(&new_keys) {
        return Ok(Some(cluster));
    }
    // Nodes with different peer keys would fence each other.
    if let Some(message) = refusal
        && old_keys.is_some_and(|keys| keys.peer_key != peer_key)
        && find_running_node(store, |_| true).await.is_some()
    {
        let current = store.get(CLUSTER_KEY, None).await;
        let is_unchanged = current.is_some_and(|current| current.version == object.version);
        return if is_unchanged { Err(StartError(message.to_owned())) } else { Ok(None) };
    }
    let bytes = encode_with_field(&record, KEYS_TAG, &new_keys);
    let outcome = store.put_if(CLUSTER_KEY, bytes, PutCondition::Matches(object.version)).await;
    let is_stored = matches!(outcome, PutOutcome::Stored(_));
    if is_stored && !is_current_version {
        tracing::info!("raised the cluster's format version to {}", ClusterRecord::VERSION);
    }
    Ok(is_stored.then_some(cluster))
}

fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    rand::fill(&mut secret).expect("the operating system provides random bytes");
    secret
}

fn derive_key(passphrase: &str, salt: &[u8]) -> [u8; 32] {
    let mut key = [0; 32];
    pbkdf2::derive(
        pbkdf2::PBKDF2_HMAC_SHA256,
        PBKDF2_ITERATION_COUNT,
        salt,
        passphrase.as_bytes(),
        &mut key,
    );
    key
}

fn create_cipher(key: &[u8; 32]) -> AesKek {
    AesKek::new(&AES_256, key).expect("an AES-256 key has 32 bytes")
}

/// AES Key Wrap is authenticated and deterministic, so unchanged keys need no write.
fn encrypt_secret(key: &[u8; 32], secret: &[u8; 32]) -> Vec<u8> {
    let mut output = vec![0; ENCRYPTED_SECRET_BYTES];
    create_cipher(key)
        .wrap(secret, &mut output)
        .expect("the output is 8 bytes longer than the input");
    output
}

fn decrypt_secret(keys: &[[u8; 32]], encrypted_secrets: &[Vec<u8>]) -> Option<[u8; 32]> {
    keys.iter().find_map(|key| {
        encrypted_secrets.iter().find_map(|input| {
            <[u8; 32]>::try_from(&*create_cipher(key).unwrap(input, &mut [0; 32]).ok()?).ok()
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_decrypts_only_with_one_of_its_keys_and_intact() {
        let copies = [[1; 32], [2; 32]].map(|key| encrypt_secret(&key, &[7; 32]));
        assert_eq!(decrypt_secret(&[[3; 32], [2; 32]], &copies), Some([7; 32]));
        assert_eq!(decrypt_secret(&[[3; 32]], &copies), None);
        for index in 0..ENCRYPTED_SECRET_BYTES {
            let mut changed = copies[0].clone();
            changed[index] ^= 1;
            let inputs = [changed, copies[0][..index].to_vec(), copies[0].repeat(2)];
            assert_eq!(decrypt_secret(&[[1; 32]], &inputs), None);
        }
    }
}
