//! The functions that Django's SQLite backend defines in Python (journal/python-django-functions.md).

pub(super) mod arithmetic;
pub(super) mod calendar;
mod temporal;

use data_encoding::HEXLOWER;
use rusqlite::types::Value;
use sha2::Digest;

use super::call::{Call, CallResult, generate_random_bytes};
use super::hash::compute_digest;
use super::text::{Side, pad_text, repeat_text};
use super::uuid::{generate_uuid, generate_uuid7};
use super::{Function, define_function};

/// A name has the prefix `django_` if Django's is that of a function with other results.
pub(super) const FUNCTIONS: &[Function] = &[
    define_function(&[c"bitxor"], 2..=2, |call| {
        Ok((call.cast_to_integer(0)? ^ call.cast_to_integer(1)?).into())
    }),
    define_function(&[c"cot"], 1..=1, |call| Ok(call.cast_to_float(0)?.tan().recip().into())),
    define_function(&[c"django_md5"], 1..=1, compute_hex_digest::<md5::Md5>),
    define_function(&[c"django_sha1"], 1..=1, compute_hex_digest::<sha1::Sha1>),
    define_function(&[c"django_sha224"], 1..=1, compute_hex_digest::<sha2::Sha224>),
    define_function(&[c"django_sha256"], 1..=1, compute_hex_digest::<sha2::Sha256>),
    define_function(&[c"django_sha384"], 1..=1, compute_hex_digest::<sha2::Sha384>),
    define_function(&[c"django_sha512"], 1..=1, compute_hex_digest::<sha2::Sha512>),
    define_function(&[c"django_lpad"], 3..=3, |call| {
        call.cast_to_integer(1).and_then(|_| pad_text(call, Side::Left))
    }),
    define_function(&[c"django_rpad"], 3..=3, |call| {
        call.cast_to_integer(1).and_then(|_| pad_text(call, Side::Right))
    }),
    define_function(&[c"django_repeat"], 2..=2, |call| {
        call.cast_to_integer(1).and_then(|_| repeat_text(call))
    }),
    Function { is_deterministic: false, ..define_function(&[c"rand"], 0..=0, generate_fraction) },
    Function {
        is_deterministic: false,
        ..define_function(&[c"uuidv4"], 0..=0, |_| Ok(format!("{:032x}", generate_uuid(4)).into()))
    },
    Function {
        is_deterministic: false,
        ..define_function(&[c"uuidv7"], 0..=0, |_| Ok(format!("{:032x}", generate_uuid7()).into()))
    },
];

fn compute_hex_digest<Hasher: Digest>(call: &Call) -> CallResult {
    Ok(HEXLOWER.encode(&compute_digest::<Hasher>(call)?).into())
}

/// Returns a uniform float in `0.0..1.0`.
fn generate_fraction(_: &Call) -> CallResult {
    let mantissa = u64::from_le_bytes(generate_random_bytes()) >> (64 - f64::MANTISSA_DIGITS);
    Ok(Value::Real(mantissa as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64))
}
