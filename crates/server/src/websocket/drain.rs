//! Chooses when a drain closes a socket. A request that crosses the close frame fails, and stock
//! clients do not repeat it, but they reconnect if the socket has closed before it.

use std::time::Duration;

use flotilla_runtime::CancellationToken;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long after `close_idle` a socket without a pause stays open.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Completes after `close_idle`, if possible early in one of the client's long pauses.
/// Shorter pauses are the round trips inside one of its operations.
pub async fn wait_until_closable(
    mut is_busy: watch::Receiver<bool>,
    drain_request: &CancellationToken,
    close_idle: &CancellationToken,
) {
    let (mut longest_pause, mut pause_start_time) = (Duration::ZERO, None);
    let measure_pauses = async {
        drain_request.wait_until_cancelled().await;
        while is_busy.wait_for(|is_busy| !is_busy).await.is_ok() {
            let start_time = *pause_start_time.insert(Instant::now());
            if is_busy.changed().await.is_err() {
                break;
            }
            (longest_pause, pause_start_time) = (longest_pause.max(start_time.elapsed()), None);
        }
    };
    close_idle.run_until_cancelled(measure_pauses).await;
    let is_idle = pause_start_time.is_some_and(|time| time.elapsed() > 2 * longest_pause);
    // A fenced node answers no further request.
    if is_idle || !drain_request.is_cancelled() {
        return;
    }
    let wait_for_pause = async {
        // The current pause may be about to end.
        _ = is_busy.changed().await;
        while is_busy.wait_for(|is_busy| !is_busy).await.is_ok()
            && matches!(timeout(longest_pause / 4, is_busy.changed()).await, Ok(Ok(())))
        {}
    };
    _ = timeout(PAUSE_TIMEOUT, wait_for_pause).await;
}
