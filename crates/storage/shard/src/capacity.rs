//! Where a write waits for the write budget.

use std::time::Duration;

use flotilla_budget::{Admission, Charge, Demand};
use flotilla_format::{DatabaseId, DatabaseName};
use flotilla_runtime::Pool;

use crate::{Shard, ShardError};

/// The time in which a write that has waited usually commits.
const GRANT_TIME: Duration = Duration::from_millis(20);

impl Shard {
    /// Waits until a commit like the last one would be admitted, so that writes wait as tasks instead of in `commit`.
    /// Returns false if too many writes wait, and true if the database is gone, so that the write fails.
    pub async fn wait_for_write_capacity(&self, name: &DatabaseName, id: DatabaseId) -> bool {
        self.wait_for_merges(id).await;
        let Ok(Admission::Queued(receiver)) = self.request_admission(name, id, Demand::Write)
        else {
            return true;
        };
        let Ok(grant) = receiver.await else {
            return self
                .lock_if_serving()
                .map_or(true, |mut state| state.get_database(name, id).is_err());
        };
        let timer = self.context.runtime.sleep(GRANT_TIME);
        self.context.runtime.spawn(Pool::Foreground, async move {
            timer.await;
            drop(grant);
        });
        true
    }

    /// Charges the database for `commit_bytes`. It blocks while they do not fit.
    pub(crate) fn admit_commit(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        commit_bytes: u64,
    ) -> Result<Charge, ShardError> {
        let receiver = match self.request_admission(name, id, Demand::Commit(commit_bytes))? {
            Admission::Granted(charge) => return Ok(charge),
            Admission::Queued(receiver) => receiver,
        };
        let (runtime, timeout) = (&self.context.runtime, self.context.config.admission_timeout);
        let result = runtime.block_on(runtime.run_with_timeout(timeout, receiver));
        if let Some(Ok(charge)) = result.ok_or(ShardError::Stopped)? {
            return Ok(charge);
        }
        let account_bytes =
            self.lock_if_serving()?.get_database(name, id)?.account.get_used_bytes();
        Err(ShardError::Overloaded { commit_bytes, account_bytes })
    }

    /// The demand is queued under the shard's lock, so that a release or a deletion cancels it.
    pub(crate) fn request_admission(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        demand: Demand,
    ) -> Result<Admission, ShardError> {
        Ok(self.lock_if_serving()?.get_database(name, id)?.account.request_admission(demand))
    }
}
