//! One race for each rule of the quorum, which loses a commit or serves a stale read without that rule.
//!
//! The log buckets are `A`, `B` and `C`. The owner never learns from the main bucket that it is sealed.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::keys::{format_fence_key, format_log_prefix, parse_key_id};
use flotilla_format::{NodeStatus, Slot};
use futures::future::join;

use super::script::{Owner, run_script, wait_for_condition, wait_for_match};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Interception, Method, Phase, StoreRequest, format_bucket_key};
use crate::executor::{run_with_timeout, sleep, start_task};
use crate::failure::{Failure, require};
use crate::faults::seal_from_outside;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// Several round trips, and too short for a failure detector.
const STEP_TIME: Duration = Duration::from_millis(80);

type Script = Result<(), Failure>;

/// Runs `script` with one node. The second machine is stopped, and takes over in `replace_owner`.
async fn run_zone_script(script: impl AsyncFnOnce(&Rc<Cluster>, &Owner) -> Script) -> Script {
    run_script(ClusterConfig::new(2, 1, 1).with_zones(), async |cluster| {
        let owner = cluster.find_owner(0)?;
        cluster.machines[1 - owner.index].shut_down().await;
        sleep(Duration::from_secs(1)).await;
        let _hidden_record = cluster.hide_node_record(&owner);
        script(cluster, &owner).await
    })
    .await
}

impl Cluster {
    /// Holds the requests of `machine` to `buckets` for which `filter` holds.
    fn hold_bucket_requests(
        &self,
        machine: usize,
        buckets: &'static [usize],
        filter: impl Fn(&StoreRequest) -> bool + Send + 'static,
    ) -> Interception {
        self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == machine
                && request.bucket.is_some_and(|bucket| buckets.contains(&bucket))
                && filter(request)
        })
    }

    fn hold_uploads(&self, owner: &Owner, buckets: &'static [usize]) -> Interception {
        self.hold_bucket_requests(owner.index, buckets, |request| request.method == Method::Put)
    }

    /// Keeps `owner` from seeing a fence or a seal in `buckets`.
    fn hide_fences(&self, owner: &Owner, buckets: &'static [usize]) -> Interception {
        self.hold_bucket_requests(owner.index, buckets, |r| r.is_request_for(Method::Get, "log/"))
    }

    async fn seal_without(&self, owner: &Owner, buckets: &'static [usize]) {
        let cut = self.hold_bucket_requests(TOOL_MACHINE, buckets, |_| true);
        run_with_timeout(Duration::from_secs(5), seal_from_outside(self, owner.incarnation)).await;
        cut.discard_messages();
    }

    /// Starts an operation on `owner`, and returns after `STEP_TIME`.
    async fn start_on_owner(self: &Rc<Self>, owner: &Owner, kind: OperationKind) {
        self.add_pending_operations(self.run_operation(Target::Only(owner.index), kind, 0));
        sleep(STEP_TIME).await;
    }

    /// Lets the other machine take over and commit, while `owner` hears of neither.
    async fn replace_owner(self: &Rc<Self>, owner: &Owner) -> Result<Vec<Interception>, Failure> {
        let (index, successor) = (owner.index, &self.machines[1 - owner.index]);
        let mut cuts = self.cut_from_peers(index);
        cuts.push(self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == index && request.bucket.is_none()
        }));
        successor.start();
        wait_for_condition("the successor's start", || successor.get_node().is_some()).await?;
        self.write_all_databases(Target::Only(successor.index)).await?;
        Ok(cuts)
    }

    fn find_last_slot(&self, owner: &Owner, bucket: usize) -> Slot {
        let prefix = format_bucket_key(Some(bucket), &format_log_prefix(owner.incarnation));
        let entries = self.store.list_objects(&prefix);
        Slot(entries.iter().filter_map(|entry| parse_key_id(&entry.key)).max().unwrap_or(0))
    }
}

/// Only `A` stores a batch, or a blob, and is then destroyed with the owner.
pub async fn run_single_copy(kind: OperationKind, prefix: &'static str) -> Script {
    run_zone_script(async |cluster, owner| {
        let uploads = cluster.hold_bucket_requests(owner.index, &[B, C], move |r| {
            r.is_request_for(Method::Put, prefix)
        });
        // A heartbeat would expose the loss as damage.
        let heartbeats = cluster.hold_requests(owner.index, Method::Put, "heartbeats/");
        cluster.start_on_owner(owner, kind).await;
        wait_for_match(&uploads).await?;
        sleep(2 * STEP_TIME).await;
        owner.machine.kill();
        uploads.discard_messages();
        heartbeats.discard_messages();
        cluster.destroy_bucket(A, true);
        Ok(())
    })
    .await
}

