//! The start-up check that a store is usable, and has the semantics on which fencing depends.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::PROBE_PREFIX;
use futures::future::join_all;

use crate::client::MAX_RETRY_DELAY;
use crate::{PutCondition, PutOutcome, Store, StoreError};

const RACING_WRITER_COUNT: u8 = 8;
/// How long each step of a start waits for a store that is overloaded or does not answer.
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that is starting or restarting briefly refuses connections, as a wrong endpoint does.
const MAX_MISCONFIGURED_COUNT: u32 = 8;
const MAX_REJECTION_COUNT: u32 = 32;

/// Returns a description of the first defect found.
pub async fn check_store(store: &Store) -> Result<(), String> {
    let runtime = store.get_runtime();
    let generate_key = || format!("{PROBE_PREFIX}{:016x}", runtime.generate_random_u64());
    check_access(store, generate_key()).await?;
    let key = generate_key();
    let probe = async {
        let result = check_semantics(store, &key).await;
        let keys = [key.clone()];
        wait_for_answer(store, "DELETE", || store.get_backend().delete(&keys)).await?;
        result
    };
    let result = runtime.run_with_timeout(OUTAGE_TIMEOUT, probe).await;
    result
        .ok_or_else(|| format!("conditional writes did not complete within {OUTAGE_TIMEOUT:?}"))?
}

/// Sends each kind of request. `Store` retries forever, which would hide a missing permission.
async fn check_access(store: &Store, key: String) -> Result<(), String> {
    let (backend, keys) = (store.get_backend(), [key]);
    let key = &keys[0];
    let put = |condition| backend.put(key, Bytes::from_static(b"probe"), condition);
    wait_for_answer(store, "GET", || backend.get(key, None)).await?;
    wait_for_answer(store, "PUT", || put(PutCondition::Absent)).await?;
    // A race or a lost response can also cause a rejection, but not every time.
    for rejection_count in 1.. {
        let Some(object) = wait_for_answer(store, "GET", || backend.get(key, None)).await? else {
            break;
        };
        let condition = PutCondition::Matches(object.version);
        if wait_for_answer(store, "PUT", || put(condition.clone())).await?.is_some() {
            break;
        }
        if rejection_count == MAX_REJECTION_COUNT {
            return Err(format!(
                "the store rejected {rejection_count} writes whose condition held ({condition:?})"
            ));
        }
    }
    wait_for_answer(store, "DELETE", || backend.delete(&keys)).await?;
    wait_for_answer(store, "LIST", || backend.list(PROBE_PREFIX)).await.map(drop)
}

/// Repeats a request until the store handles it. `None` is a missing key or a rejected condition.
async fn wait_for_answer<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    operation: &str,
    send_request: impl Fn() -> F,
) -> Result<Option<T>, String> {
    let runtime = store.get_runtime();
    let start_time = runtime.get_monotonic_time();
    let (mut attempt_count, mut misconfigured_count) = (0u32, 0);
    loop {
        let error = match runtime.run_with_timeout(ATTEMPT_TIMEOUT, send_request()).await {
            Some(Ok(output)) => return Ok(Some(output)),
            Some(Err(StoreError::NotFound | StoreError::Rejected)) => return Ok(None),
            Some(Err(error)) => error,
            None => StoreError::Unanswered(format!(
                "the endpoint did not answer within {ATTEMPT_TIMEOUT:?}"
            )),
        };
        let is_misconfigured = error.is_misconfiguration();
        misconfigured_count = if is_misconfigured { misconfigured_count + 1 } else { 0 };
        if misconfigured_count == MAX_MISCONFIGURED_COUNT
            || runtime.get_elapsed_time(start_time) >= OUTAGE_TIMEOUT
        {
            return Err(format!("{operation}: {error}"));
        }
        attempt_count += 1;
        if !is_misconfigured && attempt_count.is_power_of_two() {
            tracing::warn!(operation, attempt_count, %error, "waiting for the store");
        }
        runtime.sleep_with_jitter(MAX_RETRY_DELAY).await;
    }
}

async fn check_semantics(store: &Store, key: &str) -> Result<(), String> {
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
