//! The secrets that a node gets from its operator instead of from the bucket.

use std::str::FromStr;

use aws_lc_rs::hmac;
use flotilla_format::ClusterRecord;
use flotilla_node::KeyFingerprint;

use crate::error::SetupError;

const MIN_SECRET_LENGTH: usize = 32;

/// The source of a key. The default is the cluster's own secret, which the bucket holds encrypted.
#[derive(Clone, Default)]
pub struct Secret(Option<String>);

impl FromStr for Secret {
    type Err = SetupError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim() {
            "bucket" => Ok(Self(None)),
            text if text.len() >= MIN_SECRET_LENGTH => Ok(Self(Some(text.to_owned()))),
            _ => Err(SetupError(format!(
                "expected the word bucket, or at least {MIN_SECRET_LENGTH} characters, as from \
                 `openssl rand -hex 32`"
            ))),
        }
    }
}

impl Secret {
    pub fn get_text(&self) -> Option<&str> {
        self.0.as_deref()
    }

    /// Clusters that are given the same secret still get different keys.
    pub fn derive_key_material(&self, cluster: &ClusterRecord) -> [u8; 32] {
        let Some(text) = &self.0 else { return cluster.secret };
        compute_hmac(text.as_bytes(), &cluster.secret)
    }

    pub fn compute_fingerprint(&self, cluster: &ClusterRecord) -> KeyFingerprint {
        compute_hmac(&self.derive_key_material(cluster), b"flotilla key fingerprint")
    }
}

fn compute_hmac(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("an HMAC-SHA256 tag has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn key_material_depends_on_the_secret_and_on_the_cluster() {
        let derive = |text: &str, byte| {
            let cluster = ClusterRecord { shard_count: 1, secret: [byte; 32] };
            text.parse::<Secret>().unwrap().derive_key_material(&cluster)
        };
        assert_eq!(derive("bucket", 1), [1; 32]);
        let [first, second] = ["a", "b"].map(|text| text.repeat(MIN_SECRET_LENGTH));
        let keys = [[1; 32], derive(&first, 1), derive(&first, 2), derive(&second, 1)];
        assert_eq!(BTreeSet::from(keys).len(), keys.len());
        assert!(first[1..].parse::<Secret>().is_err());
    }
}