/// While only `A` stores the owner's batches, `B` and `C` are sealed. They then accept slots above their seals.
pub async fn run_window_on_one_copy() -> Script {
    run_zone_script(async |cluster, owner| {
        let _fences = cluster.hide_fences(owner, &[A, B, C]);
        let uploads = cluster.hold_uploads(owner, &[B, C]);
        let end_slot = cluster.find_last_slot(owner, A) + 64;
        cluster.start_on_owner(owner, OperationKind::Write).await;
        wait_for_condition("a full window", || cluster.find_last_slot(owner, A) >= end_slot)
            .await?;
        cluster.seal_without(owner, &[A]).await;
        uploads.discard_messages();
        sleep(Duration::from_secs(3)).await;
        Ok(())
    })
    .await
}

/// `A` and `B` have a commit, and `C` answers the sealer long before `B` does.
pub async fn run_sealer_with_lagging_bucket() -> Script {
    run_zone_script(async |cluster, owner| {
        let uploads = cluster.hold_uploads(owner, &[C]);
        cluster.write_all_databases(Target::Any).await?;
        owner.machine.kill();
        uploads.discard_messages();
        let _slow_bucket =
            cluster.intercept_store(Phase::Request, Effect::Delay(3 * STEP_TIME), |r| {
                r.machine == TOOL_MACHINE && r.bucket == Some(B)
            });
        // The heartbeat would expose the loss as damage.
        let heartbeats = cluster.hold_requests(TOOL_MACHINE, Method::Get, "heartbeats/");
        cluster.seal_without(owner, &[A]).await;
        heartbeats.discard_messages();
        Ok(())
    })
    .await
}

/// `C` lags by more than a window when `B` and `C` are sealed. The owner then reaches `A` and `C`.
pub async fn run_lag_beyond_the_window() -> Script {
    run_zone_script(async |cluster, owner| {
        let _fences = cluster.hide_fences(owner, &[A, B, C]);
        let lag = cluster.intercept_store(Phase::Request, Effect::Fail, |r| r.bucket == Some(C));
        let end_slot = cluster.find_last_slot(owner, C) + 80;
        while cluster.find_last_slot(owner, A) < end_slot {
            cluster.write_all_databases(Target::Any).await?;
        }
        drop(lag);
        let uploads = cluster.hold_uploads(owner, &[A, B, C]);
        cluster.seal_without(owner, &[A]).await;
        let _uploads_to_b = cluster.hold_uploads(owner, &[B]);
        uploads.discard_messages();
        cluster.start_on_owner(owner, OperationKind::Write).await;
        sleep(Duration::from_secs(1)).await;
        Ok(())
    })
    .await
}

/// The fence reaches only `A` for a long time, and the replaced owner asks `B` and `C`.
pub async fn run_delayed_fence() -> Script {
    run_zone_script(async |cluster, owner| {
        let _requests_to_a = cluster.hold_bucket_requests(owner.index, &[A], |_| true);
        let _uploads = cluster.hold_uploads(owner, &[B, C]);
        let key = format_fence_key(owner.incarnation);
        let fences = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.method == Method::Put && request.key == key && request.bucket != Some(A)
        });
        cluster.seal_without(owner, &[]).await;
        let status = cluster.read_node_record(owner.incarnation).map(|record| record.status);
        let _fences = (status == Some(NodeStatus::Sealed)).then_some(fences);
        let _cuts = cluster.replace_owner(owner).await?;
        cluster.start_on_owner(owner, OperationKind::Read).await;
        Ok(())
    })
    .await
}

/// `B` and `C` are sealed, and the replaced owner reaches only `A`, with requests of `method`.
pub async fn run_read_through_unsealed_bucket(method: Method) -> Script {
    run_zone_script(async |cluster, owner| {
        let _sealed_buckets = cluster.hold_bucket_requests(owner.index, &[B, C], |_| true);
        let _other_requests = cluster.hold_bucket_requests(owner.index, &[A], move |request| {
            request.method != method && request.key.starts_with("log/")
        });
        cluster.seal_without(owner, &[A]).await;
        let _cuts = cluster.replace_owner(owner).await?;
        cluster.start_on_owner(owner, OperationKind::Read).await;
        cluster.start_on_owner(owner, OperationKind::Write).await;
        Ok(())
    })
    .await
}

/// `B` and `C` are sealed, `B` restarts empty, and the replaced owner writes to `A` and `B`.
pub async fn run_empty_restart_after_seal() -> Script {
    run_zone_script(async |cluster, owner| {
        let _requests_to_c = cluster.hold_bucket_requests(owner.index, &[C], |_| true);
        let requests_to_b =
            cluster.hold_bucket_requests(owner.index, &[B], |r| r.key != "identity");
        cluster.seal_without(owner, &[A]).await;
        cluster.destroy_bucket(B, false);
        requests_to_b.discard_messages();
        cluster.start_on_owner(owner, OperationKind::Write).await;
        Ok(())
    })
    .await
}

