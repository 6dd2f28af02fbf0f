//! Tokens that are revoked while their requests wait, and while their transactions are open.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{Action, OperationKind, get_database_name};
use flotilla_node::{Credential, Operation, Reply, Request, TokenScope};
use futures::future::try_join_all;
use serde_json::{Value, json};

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

/// A revoked token continues its open transaction at the first owner. If `is_paused`, that was paused with its clock
/// stopped, and replaced meanwhile.
pub async fn run_read_after_revocation(begin: &str, is_paused: bool) -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 1, 1), async |cluster| {
        let (owner, name) = (cluster.find_owner(0)?, get_database_name(0));
        cluster.client_timeout.set(Duration::from_secs(10));
        let send_to = async |target, request| {
            cluster.send_request(target, 0, request).await.map_err(|error| error.message)
        };
        let description = create_request(&name, Operation::Describe, Bytes::new());
        let Reply::Info(database) = send_to(Target::Any, description).await? else {
            panic!("the reply has no Info")
        };
        let scope = TokenScope::Exact {
            database_id: database.id,
            token_generation: database.token_generation,
        };
        let read_schema = async |baton: Value, sql: &str| {
            let body = json!({"baton": baton, "requests": [{"type": "sequence", "sql": sql}]});
            let request =
                create_request(&name, Operation::Sql(Default::default()), body.to_string().into());
            let credential =
                Credential::Token { is_read_only: false, scope, expiry_time_ms: u64::MAX };
            let reply = send_to(Target::Only(owner.index), Request { credential, ..request }).await;
            let Ok(Reply::Body(body)) = reply else { return None };
            serde_json::from_slice::<Value>(&body)
                .ok()
                .filter(|body| body["results"][0]["type"] == "ok")
        };
        let response =
            read_schema(Value::Null, &format!("{begin}; SELECT * FROM sqlite_schema")).await;
        let baton = response.ok_or("the first read has failed".to_owned())?["baton"].take();

        let process = owner.machine.get_process().ok_or("the owner has no process".to_owned())?.id;
        let _isolation = is_paused.then(|| {
            process.pause_after(0);
            process.adjust_clock(Duration::ZERO, 0);
            let is_cut = move |request: &StoreRequest| request.machine == owner.index;
            (
                cluster.intercept_store(Phase::Request, Effect::Hold, is_cut),
                cluster.cut_from_peers(owner.index),
            )
        });
        let revocation = Operation::Configure {
            max_size_bytes: None,
            restrictions: Default::default(),
            revokes_tokens: true,
        };
        send_to(Target::AnyExcept(owner.index), create_request(&name, revocation, Bytes::new()))
            .await?;
        process.adjust_clock(Duration::ZERO, 100);
        process.resume();
        let response = read_schema(baton, "SELECT * FROM sqlite_schema").await;
        require(response.is_none(), || "a revoked token has read its snapshot".to_owned())
    })
    .await
}

/// Each revocation requests a snapshot. Unused packs must be deleted although one of those is always running.
pub async fn run_overlapping_snapshot_requests() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1).without_history();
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
