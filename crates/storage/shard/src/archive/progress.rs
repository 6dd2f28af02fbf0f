//! Reports up to which time the archive is complete, and notices when it has been emptied.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;

use flotilla_format::archive::{ArchiveProgress, TIMELINE_KEY};
use flotilla_format::{ShardId, StoredFormat};
use flotilla_store::{PutCondition, PutOutcome, StoredObject};
use futures::future::select;

use super::Archiver;

/// In a refill, each shard writes its chunks from its checkpoint on, the packs that the archive lacks, and a base.
#[derive(Default)]
pub(super) struct Refills {
    pub count: u64,
    /// The Unix time at which the archive was last found emptied.
    pub loss_time_ms: u64,
}

/// A report keeps the shards that the node has had, whose next owners may not have reported yet.
struct Report {
    times: BTreeMap<ShardId, u64>,
    /// Without it, a delayed write could replace a later report.
    condition: PutCondition,
}

impl Report {
    fn from_object(object: Option<StoredObject>) -> Self {
        let Some(StoredObject { bytes, version }) = object else {
            return Self { times: BTreeMap::new(), condition: PutCondition::Absent };
        };
        let times = ArchiveProgress::decode(&bytes).map(|progress| progress.0).unwrap_or_default();
        Self { times: times.into_iter().collect(), condition: PutCondition::Matches(version) }
    }
}

impl Archiver {
    pub(super) async fn write_progress(&self, key: &str) {
        let mut report = Report::from_object(self.store.get(key, None).await);
        self.report_until_emptied(key, &mut report).await;
        loop {
            tracing::error!("the archive was emptied; this node fills it again");
            report.times.clear();
            {
                let mut refills = self.refills.lock();
                refills.count += 1;
                refills.loss_time_ms = self.context.get_unix_time_ms();
            }
            self.wait_for_timeline().await;
            select(pin!(self.repeat_refills()), pin!(self.report_until_emptied(key, &mut report)))
                .await;
        }
    }

    /// The deletion of many objects takes an unknown time, so refills follow at doubling intervals.
    async fn repeat_refills(&self) {
        for exponent in 0..20 {
            self.copy_cluster_object().await;
            self.context.runtime.sleep(self.context.config.snapshot_period * (1 << exponent)).await;
            self.refills.lock().count += 1;
        }
        pending().await
    }

    async fn report_until_emptied(&self, key: &str, report: &mut Report) {
        loop {
            for ((shard, _), archive) in self.archives.lock().iter() {
                let time_ms = report.times.entry(*shard).or_default();
                *time_ms = self.get_complete_time_ms(archive).max(*time_ms);
            }
            let bytes = ArchiveProgress(report.times.clone().into_iter().collect()).encode();
            match self.store.put_if(key, bytes, report.condition.clone()).await {
                PutOutcome::Stored(version) => report.condition = PutCondition::Matches(version),
                PutOutcome::Superseded(None) => {
                    report.condition = PutCondition::Absent;
                    return;
                }
                PutOutcome::Superseded(object) => *report = Report::from_object(object),
            }
            self.context.runtime.sleep(self.period / 2).await;
            if self.store.get(TIMELINE_KEY, None).await.is_none() {
                return;
            }
        }
    }
}
