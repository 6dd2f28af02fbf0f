//! The `list` command.

use anyhow::Result;
use flotilla_format::{DatabaseName, ShardId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{Bucket, BucketArguments, run_on_bucket};
use crate::commands::output::{format_columns, format_size, format_time, print_result};

const CONCURRENT_SHARD_COUNT: usize = 32;

#[derive(Serialize)]
struct ListedDatabase {
    name: DatabaseName,
    id: String,
    size_bytes: u64,
    commit_count: u64,
    last_commit_at_ms: u64,
}

#[derive(Serialize)]
struct List {
    namespaces: Vec<ListedDatabase>,
}

pub fn list_bucket(arguments: &BucketArguments) -> Result<()> {
    run_on_bucket(arguments, async |bucket| {
        let shards = stream::iter(0..bucket.reader.shard_count)
            .map(|shard| list_shard(&bucket, ShardId(shard)));
        let mut namespaces = shards.buffer_unordered(CONCURRENT_SHARD_COUNT).try_concat().await?;
        namespaces.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        print_result(arguments.json, &List { namespaces }, format_list)
    })
}

async fn list_shard(bucket: &Bucket, shard: ShardId) -> Result<Vec<ListedDatabase>> {
    let mut databases = Vec::new();
    for range in bucket.list_name_ranges(shard).await? {
        databases.extend(bucket.read_view(shard, range).await?.databases.iter().map(
            |(name, database)| ListedDatabase {
                name: name.clone(),
                id: database.metadata.id.to_string(),
                size_bytes: database.version.get_size(),
                commit_count: database.version.transaction_id,
                last_commit_at_ms: database.metadata.last_commit_at_ms,
            },
        ));
    }
    Ok(databases)
}

fn format_list(list: &List) -> String {
    let rows = list.namespaces.iter().map(
        |ListedDatabase { name, size_bytes, commit_count, last_commit_at_ms, .. }| {
            [
                name.to_string(),
                format_size(*size_bytes),
                commit_count.to_string(),
                format_time(*last_commit_at_ms),
            ]
        },
    );
    format_columns(
        std::iter::once(["NAME", "SIZE", "COMMITS", "LAST COMMIT"].map(String::from)).chain(rows),
    )
}
