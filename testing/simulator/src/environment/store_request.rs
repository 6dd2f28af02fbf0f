use bytes::Bytes;
use flotilla_format::keys::{MANIFEST_PREFIX, PROBE_NAME_PREFIX};

use super::ZONE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Method {
    Get,
    Put,
    List,
    Delete,
}

/// What an interception rule sees of a store request.
#[derive(Clone, Debug, Hash)]
pub struct StoreRequest {
    pub machine: usize,
    /// The number of a log bucket, or `None` for the main bucket.
    pub bucket: Option<usize>,
    pub method: Method,
    /// The key, the prefix of a listing, or the first key of a bulk deletion.
    pub key: String,
    /// The body of a PUT.
    pub body: Bytes,
    /// The first byte that a GET requests.
    pub offset: u64,
    /// Whether a PUT has a precondition.
    /// What a GET would return at the time when it is sent.
    pub download_bytes: usize,
    pub is_conditional: bool,
}

impl StoreRequest {
    pub fn is_request_for(&self, method: Method, prefix: &str) -> bool {
        self.method == method && self.key.starts_with(prefix)
    }

    pub fn get_bucket_zone(&self) -> Option<usize> {
        self.bucket.map(|number| number % ZONE_COUNT)
    }

    /// Returns whether it writes a manifest, and not a probe beside them.
    pub fn is_manifest_write(&self) -> bool {
        self.is_request_for(Method::Put, MANIFEST_PREFIX) && !self.key.contains(PROBE_NAME_PREFIX)
    }

    /// Returns whether it uploads under `prefix`, and not the zeros of a probe.
    pub fn is_real_upload(&self, prefix: &str) -> bool {
        self.is_request_for(Method::Put, prefix) && self.body.iter().any(|byte| *byte != 0)
    }

    /// Returns the key's first component, which names the kind of object.
    pub fn get_directory(&self) -> &str {
        self.key.split_once('/').map_or(&self.key, |(directory, _)| directory)
    }
}
