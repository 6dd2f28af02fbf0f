use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

/// The limit on waits for a state change. It detects a hang, and is no speed assertion.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Calls `check` until it succeeds. After `WAIT_TIMEOUT`, returns its last error.
pub async fn wait_until<T, F>(condition: &str, mut check: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match check().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() >= deadline => {
                return Err(error
                    .context(format!("timeout after {WAIT_TIMEOUT:?} waiting until {condition}")));
            }
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}
