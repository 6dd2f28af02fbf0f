//! Databases with equal schemas on one node each behave as their own plain SQLite file (testing/README.md).
//!
//! This is a test binary of its own, so that it links SQLite without Flotilla's patches.

mod group;
#[allow(dead_code)]
#[path = "../client_port/socket.rs"]
mod socket;
mod stream;

use std::env;

use anyhow::{Result, ensure};
use flotilla_testkit::{Cluster, ClusterConfig};
use futures::StreamExt;

use crate::group::Group;

const CONCURRENT_SEED_COUNT: usize = 64;

fn read_count(name: &str, default: usize) -> Result<usize> {
    Ok(env::var(name).map_or(Ok(default), |text| text.parse())?)
}

#[tokio::test(flavor = "multi_thread")]
async fn interleaved_databases_match_their_own_sqlite_files() -> Result<()> {
    compare_databases("0").await
}

/// The memory suffices for a part of the databases, so connections are also evicted and then shared.
#[tokio::test(flavor = "multi_thread")]
async fn databases_that_retain_connections_match_their_own_sqlite_files() -> Result<()> {
    compare_databases("8MiB").await
}

async fn compare_databases(retained_size: &str) -> Result<()> {
    let is_patched = rusqlite::Connection::open_in_memory()?.prepare("SELECT uuid4()").is_ok();
    ensure!(!is_patched, "the reference must be plain SQLite");
    let seed_count = read_count("FLOTILLA_ISOLATION_SEEDS", 26)?;
    let first_seed = read_count("FLOTILLA_ISOLATION_FIRST_SEED", 0)? as u64;
    let statements_per_seed = read_count("FLOTILLA_ISOLATION_STATEMENTS", 4000)?;
    let binary = env::var("FLOTILLA_ISOLATION_BINARY");
    let binary = binary.as_deref().unwrap_or(env!("CARGO_BIN_EXE_flotilla"));
    let mut config = ClusterConfig::new_small(binary, 1)
        .with_node_flag("--statement-timeout", "3s")
        .with_node_flag("--retained-connections", retained_size);
    config.store_flags = vec!["--latency".to_owned(), "none".to_owned()];
    let cluster = Cluster::start(config).await?;

    let start_seed =
        |seed| tokio::spawn(Group::run_seed(cluster.get_client(0), seed, statements_per_seed));
    let seeds = futures::stream::iter(first_seed..).take(seed_count);
    let mut results = seeds.map(start_seed).buffer_unordered(CONCURRENT_SEED_COUNT);
    let (mut statement_count, mut error_count, mut failed_seed_count) = (0, 0, 0);
    while let Some(result) = results.next().await {
        match result? {
            Ok(group) => {
                statement_count += group.statement_count;
                error_count += group.error_count;
            }
            Err(error) => {
                println!("{error:#}\n");
                failed_seed_count += 1;
            }
        }
    }
    cluster.get_node(0).check_process()?;
    ensure!(failed_seed_count == 0, "{failed_seed_count} of {seed_count} seeds failed");
    let replay_count =
        cluster.sum_metric(r#"flotilla_sql_replays_total{result="different"}"#).await?;
    println!(
        "{statement_count} statements matched, with {error_count} errors and {replay_count} differing replays"
    );
    ensure!(statement_count > 2 * error_count, "most statements must succeed");
    ensure!(replay_count > 0.0, "no replay had another result than its request");
    Ok(())
}
