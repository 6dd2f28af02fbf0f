//! Measures the pulls of replicas from a running node, whose token is `FLOTILLA_ADMIN_TOKEN`.
//!
//! `measure_replicas URL large` times pulls after small commits to a new database of 1 GB.
//! `measure_replicas URL poll COUNT SECONDS` spreads replicas over the node's databases, and has each pull once a
//! second. Run `flotilla-load standard` beside it for the commit latency.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use flotilla_testkit::{Client, Replica, SyncProtocol};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

const PROTOCOLS: [SyncProtocol; 2] = [SyncProtocol::Turso, SyncProtocol::Libsql];
const ROW_COUNT: usize = 250_000;
const ROWS_PER_COMMIT: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[tokio::main]
async fn main() -> Result<()> {
    let token = std::env::var("FLOTILLA_ADMIN_TOKEN").context("FLOTILLA_ADMIN_TOKEN is not set")?;
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let connect = |url: &str| Client::new(url.to_owned(), Some(&token));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [url, "large"] => measure_large_database(&connect(url)).await,
        [url, "poll", count, seconds] => {
            poll_databases(&connect(url), count.parse()?, Duration::from_secs(seconds.parse()?))
                .await
        }
        _ => bail!("expected the arguments URL large, or URL poll COUNT SECONDS"),
    }
}

/// Each sample has the time and the pages of a pull.
fn print_samples(label: &str, mut samples: Vec<(Duration, usize)>) {
    samples.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100].0);
    let page_counts = || samples.iter().map(|(_, page_count)| *page_count);
    let (count, total, most) =
        (samples.len(), page_counts().sum::<usize>(), page_counts().max().unwrap_or(0));
    println!(
        "{label}: {count} pulls, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}; {total} pages, at most {most} in one"
    );
}

async fn time_pull(replica: &mut Replica, client: &Client) -> Result<(Duration, usize)> {
    let start_time = Instant::now();
    let page_count = replica.pull(client).await?;
    Ok((start_time.elapsed(), page_count))
}

async fn measure_large_database(client: &Client) -> Result<()> {
    client.create_database("large").await?;
    client.execute_sql("large", &["CREATE TABLE items (id INTEGER PRIMARY KEY, value)"]).await?;
    let insert = format!(
        "INSERT INTO items (value) SELECT randomblob(4000) FROM generate_series(1, {ROWS_PER_COMMIT})"
    );
    for _ in 0..ROW_COUNT / ROWS_PER_COMMIT {
        client.execute_sql("large", &[&insert]).await?;
    }
    for protocol in PROTOCOLS {
        let (mut replica, mut samples) = (Replica::new(protocol, "large"), Vec::new());
        print_samples(
            &format!("{protocol:?} bootstrap"),
            vec![time_pull(&mut replica, client).await?],
        );
        // They span a snapshot period.
        for _ in 0..200 {
            let id = rand::random_range(1..=ROW_COUNT);
            client
                .execute_sql(
                    "large",
                    &[&format!("UPDATE items SET value = randomblob(4000) WHERE id = {id}")],
                )
                .await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
            samples.push(time_pull(&mut replica, client).await?);
        }
        print_samples(&format!("{protocol:?} after a commit"), samples);
        replica.compare_with_export(client).await?;
    }
    Ok(())
}

async fn poll_databases(admin: &Client, replica_count: usize, duration: Duration) -> Result<()> {
    let list = admin.get_json("/v1/namespaces").await?;
    let databases = list["namespaces"].as_array().context("the list has no databases")?;
    let bootstrap = async |index: usize| {
        let name = databases[index % databases.len()]["name"]
            .as_str()
            .context("a database has no name")?;
        let issued = admin
            .post_json(&format!("/v1/namespaces/{name}/tokens"), &json!({"access": "ro"}))
            .await?;
        // Each has its own connection.
        let client =
            Client::new(admin.get_url().to_owned(), issued.parse_json()?["token"].as_str());
        let mut replica = Replica::new(PROTOCOLS[index % PROTOCOLS.len()], name);
        replica.pull(&client).await?;
        anyhow::Ok((replica, client))
    };
    let replicas: Vec<_> =
        stream::iter(0..replica_count).map(bootstrap).buffer_unordered(100).try_collect().await?;
    println!("polling");
    let start_time = tokio::time::Instant::now();
    let tasks = (0..).zip(replicas).map(|(index, (mut replica, client))| {
        tokio::spawn(async move {
            let first_time = start_time + POLL_INTERVAL * index / replica_count as u32;
            let (mut timer, mut results) =
                (tokio::time::interval_at(first_time, POLL_INTERVAL), Vec::new());
            while timer.tick().await < start_time + duration {
                results.push(time_pull(&mut replica, &client).await);
            }
            results
        })
    });
    let results = futures::future::try_join_all(Vec::from_iter(tasks)).await?;
    let (samples, errors): (Vec<_>, Vec<_>) =
        results.into_iter().flatten().partition(Result::is_ok);
    println!("{} errors, of which the first is {:?}", errors.len(), errors.first());
    print_samples("polls", samples.into_iter().flatten().collect());
    Ok(())
}
