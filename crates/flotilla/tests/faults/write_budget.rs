//! Whatever one database retains counts against `--max-backlog`, and stops only that database.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_testkit::{Client, build_execute_request, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::fixture::{Fixture, build_upload_fault, configure_cluster, configure_workload};
use crate::sql::{ROW_BYTES, create_items, insert_items, update_items};

const MAX_BACKLOG_BYTES: i64 = 32 << 20;
/// Each write retains this many rows, and all of them together exceed the limit.
const ROW_COUNT: i64 = 2000;
const WRITE_COUNT: i64 = 30;
const MAX_RETAINED_WRITE_COUNT: i64 = MAX_BACKLOG_BYTES / (ROW_COUNT * ROW_BYTES);

async fn start_fixture() -> Result<(Fixture, Client)> {
    let config = configure_cluster(1).with_node_flag("--max-backlog", "32MiB");
    let fixture = Fixture::start_idle(config, configure_workload()).await?;
    let client = fixture.cluster.get_client(0).with_timeout(Duration::from_secs(120));
    create_items(&client, "heavy", ROW_COUNT).await?;
    create_items(&client, "light", 1).await?;
    Ok((fixture, client))
}

async fn get_commit_count(client: &Client) -> Result<i64> {
    Ok(client.get_metrics().await?.get_value("flotilla_commits_total") as i64)
}

/// Waits until a write waits for the budget, and no commit has entered the log for a while.
async fn wait_until_throttled(client: &Client) -> Result<()> {
    wait_until("a write waits for the budget", || async {
        let commit_count = get_commit_count(client).await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        let metrics = client.get_metrics().await?;
        ensure!(metrics.get_value("flotilla_write_budget_waiters") > 0.0, "none does");
        ensure!(get_commit_count(client).await? == commit_count, "commits continue");
        let backlog_bytes = metrics.get_value("flotilla_backlog_bytes") as i64;
        assert!(backlog_bytes <= MAX_BACKLOG_BYTES, "the backlog has {backlog_bytes} bytes");
        Ok(())
    })
    .await
}

