//! The start-up check that a store has the semantics on which fencing depends.

use bytes::Bytes;
use futures::future::join_all;

use crate::{PutCondition, PutOutcome, Store};

const RACING_WRITER_COUNT: u8 = 8;

/// Returns a description of the first defect found.
pub async fn check_store_semantics(store: &Store) -> Result<(), String> {
    let key = format!("probes/{:016x}", store.get_runtime().generate_random_u64());
    let result = check_key(store, &key).await;
    store.delete(vec![key]).await;
    result
}

async fn check_key(store: &Store, key: &str) -> Result<(), String> {
    let mut condition = PutCondition::Absent;
    for (round, header) in [(0, "If-None-Match"), (1, "If-Match")] {
        let put_bytes =
            |writer| store.put_if(key, Bytes::from(vec![round, writer, 0]), condition.clone());
        let mut outcomes = join_all((0..RACING_WRITER_COUNT).map(put_bytes)).await;
        outcomes.push(put_bytes(RACING_WRITER_COUNT).await);
        outcomes.retain(|outcome| matches!(outcome, PutOutcome::Stored(_)));
        let [PutOutcome::Stored(version)] = &outcomes[..] else {
            return Err(format!(
                "the store does not enforce conditional writes: {} competing writes with {header} succeeded, expected 1",
                outcomes.len()
            ));
        };
        condition = PutCondition::Matches(version.clone());
    }
    match store.read_range(key, 0..1).await {
        Ok(bytes) if bytes[..] == [1] => Ok(()),
        _ => Err("the store does not return the latest write to a ranged read".to_owned()),
    }
}
