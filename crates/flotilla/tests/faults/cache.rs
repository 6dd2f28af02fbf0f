//! A cache that is corrupted, full, failing or too small costs time only.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_checker::WorkloadConfig;
use flotilla_testkit::{CacheState, Node};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::fixture::{Fixture, configure_cluster, configure_without_history, get_metric};
use crate::sql::{create_items, read_fingerprint};

const CACHE_FILE_NAME: &str = "flotilla-pages.cache";

/// Calls `break_cache` when a database of 8 MB is mostly in the cache file, then reads that database
/// and writes another.
async fn run_with_broken_cache(break_cache: fn(&Node, &File) -> Result<()>) -> Result<()> {
    let config = configure_without_history(1).with_node_flag("--memory-cache", "1MiB");
    let mut fixture = Fixture::start_single_request(config).await?;
    let node = fixture.cluster.get_node(0);
    create_items(&node.client, "old", 8000).await?;
    fixture.wait_for_snapshots().await?;
    let expected_old = read_fingerprint(&node.client, "old").await?;
    ensure!(get_metric(&node, "flotilla_cache_disk_errors_total").await? == 0.0);

    break_cache(
        &node,
        &File::options().write(true).open(node.cache_directory.join(CACHE_FILE_NAME))?,
    )?;
    ensure!(read_fingerprint(&node.client, "old").await? == expected_old);
    create_items(&node.client, "new", 8000).await?;
    let expected_new = read_fingerprint(&node.client, "new").await?;
    fixture.wait_for_collection().await?;
    ensure!(read_fingerprint(&node.client, "new").await? == expected_new);
    let error_count = get_metric(&node, "flotilla_cache_disk_errors_total").await?;
    ensure!(error_count > 0.0, "the node never used the broken cache");

    fixture.require_no_errors().await?;
    fixture.verify().await?;
    ensure!(read_fingerprint(&node.client, "new").await? == expected_new);
    Ok(())
}

/// Calls `change_cache` between a drain and a restart. Returns the fetches of a full read after that.
async fn count_fetches_after_restart(change_cache: fn(&File) -> Result<()>) -> Result<f64> {
    let fixture = Fixture::start_single_request(configure_without_history(1)).await?;
    let node = fixture.cluster.get_node(0);
    create_items(&node.client, "old", 8000).await?;
    fixture.wait_for_snapshots().await?;
    let expected = read_fingerprint(&node.client, "old").await?;
    ensure!(node.terminate().await?.success());
    change_cache(&File::options().write(true).open(node.cache_directory.join(CACHE_FILE_NAME))?)?;
    node.start(CacheState::Kept).await?;
    node.wait_until_healthy().await?;
    // Its blocks must not get the slots of restored ones.
    create_items(&node.client, "new", 8000).await?;
    fixture.wait_for_snapshots().await?;
    ensure!(read_fingerprint(&node.client, "old").await? == expected);
    get_metric(&node, "flotilla_cache_fetches_total").await
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_node_restarts_with_its_cache() -> Result<()> {
    let fetch_count = count_fetches_after_restart(|_| Ok(())).await?;
    ensure!(fetch_count == 0.0, "{fetch_count} fetches");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_a_saved_cache_changes_no_result() -> Result<()> {
    let damages: [fn(&File) -> Result<()>; 2] = [
        |file| Ok(file.write_all_at(&vec![1; file.metadata()?.len() as usize * 9 / 10], 4096)?),
        |file| Ok(file.write_all_at(b"index", file.metadata()?.len() - 5)?),
    ];
    for (index, damage_cache) in damages.into_iter().enumerate() {
        ensure!(
            count_fetches_after_restart(damage_cache).await? > 0.0,
            "damage {index} had no effect"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupted_cache_file_changes_no_result() -> Result<()> {
    run_with_broken_cache(|_, file| {
        for offset in (0..file.metadata()?.len()).step_by(1009) {
            file.write_all_at(b"corrupt", offset)?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_cache_reads_change_no_result() -> Result<()> {
    run_with_broken_cache(|_, file| Ok(file.set_len(0)?)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn full_cache_volume_changes_no_result() -> Result<()> {
    run_with_broken_cache(|node, file| {
        let pid = node.get_pid().and_then(|pid| Pid::from_raw(pid.cast_signed()));
        let size_bytes = Some(file.metadata()?.len());
        let limit = Rlimit { current: size_bytes, maximum: size_bytes };
        prlimit(Some(pid.context("the node is stopped")?), Resource::Fsize, limit)?;
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn cycling_1000_databases_through_a_tiny_cache_leaks_no_descriptor() -> Result<()> {
    let config = configure_cluster(1)
        .with_node_flag("--memory-cache", "1MiB")
        .with_node_flag("--disk-cache", "1MiB");
    let workload = WorkloadConfig::new(1, 1000);
    let mut fixture = Fixture::start_loaded(config, workload).await?;
    let nodes = fixture.cluster.get_nodes();
    let count_files = || -> Result<usize> {
        let pid = nodes[0].get_pid().context("the node is stopped")?;
        let targets = std::fs::read_dir(format!("/proc/{pid}/fd"))?
            .flatten()
            .flat_map(|e| e.path().read_link());
        // Sockets follow the number of concurrent requests.
        Ok(targets.filter(|target| target.is_absolute()).count())
    };
    let initial_count = count_files()?;
    for _ in 0..3 {
        fixture.commit_to_all_databases(&nodes).await?;
        fixture.run_load_for(Duration::from_secs(1)).await?;
    }
    fixture.stop_load().await?;
    let final_count = count_files()?;
    ensure!(final_count <= initial_count + 16, "{initial_count} open files became {final_count}");
    ensure!(
        get_metric(&nodes[0], "flotilla_cache_fetches_total").await? > 0.0,
        "nothing was evicted"
    );
    let cache_bytes = nodes[0].cache_directory.join(CACHE_FILE_NAME).metadata()?.len();
    ensure!(cache_bytes <= 1 << 20, "the cache file has {cache_bytes} bytes");
    fixture.verify().await.map(drop)
}