/// Runs `WRITE_COUNT` concurrent writes to `heavy` while uploads of `class` are held.
async fn write_while_uploads_are_held(
    fixture: &Fixture,
    client: &Client,
    class: KeyClass,
    write: impl AsyncFn(i64) -> Result<()>,
) -> Result<()> {
    let fault = fixture.add_fault(build_upload_fault(FaultEffect::Hold, class)).await?;
    let initial_count = get_commit_count(client).await?;
    let writes = try_join_all((0..WRITE_COUNT).map(|index| write(index)));
    let check = async {
        wait_until_throttled(client).await?;
        let commit_count = get_commit_count(client).await? - initial_count;
        ensure!(commit_count <= MAX_RETAINED_WRITE_COUNT, "{commit_count} commits are retained");
        if class == KeyClass::Layers {
            insert_items(client, "light", 1).await?;
        }
        fixture.end_fault(fault).await
    };
    tokio::try_join!(writes, check).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_large_writes_wait_without_stopping_another_database() -> Result<()> {
    let (mut fixture, client) = start_fixture().await?;
    let write = async |_| insert_items(&client, "heavy", ROW_COUNT).await;
    write_while_uploads_are_held(&fixture, &client, KeyClass::Layers, write).await?;
    fixture.verify().await?;
    let row_count = client.query_integer("heavy", "SELECT count(*) FROM items").await?;
    assert_eq!(row_count, (WRITE_COUNT + 1) * ROW_COUNT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_that_are_not_durable_count_with_their_whole_pages() -> Result<()> {
    let (mut fixture, client) = start_fixture().await?;
    let setup = ["DROP INDEX items_by_rank", "UPDATE items SET rank = 2"];
    client.execute_sql("heavy", &setup).await?;
    let update = ["UPDATE items SET rank = rank + 1"];
    let write = async |_| client.execute_sql("heavy", &update).await.map(drop);
    write_while_uploads_are_held(&fixture, &client, KeyClass::Log, write).await?;
    fixture.verify().await?;
    let rank_sum = client.query_integer("heavy", "SELECT sum(rank) FROM items").await?;
    assert_eq!(rank_sum, (WRITE_COUNT + 2) * ROW_COUNT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_count_with_their_responses() -> Result<()> {
    let (mut fixture, client) = start_fixture().await?;
    let sql = format!(
        "INSERT INTO items (rank) VALUES (0) RETURNING zeroblob({})",
        ROW_COUNT * ROW_BYTES
    );
    let body = json!({"requests": [build_execute_request(&sql), {"type": "close"}]}).to_string();
    let write = async |index: i64| {
        let headers = [("idempotency-key", &*index.to_string())];
        let send = client.send_request("POST", "/db/heavy/v2/pipeline", &headers, body.clone());
        let response = send.await?;
        // A database may also reach its own limit on receipts.
        ensure!(matches!(response.status, 200 | 429), "{}", response.get_text());
        Ok(())
    };
    write_while_uploads_are_held(&fixture, &client, KeyClass::Layers, write).await?;
    fixture.verify().await.map(drop)
}

/// Returns the stream's next baton and the first value of the last statement.
async fn run_on_stream(
    client: &Client,
    baton: Value,
    statements: &[&str],
) -> Result<(Value, Value)> {
    let requests: Vec<_> = statements.iter().map(|sql| build_execute_request(sql)).collect();
    let body = json!({"baton": baton, "requests": requests});
    let response = client.send_pipeline("heavy", &body).await?.require_success()?.parse_json()?;
    let result = &response["results"][statements.len() - 1];
    ensure!(result["type"] == "ok", "{result}");
    Ok((response["baton"].clone(), result["response"]["result"]["rows"][0][0].clone()))
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_that_readers_hold_delay_only_their_database() -> Result<()> {
    const QUERY: &str = "SELECT sum(rank) FROM items";
    let (mut fixture, client) = start_fixture().await?;
    // Each reader holds a version that the next write replaces. Snapshots run throughout.
    let readers = std::sync::Mutex::new(Vec::new());
    let rewrite = async {
        for _ in 0..WRITE_COUNT {
            update_items(&client, "heavy", 0, 1).await?;
            let reader = run_on_stream(&client, Value::Null, &["BEGIN", QUERY]).await?;
            readers.lock().expect("no holder panics").push(reader);
        }
        Ok(())
    };
    let mut rewrite = Box::pin(rewrite);
    let wait_for_pinned_pages = wait_until("readers hold the database's share", || async {
        wait_until_throttled(&client).await?;
        let metrics = client.get_metrics().await?;
        let record_bytes = metrics.get_value(r#"flotilla_write_budget_bytes{kind="records"}"#);
        ensure!(record_bytes == 0.0, "a snapshot will free {record_bytes} bytes");
        Ok(())
    });
    tokio::select! {
        result = &mut rewrite => return result.and_then(|()| bail!("no write has waited")),
        result = wait_for_pinned_pages => result?,
    }
    insert_items(&client, "light", 1).await?;
    let reader_count = readers.lock().expect("no holder panics").len() as i64;
    ensure!(reader_count <= MAX_RETAINED_WRITE_COUNT, "{reader_count} readers hold a version");
    // The waiting write commits once the oldest readers are aborted.
    let wait_for_write = wait_until("the waiting write commits", || async {
        ensure!(
            readers.lock().expect("no holder panics").len() as i64 > reader_count,
            "it has not"
        );
        Ok(())
    });
    tokio::select! {
        result = rewrite => result?,
        result = wait_for_write => result?,
    }
    let mut aborted_count = 0;
    for (baton, expected) in readers.into_inner()? {
        // The reader has cached the index, but not the table.
        match run_on_stream(&client, baton, &[&format!("{QUERY} NOT INDEXED")]).await {
            Ok((_, actual)) => assert_eq!(actual, expected),
            Err(error) if error.to_string().contains("OVERLOADED") => aborted_count += 1,
            Err(error) => return Err(error),
        }
    }
    assert!(aborted_count > 0, "no reader was aborted");
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn replays_of_compressible_commits_stay_within_the_limit() -> Result<()> {
    const NODE_COUNT: usize = 6;
    /// The survivor has no commits, so it lends all of its budget but the reserve of an eighth.
    const MAX_INHERITED_BYTES: i64 = MAX_BACKLOG_BYTES / 3 * 5 - MAX_BACKLOG_BYTES / 8;
    const WRITES_PER_NODE: usize = 8;
    let config = configure_cluster(NODE_COUNT).with_node_flag("--max-backlog", "32MiB");
    let mut fixture = Fixture::start_idle(config, configure_workload()).await?;
    let client = fixture.cluster.get_client(0).with_timeout(Duration::from_secs(120));
    let (mut names, mut counts) = (Vec::new(), [0; NODE_COUNT]);
    for index in 0.. {
        let name = format!("text-{index}");
        client.create_database(&name).await?;
        let owner_index = fixture.cluster.find_owner(&name, 0).await?.index;
        if owner_index > 0 && counts[owner_index] < WRITES_PER_NODE {
            counts[owner_index] += 1;
            names.push(name);
        }
        if names.len() == (NODE_COUNT - 1) * WRITES_PER_NODE {
            break;
        }
    }
    let fault = fixture.add_fault(build_upload_fault(FaultEffect::Hold, KeyClass::Layers)).await?;
    // Together they have 72 MB of pages, in blobs of 2 MB. All replays begin before the first blob arrives.
    let sql = "CREATE TABLE t AS SELECT printf('%-1700000d', 1), randomblob(100000)";
    for name in &names {
        client.execute_sql(name, &[sql]).await?;
    }
    let delay = Fault::new(FaultEffect::Delay { delay_ms: 700 }).with_kind(RequestKind::Get);
    fixture.add_fault(delay.with_class(KeyClass::Blobs)).await?;
    (1..NODE_COUNT).for_each(|index| fixture.cluster.get_node(index).kill());
    let get_metrics = async || {
        let metrics = client.get_metrics().await?;
        let inherited_bytes = metrics.get_value(r#"flotilla_write_budget_bytes{kind="inherited"}"#);
        assert!(inherited_bytes as i64 <= MAX_INHERITED_BYTES, "{inherited_bytes} are inherited");
        anyhow::Ok((inherited_bytes as i64, metrics.get_value("flotilla_write_budget_waiters")))
    };
    wait_until("a claim waits for the budget", || async {
        let (inherited_bytes, waiter_count) = get_metrics().await?;
        ensure!(inherited_bytes > MAX_INHERITED_BYTES / 2, "{inherited_bytes} bytes are inherited");
        ensure!(waiter_count > 0.0, "none does");
        Ok(())
    })
    .await?;
    // Those bytes may be reservations, whose blobs have yet to arrive.
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        get_metrics().await?;
    }
    fixture.end_fault(fault).await?;
    for name in &names {
        assert_eq!(client.query_integer(name, "SELECT count(*) FROM t").await?, 1);
    }
    fixture.verify().await.map(drop)
}
