//! Recoveries of the latest state, while a recent fork is not archived.

use std::rc::Rc;

use bytes::Bytes;
use flotilla_format::{DatabaseName, ShardId};
use flotilla_node::{HistoryOperation, NodeError, Operation, Reply};

use super::archive::{
    Databases, interrupt_recovery, recover_cluster, require_no_problems, wait_until_archived,
};
use super::archive_rules::{SECOND, configure_cluster, start_cluster};
use super::client::{DatabaseClient, PAGE_SIZE};
use crate::cluster::Cluster;
use crate::environment::{ARCHIVE_BUCKET, Effect, Interception, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

const SHARD_COUNT: u32 = 3;

fn create_client<'a>(cluster: &'a Cluster, prefix: &str, shard: u32) -> DatabaseClient<'a> {
    let is_in_shard = |name: &String| {
        name.parse::<DatabaseName>().is_ok_and(|name| name.get_shard(SHARD_COUNT) == ShardId(shard))
    };
    let name = (0..).map(|index| format!("{prefix}-{index}")).find(is_in_shard);
    DatabaseClient::new(cluster, name.expect("the range has no end"))
}

fn describe_error(error: NodeError) -> String {
    error.to_string()
}

/// Creates the database if necessary, and returns its file after a commit.
async fn insert_row(client: &DatabaseClient<'_>) -> Result<Bytes, String> {
    client.create_database().await.map_err(describe_error)?;
    let script = "CREATE TABLE IF NOT EXISTS t (a); INSERT INTO t VALUES (randomblob(10))";
    client.run_script(script, "SELECT 1").await?;
    client.export_file(None).await.map_err(describe_error)
}

/// Forks `source` as the transfer service does, or restores an existing `target` from it.
async fn copy_database(
    source: &DatabaseClient<'_>,
    target: &DatabaseClient<'_>,
) -> Result<(), NodeError> {
    let (file, existing) = (source.export_file(None).await?, target.describe_database().await);
    let transfer = target.upload_file(&file, existing.is_err()).await?;
    let page_count = file.len() as u32 / PAGE_SIZE;
    let finish = match existing {
        Ok(info) => HistoryOperation::FinishRestore { transfer, page_count, id: info.id }.into(),
        Err(_) => Operation::FinishImport { transfer, page_count, max_size_bytes: None },
    };
    let Reply::Info(info) = target.execute(finish).await? else { panic!("expected `Info`") };
    let mark = Operation::RecordCopy { target: info.name, target_sequence: info.shard_sequence };
    source.execute(mark).await.map(drop)
}

fn hold_shard_uploads(cluster: &Cluster, directory: &str, shard: u32) -> Interception {
    let prefix = format!("{directory}/{shard}/");
    cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        request.bucket == Some(ARCHIVE_BUCKET) && request.is_request_for(Method::Put, &prefix)
    })
}

async fn recover_latest_state(cluster: &Rc<Cluster>) -> Result<Databases, String> {
    cluster.machines[0].kill();
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), None).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    require_no_problems(&report).map(|()| databases)
}

fn require_file(
    databases: &Databases,
    client: &DatabaseClient<'_>,
    expected: &Bytes,
) -> Result<(), Failure> {
    let is_equal = databases.get(&client.name).is_some_and(|(_, file)| file == expected);
    let describe =
        || Failure::from_loss(format!("the recovery has another state of {}", client.name));
    is_equal.then_some(()).ok_or_else(describe)
}

