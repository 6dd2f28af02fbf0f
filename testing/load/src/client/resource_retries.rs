//! Repeats the set-up's and the final check's requests, which run in a closed loop and so gather on
//! the slowest node, when they fail for lack of memory or time.

use std::time::Duration;

use bytes::Bytes;

use super::hrana::StatementResult;
use super::{Client, Failure};
use crate::data::dataset::Database;

/// The failures of a query that had to share its node's memory or cores with too many others.
const RESOURCE_FAILURE_KINDS: [&str; 2] = ["200 SQLITE_NOMEM", "200 STATEMENT_TIMEOUT"];
/// The last ones outlast the 20 s in which a node restricts a database that has passed a limit.
const RETRY_DELAYS_S: [u64; 7] = [1, 3, 9, 21, 21, 42, 84];

pub async fn execute_until_resources_suffice(
    client: &Client,
    database: &Database,
    body: Bytes,
    is_idempotent: bool,
    repeat_count: &mut u64,
) -> Result<Vec<StatementResult>, Failure> {
    let delays = RETRY_DELAYS_S.map(Duration::from_secs);
    retry_resource_failures(&delays, repeat_count, || {
        client.execute_with_retries(database, body.clone(), is_idempotent)
    })
    .await
}

async fn retry_resource_failures<T, F: Future<Output = Result<T, Failure>>>(
    delays: &[Duration],
    repeat_count: &mut u64,
    mut run_attempt: impl FnMut() -> F,
) -> Result<T, Failure> {
    for delay in delays {
        match run_attempt().await {
            Err(failure) if RESOURCE_FAILURE_KINDS.contains(&failure.kind.as_str()) => {}
            result => return result,
        }
        *repeat_count += 1;
        tokio::time::sleep(delay.mul_f64(1.0 + rand::random::<f64>() / 2.0)).await;
    }
    run_attempt().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Outcome;

    /// Returns whether a query succeeds within three attempts if `failure_count` attempts fail.
    async fn run_with_failures(kind: &str, failure_count: usize) -> bool {
        let mut failures = (0..failure_count).map(|_| Failure::new(Outcome::Refused, kind, ""));
        let run_attempt = || std::future::ready(failures.next().map_or(Ok(()), Err));
        retry_resource_failures(&[Duration::ZERO; 2], &mut 0, run_attempt).await.is_ok()
    }

    #[tokio::test]
    async fn only_a_temporary_lack_of_resources_is_no_violation() {
        assert!(run_with_failures("200 SQLITE_NOMEM", 2).await);
        assert!(run_with_failures("200 STATEMENT_TIMEOUT", 2).await);
        assert!(!run_with_failures("200 SQLITE_NOMEM", 3).await);
        assert!(!run_with_failures("200 SQLITE_CORRUPT", 1).await);
    }
}
