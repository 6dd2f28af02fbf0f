//! The response to a restore that a node repeats after its owner has failed.

use std::time::Duration;

use bytes::Bytes;
use flotilla_node::{EarlierState, HistoryOperation, NodeError, Reply, Timestamp};
use futures::future::join;

use super::MINUTE;
use super::client::{DatabaseClient, PAGE_SIZE};
use crate::client::{Target, create_request};
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Phase};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::scenarios::script::run_script;

/// The owner commits a restore and a later write, and dies before its response arrives. The state just before the
/// commit time in the successor's response must be the one that the restore has replaced.
pub async fn run_repeated_restore() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 1, 1);
    config.node.history_retention = 24 * 60 * MINUTE;
    run_script(config, async |cluster| {
        let format_error = |error: NodeError| error.to_string();
        let client = DatabaseClient::new(cluster, "restored".to_owned());
        client.create_database().await.map_err(format_error)?;
        client.run_script("CREATE TABLE t (a)", "SELECT 1").await?;
        let file = client.export_file(None).await.map_err(format_error)?;
        client.run_script("INSERT INTO t VALUES (1)", "SELECT 1").await?;
        let replaced_file = client.export_file(None).await.map_err(format_error)?;
        let before = client.describe_database().await.map_err(format_error)?;
        let transfer = client.upload_file(&file, false).await.map_err(format_error)?;

        let owner = cluster.find_owner(0)?;
        let (owner_index, entry_index) = (owner.index, (owner.index + 1) % 3);
        let held_replies =
            cluster.network.interceptor.add_rule(Phase::Response, Effect::Hold, move |call| {
                (call.source, call.target) == (entry_index, owner_index)
            });
        let page_count = file.len() as u32 / PAGE_SIZE;
        let finish = HistoryOperation::FinishRestore { transfer, page_count, id: before.id };
        let request = create_request(&client.name, finish.into(), Bytes::new());
        let restore = cluster.send_request(Target::Only(entry_index), 0, request);
        let owner_client = DatabaseClient { target: Target::Only(owner_index), ..client.clone() };
        let write_and_kill = async {
            let describe = async || owner_client.describe_database().await.map_err(format_error);
            while describe().await?.commit_count == before.commit_count {
                sleep(Duration::from_millis(5)).await;
            }
            owner_client.run_script("INSERT INTO t VALUES (2)", "SELECT 1").await?;
            owner.machine.kill();
            held_replies.discard_messages();
            Ok::<_, String>(())
        };
        let (reply, result) = join(restore, write_and_kill).await;
        result?;
        let Ok(Reply::Info(info)) = reply else { return Err(format!("got {reply:?}").into()) };
        owner.machine.start();
        let time = Timestamp(info.last_commit_at_ms - 1);
        let export = async || client.export_file(Some(EarlierState::Time(time))).await;
        let file = super::client::retry_transient(export).await.map_err(format_error)?;
        require(file == replaced_file, || {
            format!("the state at {time} does not precede the restore")
        })
    })
    .await
}
