//! Creates databases and fills them with their initial rows.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::client::Client;
use crate::client::hrana::{encode_sql, encode_statements};
use crate::client::resource_retries::execute_until_resources_suffice;
use crate::data::content::{MEAN_PAYLOAD_BYTES, STANDARD_PAYLOAD_BYTES};
use crate::data::dataset::{Database, GroupSpec, derive_database_seed};
use crate::data::further_tables::FurtherTables;
use crate::data::ledger::{Effect, Ledger};
use crate::data::schema::{CREATE_SCHEMA, build_statements};
use crate::options::WorkloadOptions;
use crate::progress::Progress;

const DATABASE_CONCURRENCY: usize = 256;
/// Limits the bytes in flight, for groups of large databases.
const MAX_PENDING_BYTES: u64 = 128_000_000;
const ROWS_PER_COMMIT: u32 = 256;
const COMMIT_CONCURRENCY: usize = 2;

pub async fn create_group(
    client: &Arc<Client>,
    options: &WorkloadOptions,
    spec: &GroupSpec,
) -> Result<Vec<Database>> {
    let start = Instant::now();
    let mut progress =
        Progress::new(format!("setup {}", spec.name), Some(spec.database_count.into()));
    let max_database_pending_bytes =
        u64::from(ROWS_PER_COMMIT) * MEAN_PAYLOAD_BYTES * COMMIT_CONCURRENCY as u64;
    let pending_bytes = spec.database_bytes.unwrap_or(1).clamp(1, max_database_pending_bytes);
    let tasks = stream::iter(0..spec.database_count).map(|index| {
        let name = format!("{}-{}-{index}", spec.name, options.generator_index);
        let seed = derive_database_seed(options.seed, &name);
        let database = Database {
            name,
            seed,
            token: None,
            ledger: Mutex::new(Ledger::new(seed)),
            owner_index: Mutex::default(),
        };
        let row_count = spec.choose_row_count(seed);
        let further_tables = options.get_further_tables(seed);
        let creation = create_database(
            client.clone(),
            database,
            further_tables,
            row_count,
            !options.use_admin_token,
        );
        tokio::spawn(async move { anyhow::Ok((index, creation.await?)) })
    });
    let mut tasks = tasks
        .buffer_unordered(DATABASE_CONCURRENCY.min((MAX_PENDING_BYTES / pending_bytes) as usize));
    let (mut databases, mut total_bytes) = (Vec::new(), ByteSize(0));
    while let Some(result) = tasks.next().await {
        let (index, database) = result??;
        total_bytes += u64::from(database.ledger.lock().get_row_count()) * MEAN_PAYLOAD_BYTES;
        databases.push((index, database));
        progress.set_position(databases.len() as u64, total_bytes.display().si().to_string());
    }
    drop(progress);
    eprintln!(
        "Created {} {} databases with {} in {:.1?}",
        databases.len(),
        spec.name,
        total_bytes.display().si(),
        start.elapsed()
    );
    databases.sort_by_key(|(index, _)| *index);
    Ok(databases.into_iter().map(|(_, database)| database).collect())
}

async fn create_database(
    client: Arc<Client>,
    mut database: Database,
    further_tables: FurtherTables,
    row_count: u32,
    needs_token: bool,
) -> Result<Database> {
    let name = database.name.clone();
    let creation_path = format!("/v1/namespaces/{name}/create");
    let creation = client.post_with_retries(&creation_path, None, Bytes::from_static(b"{}"), false);
    creation.await.with_context(|| format!("cannot create database {name}"))?;
    if needs_token {
        let token = create_token(&client, &name).await;
        database.token = Some(token.with_context(|| format!("cannot create a token for {name}"))?);
    }
    let filling = fill_database(&client, &database, &further_tables, row_count).await;
    filling.with_context(|| format!("cannot fill database {name}"))?;
    Ok(database)
}

async fn create_token(client: &Client, name: &str) -> Result<String> {
    #[derive(Deserialize)]
    struct TokenResponse {
        token: String,
    }
    let (path, body) = (format!("/v1/namespaces/{name}/tokens"), r#"{"access":"rw"}"#);
    let response = client.post_with_retries(&path, None, body.into(), true).await?;
    Ok(serde_json::from_slice::<TokenResponse>(&response)?.token)
}

async fn fill_database(
    client: &Client,
    database: &Database,
    further_tables: &FurtherTables,
    row_count: u32,
) -> Result<()> {
    let further_statements = further_tables.list_creation_statements(&database.name);
    let statements: Vec<_> =
        CREATE_SCHEMA.into_iter().chain(further_statements.iter().map(String::as_str)).collect();
    execute_until_resources_suffice(client, database, encode_sql(&statements), false, &mut 0)
        .await?;
    let first_rows = stream::iter((0..row_count).step_by(ROWS_PER_COMMIT as usize)).map(Ok);
    let insert_rows = |first_row: u32| async move {
        let insert_count = ROWS_PER_COMMIT.min(row_count - first_row);
        let commit = database.ledger.lock().begin_commit(insert_count, &[]);
        let body =
            encode_statements(&build_statements(database.seed, &commit, &STANDARD_PAYLOAD_BYTES).0);
        execute_until_resources_suffice(client, database, body, false, &mut 0).await?;
        database.ledger.lock().finish_commit(commit, Effect::Applied);
        Ok(())
    };
    first_rows.try_for_each_concurrent(COMMIT_CONCURRENCY, insert_rows).await
}
