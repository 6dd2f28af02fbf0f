//! Work of one database that must not stop the others.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_testkit::build_execute_request;
use futures::future::select_all;
use serde_json::json;

use crate::fixture::{Fixture, configure_cluster};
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
