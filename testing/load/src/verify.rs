//! The final check: reads every row of every database and compares it with the ledger.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::client::hrana::{StatementResult, encode_sql};
use crate::client::{Client, Failure};
use crate::data::dataset::{Database, Dataset};
use crate::data::schema::{decode_row, encode_select};
use crate::progress::Progress;
use crate::report::{Report, Verification};

const DATABASE_CONCURRENCY: usize = 96;
const ROWS_PER_QUERY: u32 = 256;
/// The failures of a query that had to share its node's memory or cores with too many others.
const RESOURCE_FAILURE_KINDS: [&str; 2] = ["200 SQLITE_NOMEM", "200 STATEMENT_TIMEOUT"];
/// The last ones outlast the 20 s in which a node restricts a database that has passed a limit.
const RETRY_DELAYS_S: [u64; 7] = [1, 3, 9, 21, 21, 42, 84];

/// A database that cannot be read counts as a violation.
pub async fn verify_dataset(client: &Arc<Client>, dataset: &Arc<Dataset>, report: &mut Report) {
    let start = Instant::now();
    let mut progress = Progress::new("verify".to_owned(), Some(dataset.databases.len() as u64));
    // The largest databases take longest, so they start first.
    let mut indexes: Vec<_> = (0..dataset.databases.len() as u32).collect();
    indexes
        .sort_by_key(|&index| Reverse(dataset.get_database(index).ledger.lock().get_row_count()));
    let tasks = stream::iter(indexes).map(|index| {
        let (client, dataset) = (client.clone(), dataset.clone());
        tokio::spawn(async move {
            let database = dataset.get_database(index);
            let mut result = verify_database(&client, database).await;
            // A commit that timed out may take effect between two queries. Lost data stays lost.
            if result.is_err() && database.ledger.lock().has_unknown_commits() {
                result = verify_database(&client, database).await;
            }
            result.map_err(|error| format!("database {}: {error:#}", database.name))
        })
    });
    let mut tasks = tasks.buffer_unordered(DATABASE_CONCURRENCY).zip(stream::iter(1..));
    let mut total = Verification::default();
    while let Some((result, position)) = tasks.next().await {
        match result.expect("the verification task must not panic") {
            Ok(verification) => total.merge(&verification),
            Err(violation) => {
                eprintln!("{violation}");
                report.violations.add_violation(violation);
            }
        }
        progress.set_position(position, format!("{} violations", report.violations.count));
    }
    match verify_creations(client, dataset).await {
        Ok(count) => total.database_count += count,
        Err(error) => report.violations.add_violation(format!("{error:#}")),
    }
    total.duration_s = start.elapsed().as_secs_f64();
    report.verification = Some(total);
}

async fn run_query(
    client: &Client,
    database: &Database,
    body: Bytes,
    repeat_count: &mut u64,
) -> Result<Vec<StatementResult>, Failure> {
    let delays = RETRY_DELAYS_S.map(Duration::from_secs);
    retry_resource_failures(&delays, repeat_count, || {
        client.execute_with_retries(database, body.clone(), true)
    })
    .await
}

async fn retry_resource_failures<T, F: Future<Output = Result<T, Failure>>>(
    delays: &[Duration],
    repeat_count: &mut u64,
    mut run_attempt: impl FnMut() -> F,
) -> Result<T, Failure> {
    for delay in delays {
        match run_attempt().await {
            Err(failure) if RESOURCE_FAILURE_KINDS.contains(&failure.kind.as_str()) => {}
            result => return result,
        }
        *repeat_count += 1;
        tokio::time::sleep(delay.mul_f64(1.0 + rand::random::<f64>() / 2.0)).await;
    }
    run_attempt().await
}

async fn verify_database(client: &Client, database: &Database) -> Result<Verification> {
    let mut rows = BTreeMap::new();
    let (mut next_row, mut repeat_count) = (0, 0);
    loop {
        let body = encode_select(next_row, ROWS_PER_QUERY);
        let page = run_query(client, database, body, &mut repeat_count).await?.swap_remove(0).rows;
        let is_last_page = page.len() < ROWS_PER_QUERY as usize;
        for values in page {
            let (row, observed) = decode_row(database.seed, values)?;
            ensure!(row >= next_row, "row {row} is out of order");
            rows.insert(row, observed);
            next_row = row + 1;
        }
        if is_last_page {
            break;
        }
    }
    let ledger = database.ledger.lock().clone();
    let partly_checked_row_count = ledger.check_rows(&rows)?;

    let sql = "SELECT (SELECT group_concat(integrity_check) FROM pragma_integrity_check), \
        (SELECT count(*) FROM events), \
        (SELECT group_concat(name) FROM sqlite_schema WHERE type = 'index')";
    let results = run_query(client, database, encode_sql(&[sql]), &mut repeat_count).await?;
    let Some([integrity, event_count, index_names]) = results[0].rows.first().map(Vec::as_slice)
    else {
        anyhow::bail!("the integrity query did not return a row of 3 columns");
    };
    ensure!(integrity.value == "ok", "integrity_check returned {:.200}", integrity.value);
    let expected_count = rows.values().filter(|row| row.event_target.is_some()).count();
    let event_count: usize = event_count.parse_integer()?;
    ensure!(event_count == expected_count, "{event_count} events exist, expected {expected_count}");
    for name in &ledger.added_indexes {
        let exists = index_names.value.split(',').any(|existing| existing == name);
        ensure!(exists, "index {name} of an acknowledged migration is missing");
    }
    Ok(Verification {
        database_count: 1,
        commit_count: ledger.acknowledged_commit_count,
        row_count: rows.len() as u64,
        partly_checked_row_count,
        repeated_query_count: repeat_count,
        duration_s: 0.0,
    })
}

async fn verify_creations(client: &Client, dataset: &Dataset) -> Result<u64> {
    let names = dataset.created_names.lock().clone();
    if !names.is_empty() {
        let owners = client.balancer.list_owners().await?;
        let missing_names: Vec<_> =
            names.iter().filter(|name| !owners.contains_key(*name)).collect();
        ensure!(
            missing_names.is_empty(),
            "{} created databases are not listed, among them {}",
            missing_names.len(),
            missing_names[0]
        );
    }
    Ok(names.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Outcome;

    /// Returns whether a query succeeds within three attempts if `failure_count` attempts fail.
    async fn run_with_failures(kind: &str, failure_count: usize) -> bool {
        let mut failures = (0..failure_count).map(|_| Failure::new(Outcome::Refused, kind, ""));
        let run_attempt = || std::future::ready(failures.next().map_or(Ok(()), Err));
        retry_resource_failures(&[Duration::ZERO; 2], &mut 0, run_attempt).await.is_ok()
    }

    #[tokio::test]
    async fn only_a_temporary_lack_of_resources_is_no_violation() {
        assert!(run_with_failures("200 SQLITE_NOMEM", 2).await);
        assert!(run_with_failures("200 STATEMENT_TIMEOUT", 2).await);
        assert!(!run_with_failures("200 SQLITE_NOMEM", 3).await);
        assert!(!run_with_failures("200 SQLITE_CORRUPT", 1).await);
    }
}
