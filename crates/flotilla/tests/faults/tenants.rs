//! Work of one database that must not stop the others.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_checker::{OperationKind, Outcome, get_database_name};
use flotilla_testkit::build_execute_request;
use futures::future::{join_all, select_all};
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

/// Otherwise each would get the write lock in turn, and hold it until the transaction timeout.
#[tokio::test(flavor = "multi_thread")]
async fn transactions_whose_clients_gave_up_in_the_queue_never_begin() -> Result<()> {
    let mut fixture = Fixture::start_idle(configure_cluster(2), configure_workload()).await?;
    let (database, nodes) = (&get_database_name(0), fixture.cluster.get_nodes());
    let begin = &json!({"requests": [build_execute_request("BEGIN IMMEDIATE")]});
    nodes[0].client.send_pipeline(database, begin).await?.require_success()?;

    // One of the nodes forwards. The queue timeout is as long as six transaction timeouts.
    let clients = nodes.iter().map(|node| node.client.with_timeout(Duration::from_secs(1)));
    let clients = clients.flat_map(|client| std::iter::repeat_n(client, 10));
    let results =
        join_all(clients.map(async |client| client.send_pipeline(database, begin).await)).await;
    ensure!(results.iter().filter(|result| result.is_err()).count() >= 19, "{results:?}");
    let outcomes = fixture.run_concurrently(&fixture.client, OperationKind::Write, 1).await;
    ensure!(outcomes == [Outcome::Succeeded], "the write ended with {outcomes:?}");
    fixture.verify().await.map(drop)
}
