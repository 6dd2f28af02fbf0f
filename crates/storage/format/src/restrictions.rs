//! The stored form of `Restrictions`. Its two numbers share one variable-length integer, so the records and manifests
//! of versions 2 and 3, which have only the rate there, decode unchanged.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Restrictions;

pub(crate) fn serialize<S: Serializer>(
    value: &Restrictions,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let limits = u64::from(value.statement_timeout_ms) << u32::BITS
        | u64::from(value.max_requests_per_second);
    (value.block_reads, value.block_writes, value.delete_protection, limits).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Restrictions, D::Error> {
    let (block_reads, block_writes, delete_protection, limits): (_, _, _, u64) =
        Deserialize::deserialize(deserializer)?;
    Ok(Restrictions {
        block_reads,
        block_writes,
        delete_protection,
        max_requests_per_second: limits as u32,
        statement_timeout_ms: (limits >> u32::BITS) as u32,
    })
}
