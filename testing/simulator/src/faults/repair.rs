//! `flotilla repair --yes` beside running nodes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use flotilla_format::ShardId;
use flotilla_shard::repair::{Repairer, ShardLoss};

use crate::cluster::Cluster;
use crate::executor::{self, random, sleep};
use crate::statistics::count_event;

/// What a repair reported of one shard.
#[derive(Debug)]
pub struct RepairFinding {
    pub time: Duration,
    /// The error is that of a shard that cannot be repaired.
    pub loss: Result<Option<ShardLoss>, String>,
}

pub type RepairFindings = Rc<RefCell<Vec<RepairFinding>>>;

impl Cluster {
    /// Plans, reports and writes as the command does, with a pause in which the plans can become
    /// obsolete.
    pub async fn run_repair(&self) {
        let (findings, shard_count) = (self.repair_findings.clone(), self.config.shard_count);
        let tool = async move |store| {
            let (repairer, mut plans) = (Repairer::new(store), Vec::new());
            for shard in (0..shard_count).map(ShardId) {
                plans.extend(repairer.plan_repair(shard).await.transpose());
            }
            for plan in &plans {
                let loss = plan.as_ref().map(|plan| plan.loss.clone()).map_err(ToString::to_string);
                count_event(match &loss {
                    Ok(None) => "repair.recovered",
                    Ok(Some(ShardLoss { lost_record_count: None, .. })) => "repair.unknown_end",
                    Ok(Some(_)) => "repair.loss",
                    Err(_) => "repair.refused",
                });
                tracing::info!("a repair reports {loss:?}");
                findings.borrow_mut().push(RepairFinding { time: executor::get_time(), loss });
            }
            for plan in plans.into_iter().flatten() {
                sleep(random::generate_log_uniform_duration(1..512)).await;
                let (shard, result) = (plan.shard, repairer.apply_repair(plan).await);
                tracing::info!("the repair of shard {shard} has the result {result:?}");
            }
        };
        self.run_store_tool(tool).await;
    }
}
