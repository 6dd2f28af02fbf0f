//! Tokens that are revoked while their requests wait, and while their transactions are open.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{Action, OperationKind, get_database_name};
use flotilla_node::Operation;
use futures::future::try_join_all;

use super::script::{require_success, run_script};
use crate::client::{Target, create_request};
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Phase, StoreRequest};
use crate::failure::{Failure, require};

pub async fn run_revocation() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        for _ in 0..5 {
            let outcome = cluster.run_operation(Target::Any, OperationKind::Revocation, 0).await;
            require_success("a revocation", [outcome])?;
        }
        Ok(())
    })
    .await
}

/// The token's requests all go to the first owner, which is cut off just before the revocation.
pub async fn run_revocation_after_takeover() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?.index;
        cluster.client_timeout.set(Duration::from_secs(10));
        let isolation = Rc::new(RefCell::new(None));
        let cuts = isolation.clone();
        let client = cluster.create_custom_client(async move |cluster, request| {
            if matches!(request.action, Action::RevokeTokens) {
                let is_cut = move |request: &StoreRequest| request.machine == owner;
                let store_cut = cluster.intercept_store(Phase::Request, Effect::Hold, is_cut);
                cuts.replace(Some((store_cut, cluster.cut_from_peers(owner))));
            }
            let has_token = request.token.is_some();
            let target = if has_token { Target::Only(owner) } else { Target::AnyExcept(owner) };
            cluster.send_checked_request(target, request).await
        });
        let outcome =
            cluster.workload.run_operation_on(&client, OperationKind::Revocation, 0).await;
        isolation.take();
        require_success("a revocation", [outcome])
    })
    .await
}

/// Each revocation requests a snapshot. Unused packs must be deleted although one of those is always running.
pub async fn run_overlapping_snapshot_requests() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node.snapshot_period = Duration::from_millis(500);
    run_script(config, async |cluster| {
        let request_snapshots = async |_| {
            for _ in 0..100 {
                cluster.write_all_databases(Target::Any).await?;
                let name = get_database_name(0);
                let request = create_request(&name, Operation::WriteSnapshot, Bytes::new());
                cluster
                    .send_request(Target::Any, 0, request)
                    .await
                    .map_err(|error| error.message)?;
            }
            let pack_count = cluster.store.list_objects("layers/").len();
            require(pack_count <= 50, || format!("pack_count={pack_count}, expected at most 50"))
        };
        try_join_all((0..3).map(request_snapshots)).await.map(drop)
    })
    .await
}
