//! The usage totals of a recovery.

use flotilla_format::ShardId;
use flotilla_node::{ListQuery, Operation, Reply};
use flotilla_shard::inspect::BucketReader;
use flotilla_store::Store;

use super::archive::{connect_bucket, recover_cluster, wait_until_archived};
use super::archive_rules::{SECOND, configure_cluster, hold_uploads, start_cluster};
use super::client::DatabaseClient;
use super::get_timestamp;
use crate::environment::ARCHIVE_BUCKET;
use crate::executor::{random, sleep};
use crate::failure::Failure;

/// A caller gets totals that a snapshot or a takeover has stored, while the archive has no base of that manifest.
pub async fn run_usage_before_base() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(2, 1)).await?;
    let client = DatabaseClient::new(cluster, "tenant".to_owned());
    client.create_database().await.map_err(|error| error.message)?;
    wait_until_archived(cluster).await?;
    let bases = hold_uploads(cluster, "bases/");
    client.run_script("CREATE TABLE items (value)", "SELECT 1").await?;
    let owner = cluster.find_owner(0)?;
    let has_takeover = random::generate_bool(0.5);
    if has_takeover {
        sleep(cluster.config.node.usage_period + SECOND).await;
        owner.machine.kill();
        sleep(5 * SECOND).await;
    } else {
        client.execute(Operation::WriteSnapshot).await.map_err(|error| error.message)?;
    }
    let expected = if random::generate_bool(0.5) {
        let listing = cluster.machines[1 - owner.index]
            .send_request(async |node| node.list_databases(ListQuery::default()).await);
        let page = listing.await.map_err(|error| format!("{error:?}"))?;
        page.map_err(|error| error.message)?.databases[0].usage
    } else {
        match client.execute(Operation::DescribeWithUsage).await {
            Ok(Reply::Info(info)) => info.usage,
            reply => return Err(format!("the description is {reply:?}").into()),
        }
    };
    sleep(SECOND).await;
    let time = (has_takeover || random::generate_bool(0.5)).then(get_timestamp);
    if has_takeover {
        // The complete time waits for the first base of an owner, which then follows `time`.
        sleep(SECOND).await;
        cluster.machines[1 - owner.index].kill();
        bases.discard_messages();
        cluster.start_machines(2).await?;
    }
    wait_until_archived(cluster).await?;
    let bucket = ARCHIVE_BUCKET + 1;
    recover_cluster(cluster, Some(bucket), time).await.map_err(|error| error.to_string())?;
    let tool_cluster = cluster.clone();
    let read_usage = async move |store: Store| {
        let reader =
            BucketReader::open(connect_bucket(&tool_cluster, &store, bucket)).await.ok()?;
        let (_, database) = reader.read_shard(ShardId(0)).await.ok()?.into_iter().next()?;
        Some(database.metadata.usage)
    };
    let usage = cluster.run_store_tool(read_usage).await;
    (expected.request_count > 0 && usage == Some(expected)).then_some(()).ok_or_else(|| {
        Failure::from_loss(format!("the recovered totals are {usage:?}, expected {expected:?}"))
    })
}
