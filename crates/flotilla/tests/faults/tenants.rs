//! Work of one database that must not stop the others.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_checker::get_database_name;
use flotilla_testkit::build_execute_request;
use futures::future::select_all;
use serde_json::json;

use crate::fixture::{Fixture, configure_cluster, configure_workload};
use crate::sql::create_items;

#[tokio::test(flavor = "multi_thread")]
async fn other_databases_commit_during_endless_queries_and_an_abandoned_transaction() -> Result<()>
{
    let mut fixture = Fixture::start_single_request(configure_cluster(1)).await?;
    let client = fixture.cluster.get_client(0);
    create_items(&client, "busy", 10).await?;
    let requests = ["BEGIN IMMEDIATE", "DELETE FROM items"].map(build_execute_request);
    let response =
        client.send_pipeline("busy", &json!({"requests": requests})).await?.parse_json()?;
    ensure!(response["baton"].is_string(), "the transaction is not open: {response}");

    let sql = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n FROM series) SELECT count(*) FROM series";
    let endless_queries = (0..4).map(|_| Box::pin(client.query_integer("busy", sql)));
    let run_other_databases = async {
        fixture.run_load_for(Duration::from_secs(1)).await?;
        fixture.commit_to_all_databases(&fixture.cluster.get_nodes()).await
    };
    tokio::select! {
        (result, ..) = select_all(endless_queries) => bail!("an endless query ended first: {result:?}"),
        result = run_other_databases => result?,
    }
    fixture.require_no_errors().await?;
    fixture.verify().await?;
    ensure!(client.query_integer("busy", "SELECT count(*) FROM items").await? == 10);
    Ok(())
}

/// Otherwise each abandoned BEGIN would get the write lock in turn, and hold it until its timeout.
#[tokio::test(flavor = "multi_thread")]
async fn queued_writes_never_run_after_their_client_or_forwarder_has_left() -> Result<()> {
    let mut fixture = Fixture::start_idle(configure_cluster(3), configure_workload()).await?;
    let (owner, others) = fixture.select_victim().await?;
    let database = &get_database_name(0);
    owner.client.execute_sql(database, &["CREATE TABLE abandoned (id)"]).await?;
    let begin = json!({"requests": [build_execute_request("BEGIN IMMEDIATE")]});
    let insert = ["INSERT INTO abandoned VALUES (1)"];
    // Each wait ends before the open transaction times out and loses the write lock.
    let delay = Duration::from_millis(500);

    owner.client.send_pipeline(database, &begin).await?.require_success()?;
    let clients = [&owner, &others[0]].map(|node| node.client.with_timeout(delay));
    let (direct, forwarded, interrupted, ()) = tokio::join!(
        clients[0].execute_sql(database, &insert),
        clients[1].execute_sql(database, &insert),
        others[1].client.execute_sql(database, &insert),
        async {
            tokio::time::sleep(delay).await;
            others[1].kill();
        }
    );
    ensure!(direct.is_err() && forwarded.is_err() && interrupted.is_err(), "a write did not wait");
    // Writers are served in order, so this one follows any that are still queued.
    owner.client.execute_sql(database, &["INSERT INTO abandoned VALUES (2)"]).await?;
    let row_count = owner.client.query_integer(database, "SELECT count(*) FROM abandoned").await?;
    ensure!(row_count == 1, "{} abandoned writes ran", row_count - 1);
    fixture.verify().await.map(drop)
}
