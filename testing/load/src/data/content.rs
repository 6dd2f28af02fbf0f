//! Row contents as pure functions of a key, so that any row can be checked without storing it.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use base64::Engine;
use base64::engine::{Simd, general_purpose};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The generator of all seeded choices. Its output is the same on every platform.
pub type SeededRng = Xoshiro256PlusPlus;

pub const STANDARD_PAYLOAD_BYTES: RangeInclusive<u32> = 1024..=8192;
pub const MEAN_PAYLOAD_BYTES: u64 = 4608;

const WORDS: &str = "account address balance billing cart city comment country created currency \
    customer delivery discount email invoice item message name order paid payment pending price \
    product quantity refund shipped status title total updated user";

/// Words are padded to this size, because a copy of a constant size needs no call of `memcpy`.
const PADDED_WORD_BYTES: usize = 16;

static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(general_purpose::PAD));
/// The padded word and its length for each value of a random byte.
static VOCABULARY: LazyLock<[([u8; PADDED_WORD_BYTES], usize); 256]> = LazyLock::new(|| {
    let words: Vec<_> = WORDS.split_inclusive(' ').collect();
    std::array::from_fn(|index| {
        let (word, mut padded_word) = (words[index % words.len()], [0; PADDED_WORD_BYTES]);
        padded_word[..word.len()].copy_from_slice(word.as_bytes());
        (padded_word, word.len())
    })
});

pub fn derive_seed(seed: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}

pub fn create_rng(seed: u64, value: u64) -> SeededRng {
    SeededRng::seed_from_u64(derive_seed(seed, value))
}

#[derive(Debug, PartialEq, Eq)]
pub enum Payload {
    Text(String),
    /// Incompressible bytes, in padded base64.
    Blob(String),
}

/// Identifies one write to one row.
#[derive(Clone, Copy)]
pub struct WriteKey(u64);

impl WriteKey {
    /// `write_number` is 0 for the row's insert and counts its updates from 1.
    pub fn new(database_seed: u64, row: u32, write_number: u32) -> Self {
        Self(derive_seed(database_seed, u64::from(row) << 32 | u64::from(write_number)))
    }

    /// Returns the value that this write adds to the row's `history` column.
    pub fn get_history_term(self) -> u64 {
        derive_seed(self.0, 0) >> 32
    }

    /// Returns the value of the indexed `tag` column, which also ties `size` to this write.
    pub fn get_tag(self, size: u32) -> u64 {
        derive_seed(self.0, 1 << 32 | u64::from(size)) >> 32
    }

    pub fn choose_size(self, sizes: &RangeInclusive<u32>) -> u32 {
        let size_count = u64::from(sizes.end() - sizes.start()) + 1;
        sizes.start() + (derive_seed(self.0, 1) % size_count) as u32
    }

    pub fn generate_payload(self, size: u32) -> Payload {
        let mut rng = create_rng(self.0, 2);
        if rng.next_u64() & 1 == 0 {
            let mut bytes = vec![0; size as usize];
            rng.fill_bytes(&mut bytes);
            Payload::Blob(BASE64.encode(bytes))
        } else {
            Payload::Text(generate_text(&mut rng, size as usize))
        }
    }
}

fn generate_text(rng: &mut SeededRng, size: usize) -> String {
    let vocabulary = &*VOCABULARY;
    let (mut bytes, mut length) = (vec![0; size + 8 * PADDED_WORD_BYTES], 0);
    while length < size {
        for byte in rng.next_u64().to_le_bytes() {
            let (padded_word, word_length) = &vocabulary[usize::from(byte)];
            bytes[length..length + PADDED_WORD_BYTES].copy_from_slice(padded_word);
            length += word_length;
        }
    }
    bytes.truncate(size);
    String::from_utf8(bytes).expect("WORDS is ASCII")
}

#[cfg(test)]
mod tests {
    use base64::prelude::BASE64_STANDARD;

    use super::*;

    #[test]
    fn text_has_one_word_for_each_random_byte() {
        let words: Vec<_> = WORDS.split_inclusive(' ').collect();
        for size in (0..200).chain([8192]) {
            let mut rng = create_rng(3, size as u64);
            let text = generate_text(&mut rng.clone(), size);
            let bytes = (0..=size).flat_map(|_| rng.next_u64().to_le_bytes());
            let expected_text: String =
                bytes.map(|byte| words[usize::from(byte) % words.len()]).collect();
            assert_eq!(text, expected_text[..size]);
        }
    }

    #[test]
    fn payloads_have_the_standard_sizes_and_half_are_blobs() {
        let (mut blob_count, mut total_bytes) = (0, 0);
        for row in 0..4000 {
            let key = WriteKey::new(7, row, 0);
            let size = key.choose_size(&STANDARD_PAYLOAD_BYTES);
            assert!(STANDARD_PAYLOAD_BYTES.contains(&size));
            total_bytes += u64::from(size);
            let length = match key.generate_payload(size) {
                Payload::Text(text) => text.len(),
                Payload::Blob(encoded) => {
                    blob_count += 1;
                    BASE64_STANDARD.decode(encoded).unwrap().len()
                }
            };
            assert_eq!(length, size as usize);
        }
        assert!((1900..2100).contains(&blob_count), "{blob_count}");
        assert!((total_bytes / 4000).abs_diff(MEAN_PAYLOAD_BYTES) < 100);
    }
}
