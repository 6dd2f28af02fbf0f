//! The final check: reads every row of every database and compares it with the ledger.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};

use crate::client::Client;
use crate::client::hrana::encode_sql;
use crate::client::resource_retries::execute_until_resources_suffice;
use crate::data::dataset::{Database, Dataset};
use crate::data::schema::{decode_row, encode_select};
use crate::progress::Progress;
use crate::report::{Report, Verification};

const DATABASE_CONCURRENCY: usize = 96;
const ROWS_PER_QUERY: u32 = 256;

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

async fn verify_database(client: &Client, database: &Database) -> Result<Verification> {
    let mut rows = BTreeMap::new();
    let (mut next_row, mut repeat_count) = (0, 0);
    loop {
        let body = encode_select(next_row, ROWS_PER_QUERY);
        let page = execute_until_resources_suffice(client, database, body, true, &mut repeat_count)
            .await?
            .swap_remove(0)
            .rows;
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
    let results = execute_until_resources_suffice(
        client,
        database,
        encode_sql(&[sql]),
        true,
        &mut repeat_count,
    )
    .await?;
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
