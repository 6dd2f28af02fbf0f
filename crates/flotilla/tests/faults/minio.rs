//! The durability and takeover tests on an independent S3 implementation.

use std::path::PathBuf;

use anyhow::{Context, Result};
use flotilla_faults::MinioServer;
use flotilla_testkit::ClusterConfig;

use crate::fixture::configure_cluster;
use crate::{crashes, fencing, moves, random};

async fn run_on_minio(test: impl AsyncFnOnce(ClusterConfig) -> Result<()>) -> Result<()> {
    let binary =
        std::env::var_os("MINIO_BINARY").context("MINIO_BINARY must be the path of `minio`")?;
    let server = MinioServer::start(&PathBuf::from(binary)).await?;
    test(ClusterConfig { external_store: Some(server.endpoint.clone()), ..configure_cluster(3) })
        .await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn killing_one_node_and_then_all_loses_no_commit() -> Result<()> {
    run_on_minio(crashes::kill_one_node_and_then_all).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn forwarded_requests_run_exactly_once_when_the_owner_is_killed() -> Result<()> {
    run_on_minio(crashes::kill_owner_of_forwarded_requests).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn forwarded_requests_run_exactly_once_when_the_owner_is_paused() -> Result<()> {
    run_on_minio(fencing::pause_owner_of_forwarded_requests).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn resumed_owner_is_fenced_and_rejoins() -> Result<()> {
    run_on_minio(fencing::pause_owner_until_takeover).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn rolling_restart_fails_no_request() -> Result<()> {
    run_on_minio(moves::restart_each_node).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MINIO_BINARY"]
async fn random_node_faults_violate_nothing() -> Result<()> {
    run_on_minio(async |config| random::run_random_faults(config, 3, &random::NODE_FAULTS).await)
        .await
}
