//! Finds the cluster's busiest databases by asking every member for its own.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_engine::{DatabaseActivity, MAX_REPORTED_DATABASE_COUNT};
use flotilla_runtime::Pool;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

use crate::protocol::PeerRequest;
use crate::{DatabaseFailures, Node};

/// A measurement takes one second of it.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);

/// The fields are those of the admin API.
#[derive(Serialize, Deserialize)]
pub struct ClusterActivity {
    /// The busiest first.
    pub databases: Vec<DatabaseActivity>,
    /// The databases with the most timeouts and memory failures, of those that had one in the last minute.
    #[serde(default)]
    pub failures: Vec<DatabaseFailures>,
    pub unreachable_member_count: usize,
}

type MemberActivity = (Vec<DatabaseActivity>, Vec<DatabaseFailures>);

impl Node {
    pub async fn measure_cluster_activity(self: &Arc<Self>) -> ClusterActivity {
        let peers = self.cluster.get_peers();
        let calls = peers.iter().map(|peer| async {
            let request = PeerRequest::MeasureActivity;
            let call = self.cluster.call::<MemberActivity>(peer, &request, Bytes::new());
            Some(self.runtime.run_with_timeout(MEMBER_TIMEOUT, call).await?.ok()?.0)
        });
        let own_activity = self.runtime.run_until_cancelled(self.measure_own_activity());
        let (own_activity, mut replies) = join(own_activity, join_all(calls)).await;
        replies.push(own_activity);
        let unreachable_member_count = replies.iter().filter(|reply| reply.is_none()).count();
        let (mut databases, mut failures) = MemberActivity::default();
        for (member_databases, member_failures) in replies.into_iter().flatten() {
            databases.extend(member_databases);
            failures.extend(member_failures);
        }
        failures.sort_by_key(|database| {
            Reverse(database.timeout_count + database.memory_failure_count)
        });
        failures.truncate(MAX_REPORTED_DATABASE_COUNT);
        databases.sort_by(|left, right| right.busy_ms.total_cmp(&left.busy_ms));
        databases.truncate(MAX_REPORTED_DATABASE_COUNT);
        ClusterActivity { databases, failures, unreachable_member_count }
    }

    pub(crate) async fn measure_own_activity(&self) -> MemberActivity {
        let engine = self.engine.clone();
        let measurement = async move { engine.measure_activity().await };
        let databases = self.runtime.run_until_dropped(Pool::Background, measurement).await;
        (databases, self.executor.recent_failures.list_databases())
    }
}
