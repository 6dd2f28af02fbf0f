//! XXH3 with 64 bits, from a library that selects the processor's widest instructions at run time.

use twox_hash::XxHash3_64;

pub fn hash_bytes(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

pub(crate) fn hash_with_seed(bytes: &[u8], seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}
