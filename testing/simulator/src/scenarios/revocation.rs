//! Tokens that are revoked while their requests wait, and while their transactions are open.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{Action, OperationKind};

use super::script::{require_success, run_script};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Phase, StoreRequest};
use crate::failure::Failure;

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