/// The archive lacks the chunk or the pack of a fork. Its source is then changed, replaced or restored from a third
/// database, and its tokens are revoked. Both end at their copies, while the source of an archived fork does not.
pub async fn run_recovery_without_fork() -> Result<(), Failure> {
    let mut config = configure_cluster(1, SHARD_COUNT);
    config.node.snapshot_period = random::choose_item(&[SECOND, 600 * SECOND]);
    // The archive has a chunk and a report of each shard within 2 s.
    config.node.segment_period = SECOND / 4;
    let cluster = &start_cluster(config).await?;
    let [source, fork, third, other, other_fork] =
        [("source", 0), ("fork", 1), ("third", 2), ("other", 0), ("other-fork", 2)]
            .map(|(prefix, shard)| create_client(cluster, prefix, shard));
    let third_file = insert_row(&third).await?;
    insert_row(&source).await?;
    insert_row(&other).await?;
    wait_until_archived(cluster).await?;
    let _outage = hold_shard_uploads(cluster, random::choose_item(&["layers", "records"]), 1);
    let source_file = insert_row(&source).await?;
    copy_database(&source, &fork).await.map_err(describe_error)?;
    copy_database(&other, &other_fork).await.map_err(describe_error)?;
    let other_file = insert_row(&other).await?;
    insert_row(&source).await?;
    let revocation = Operation::Configure {
        max_size_bytes: None,
        restrictions: Default::default(),
        revokes_tokens: true,
    };
    source.execute(revocation).await.map_err(describe_error)?;
    let token_generation =
        source.describe_database().await.map_err(describe_error)?.token_generation;
    let change = random::choose_item(&["commit", "deletion", "replacement", "restore"]);
    if matches!(change, "deletion" | "replacement") {
        source.execute(Operation::Delete).await.map_err(describe_error)?;
    }
    if change == "replacement" {
        insert_row(&source).await?;
    } else if change == "restore" {
        copy_database(&third, &source).await.map_err(describe_error)?;
        insert_row(&third).await?;
    }
    sleep(3 * SECOND).await;
    let databases = recover_latest_state(cluster).await?;
    require(!databases.contains_key(&fork.name), || "the fork is archived".to_owned())?;
    require_file(&databases, &source, &source_file)?;
    require_file(&databases, &third, &third_file)?;
    require_file(&databases, &other, &other_file)?;
    let settings = databases[&source.name].0;
    require(settings.token_generation == token_generation, || {
        format!("after a {change}, the source has {settings:?}, expected {token_generation}")
    })
}

/// The source's base task waits for a pack, while a fork, a later commit and a snapshot pass. Their chunk is delayed.
pub async fn run_base_with_unarchived_copy_mark() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, SHARD_COUNT)).await?;
    let [source, fork, neighbor] = [("source", 0), ("fork", 1), ("neighbor", 0)]
        .map(|(prefix, shard)| create_client(cluster, prefix, shard));
    let file = insert_row(&source).await?;
    wait_until_archived(cluster).await?;
    let packs = hold_shard_uploads(cluster, "layers", 0);
    copy_database(&source, &neighbor).await.map_err(describe_error)?;
    packs.wait_for_match().await;
    let _chunks = [0, 1].map(|shard| hold_shard_uploads(cluster, "records", shard));
    copy_database(&source, &fork).await.map_err(describe_error)?;
    insert_row(&source).await?;
    source.execute(Operation::WriteSnapshot).await.map_err(describe_error)?;
    drop(packs);
    sleep(5 * SECOND).await;
    require_file(&recover_latest_state(cluster).await?, &source, &file)
}

/// A first attempt recovers the shard of a later fork. The source is then deleted, while the nodes still run.
pub async fn run_continued_recovery() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, SHARD_COUNT)).await?;
    let [source, fork] =
        [("source", 0), ("fork", 1)].map(|(prefix, shard)| create_client(cluster, prefix, shard));
    let file = insert_row(&source).await?;
    wait_until_archived(cluster).await?;
    let manifest = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.bucket == Some(ARCHIVE_BUCKET + 1)
            && request.is_request_for(Method::Put, "shards/0")
    });
    interrupt_recovery(cluster, ARCHIVE_BUCKET + 1, 10 * SECOND).await;
    manifest.discard_messages();
    copy_database(&source, &fork).await.map_err(describe_error)?;
    source.execute(Operation::Delete).await.map_err(describe_error)?;
    wait_until_archived(cluster).await?;
    let databases = recover_latest_state(cluster).await?;
    require_file(&databases, &fork, &file)?;
    require(!databases.contains_key(&source.name), || "the deleted source is back".to_owned())
}
