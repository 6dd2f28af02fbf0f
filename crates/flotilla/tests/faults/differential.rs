//! Seeded random SQL gives the results of plain SQLite across snapshots, evictions and takeovers.

use anyhow::{Context, Result, ensure};
use flotilla_differential::{Comparison, Outcome};
use flotilla_testkit::{CacheState, Client};
use futures::future::try_join_all;
use serde_json::Value;

use crate::fixture::{Fixture, configure_without_history};

const SEED_COUNT: u64 = 4;
const REQUESTS_PER_PHASE: usize = 50;

struct Stream {
    database: String,
    comparison: Comparison,
    lost_transaction_count: usize,
}

impl Stream {
    async fn compare(&mut self, client: &Client, request: Value) -> Result<()> {
        let response = client.send_pipeline(&self.database, &request).await?.require_success()?;
        let outcome = self.comparison.check_response(&response.parse_json()?);
        let outcome = outcome.with_context(|| format!("in {}", self.database))?;
        self.lost_transaction_count += usize::from(outcome == Outcome::TransactionLost);
        Ok(())
    }

    /// Sends random requests to each client in turn, and stops inside or outside a transaction.
    async fn run_phase(&mut self, clients: &[Client], ends_in_transaction: bool) -> Result<()> {
        for (index, client) in clients.iter().cycle().enumerate() {
            if index >= REQUESTS_PER_PHASE
                && self.comparison.is_in_transaction() == ends_in_transaction
            {
                break;
            }
            let request = self.comparison.generate_request();
            self.compare(client, request).await?;
        }
        Ok(())
    }
}

async fn run_phase(
    fixture: &Fixture,
    streams: &mut [Stream],
    ends_in_transaction: bool,
) -> Result<()> {
    let nodes = fixture.cluster.get_started_nodes();
    let clients: Vec<_> = nodes.iter().map(|node| node.client.clone()).collect();
    let phases = streams.iter_mut().map(|stream| stream.run_phase(&clients, ends_in_transaction));
    try_join_all(phases).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn random_sql_matches_plain_sqlite() -> Result<()> {
    let config = configure_without_history(3)
        .with_node_flag("--memory-cache", "1MiB")
        .with_node_flag("--disk-cache", "2MiB");
    let mut fixture = Fixture::start_single_request(config).await?;
    let cluster = &fixture.cluster;
    let mut streams = Vec::new();
    for seed in 0..SEED_COUNT {
        let database = format!("seed-{seed}");
        cluster.get_client(0).create_database(&database).await?;
        let comparison = Comparison::new(seed, 4096)?;
        streams.push(Stream { database, comparison, lost_transaction_count: 0 });
    }

    for victim_index in 0..2 {
        run_phase(&fixture, &mut streams, false).await?;
        fixture.wait_for_snapshots().await?;
        // The successor combines layers with the log of this phase.
        run_phase(&fixture, &mut streams, true).await?;
        let victim = cluster.find_owner(&streams[victim_index].database, 0).await?;
        victim.kill();
        run_phase(&fixture, &mut streams, false).await?;
        victim.start(CacheState::Deleted).await?;
        cluster.wait_until_balanced().await?;
    }
    ensure!(cluster.sum_metric("flotilla_cache_fetches_total").await? > 0.0, "no page was fetched");
    ensure!(streams.iter().any(|stream| stream.lost_transaction_count > 0), "no takeover was seen");

    // This restarts every node with an empty cache.
    fixture.verify().await?;
    for stream in &mut streams {
        let request = stream.comparison.generate_full_read();
        stream.compare(&fixture.cluster.get_client(0), request).await?;
    }
    Ok(())
}
