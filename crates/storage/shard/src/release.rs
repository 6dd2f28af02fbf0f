//! Gives a shard up.

use std::time::Duration;

use flotilla_pages::PageError;
use flotilla_runtime::mutation::{Mutation, is_mutated};

use crate::Shard;
use crate::snapshot::Purpose;

/// A release is abandoned if the snapshot before it, which is of similar size, takes longer.
const MAX_RELEASE_PAUSE: Duration = Duration::from_millis(500);

impl Shard {
    /// Stops the shard once `warm_next_owner` and `wait_until_idle` have completed, and stores all of it
    /// in a manifest without an owner. Returns false, and still serves, if uploads are too slow for that.
    ///
    /// After an error it still serves, unless `is_serving` says otherwise. Call it on
    /// `Pool::Background`, and do not cancel it.
    pub async fn release(
        &self,
        warm_next_owner: impl Future<Output = ()>,
        wait_until_idle: impl Future<Output = ()>,
    ) -> Result<bool, PageError> {
        let mut stored = self.stored.lock().await;
        self.write_snapshot(&mut stored, Purpose::BeginRelease).await?;
        warm_next_owner.await;
        let start_time = self.context.runtime.get_monotonic_time();
        self.write_snapshot(&mut stored, Purpose::PrepareRelease).await?;
        // On a saturated link, commits wait as long as the pause would last, and only a move helps.
        let max_time = MAX_RELEASE_PAUSE + 4 * self.context.log.get_overdue_delay();
        if self.context.runtime.get_elapsed_time(start_time) > max_time {
            return Ok(false);
        }
        wait_until_idle.await;
        {
            let mut state = self.state.lock();
            state.is_serving = is_mutated(Mutation::ServeDuringRelease);
            state.contents.databases.values_mut().for_each(|d| self.drop_unlogged_commits(d));
        }
        // The shard never resumes in this epoch, so a write with an unknown outcome is harmless.
        self.write_snapshot(&mut stored, Purpose::Release).await.map(|()| true)
    }
}