/// `A` and `B` have a commit. `B` is emptied beneath the sealer's connections, and `A` answers late.
pub async fn run_bucket_emptied_during_seal() -> Script {
    run_zone_script(async |cluster, owner| {
        let uploads = cluster.hold_uploads(owner, &[C]);
        cluster.write_all_databases(Target::Any).await?;
        owner.machine.kill();
        uploads.discard_messages();
        cluster.store.profile.lock().reconnection_probability = 0.0;
        let requests_to_a = cluster.hold_bucket_requests(TOOL_MACHINE, &[A], |_| true);
        let requests_to_b =
            cluster.hold_bucket_requests(TOOL_MACHINE, &[B], |r| r.key != "identity");
        let heartbeats = cluster.hold_requests(TOOL_MACHINE, Method::Get, "heartbeats/");
        let faults = async {
            wait_for_match(&requests_to_b).await?;
            sleep(STEP_TIME).await;
            cluster.store.empty_log_bucket(B);
            drop(requests_to_b);
            sleep(Duration::from_secs(1)).await;
            drop(requests_to_a);
            Ok(())
        };
        let ((), result) = join(seal_from_outside(cluster, owner.incarnation), faults).await;
        heartbeats.discard_messages();
        result
    })
    .await
}

/// Only `A` has an unacknowledged batch. A sealer without `A` is overtaken by one with `A`, whose result a read shows.
pub async fn run_sealers_with_different_tails() -> Script {
    run_zone_script(async |cluster, owner| {
        let uploads = cluster.hold_uploads(owner, &[B, C]);
        cluster.start_on_owner(owner, OperationKind::Write).await;
        owner.machine.kill();
        uploads.discard_messages();
        let cut = cluster.hold_bucket_requests(TOOL_MACHINE, &[A], |_| true);
        let (sealing_cluster, incarnation) = (cluster.clone(), owner.incarnation);
        let first_seal =
            start_task(async move { seal_from_outside(&sealing_cluster, incarnation).await });
        let is_frozen =
            || cluster.read_node_record(incarnation).is_some_and(|r| r.status != NodeStatus::Live);
        wait_for_condition("the freeze", is_frozen).await?;
        let swap = cluster.hold_requests(TOOL_MACHINE, Method::Put, "nodes/");
        wait_for_match(&swap).await?;
        let successor = &cluster.machines[1 - owner.index];
        let index = successor.index;
        let _slow_bucket =
            cluster.intercept_store(Phase::Request, Effect::Delay(STEP_TIME), move |r| {
                r.machine == index && r.bucket == Some(C)
            });
        let _snapshots = cluster.hold_requests(index, Method::Put, "layers/");
        successor.start();
        wait_for_condition("the successor's start", || successor.get_node().is_some()).await?;
        cluster.write_all_databases(Target::Only(index)).await?;
        let record = cluster.read_node_record(incarnation);
        drop((swap, cut));
        first_seal.await;
        successor.kill();
        require(cluster.read_node_record(incarnation) == record, || {
            "a sealed record has changed".to_owned()
        })
    })
    .await
}

/// Like `run_empty_restart_after_seal`, but `B` is emptied beneath the owner's connections, just after it has read the identity.
pub async fn run_bucket_emptied_after_seal() -> Script {
    run_zone_script(async |cluster, owner| {
        cluster.store.profile.lock().reconnection_probability = 0.0;
        let _requests_to_c = cluster.hold_bucket_requests(owner.index, &[C], |_| true);
        let requests_to_b = cluster.hold_bucket_requests(owner.index, &[B], |_| true);
        let _identity_reads =
            cluster.hold_bucket_requests(owner.index, &[B], |r| r.key == "identity");
        cluster.seal_without(owner, &[A]).await;
        cluster.store.empty_log_bucket(B);
        requests_to_b.discard_messages();
        cluster.start_on_owner(owner, OperationKind::Write).await;
        Ok(())
    })
    .await
}

/// Only `A` has a batch of a killed owner. An export without `B` shows it, and a sealer without `A` must keep it.
pub async fn run_export_of_single_copy(is_read_only: bool) -> Script {
    run_zone_script(async |cluster, owner| {
        let uploads = cluster.hold_uploads(owner, &[B, C]);
        cluster.start_on_owner(owner, OperationKind::Write).await;
        owner.machine.kill();
        uploads.discard_messages();
        let outage = cluster.hold_bucket_requests(TOOL_MACHINE, &[B], |_| true);
        let refusal = cluster.intercept_store(Phase::Request, Effect::Fail, move |request| {
            is_read_only && (request.machine, request.method) == (TOOL_MACHINE, Method::Put)
        });
        let files = cluster.read_files_from_bucket().await?;
        outage.discard_messages();
        drop(refusal);
        cluster.seal_without(owner, &[A]).await;
        require(cluster.read_files_from_bucket().await? == files, || {
            "a takeover has discarded an exported commit".to_owned()
        })
    })
    .await
}
