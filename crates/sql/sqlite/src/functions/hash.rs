//! Hash functions, with the names of sqlean. Each returns a blob.

use rusqlite::types::Value;
use sha2::Digest;

use super::call::{CHUNK_BYTES, Call, CallResult};
use super::{Function, define_function};

const WORK_PER_BYTE: usize = 4;

pub(super) const FUNCTIONS: &[Function] = &[
    define_function(&[c"crypto_md5", c"md5"], 1..=1, compute_blob::<md5::Md5>),
    define_function(&[c"crypto_sha1", c"sha1"], 1..=1, compute_blob::<sha1::Sha1>),
    define_function(&[c"crypto_sha256", c"sha256"], 1..=1, compute_blob::<sha2::Sha256>),
    define_function(&[c"crypto_sha384", c"sha384"], 1..=1, compute_blob::<sha2::Sha384>),
    define_function(&[c"crypto_sha512", c"sha512"], 1..=1, compute_blob::<sha2::Sha512>),
    define_function(&[c"crypto_blake3", c"blake3"], 1..=1, |call| {
        let mut hasher = blake3::Hasher::new();
        hash_argument(call, |chunk| _ = hasher.update(chunk))?;
        Ok(Value::Blob(hasher.finalize().as_bytes().into()))
    }),
];

fn compute_blob<Hasher: Digest>(call: &Call) -> CallResult {
    compute_digest::<Hasher>(call).map(Value::Blob)
}

pub(super) fn compute_digest<Hasher: Digest>(call: &Call) -> CallResult<Vec<u8>> {
    let mut hasher = Hasher::new();
    hash_argument(call, |chunk| hasher.update(chunk))?;
    Ok(hasher.finalize().to_vec())
}

fn hash_argument(call: &Call, mut update: impl FnMut(&[u8])) -> CallResult<()> {
    for chunk in call.get_bytes(0)?.chunks(CHUNK_BYTES) {
        call.charge_work(WORK_PER_BYTE * chunk.len())?;
        update(chunk);
    }
    Ok(())
}
