//! The measured systems and their settings.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use slatedb::config::{CompressionCodec, ScanOptions};
use slatedb::object_store::aws::{AmazonS3, AmazonS3Builder};
use slatedb::object_store::{ClientOptions, ObjectStore, ObjectStoreExt, PutMode};
use slatedb::{CompactorBuilder, Db, Settings};
use tokio::runtime::Handle;

const READ_CONCURRENCY: usize = 64;

#[derive(Clone, Copy, Debug, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum SystemKind {
    /// One SlateDB database; each write waits until it is durable
    Slatedb,
    /// One put-if-absent per write
    BarePut,
}

#[derive(Clone)]
pub struct SystemOptions {
    pub endpoint: String,
    /// The bucket, and the access key id by which the store counts requests.
    pub name: String,
    pub flush_interval: Duration,
    pub background_runtime: Handle,
}

pub enum System {
    Slatedb(Db),
    BarePut(AmazonS3),
}

impl System {
    pub async fn open(kind: SystemKind, options: &SystemOptions) -> Result<Self> {
        Ok(match kind {
            SystemKind::Slatedb => Self::Slatedb(open_slatedb(options).await?),
            SystemKind::BarePut => Self::BarePut(create_s3_client(options)?),
        })
    }

    pub async fn write_durably(&self, key: &str, value: Bytes) -> Result<()> {
        match self {
            Self::Slatedb(database) => {
                database.put_bytes(key.to_owned().into(), value).await?.await_durable().await?;
            }
            Self::BarePut(store) => {
                store.put_opts(&key.into(), value.into(), PutMode::Create.into()).await?;
            }
        }
        Ok(())
    }

    /// Returns every stored key and value.
    pub async fn read_values(&self) -> Result<HashMap<String, Bytes>> {
        match self {
            Self::Slatedb(database) => {
                let options = ScanOptions { read_ahead_bytes: 8 << 20, ..ScanOptions::default() };
                let mut entries = database.scan_with_options(.., &options).await?;
                let mut values = HashMap::new();
                while let Some(entry) = entries.next().await? {
                    values.insert(String::from_utf8(entry.key.to_vec())?, entry.value);
                }
                Ok(values)
            }
            Self::BarePut(store) => {
                let reads = store.list(None).map_ok(|object| async move {
                    let value = store.get(&object.location).await?.bytes().await?;
                    Ok((object.location.to_string(), value))
                });
                Ok(reads.try_buffer_unordered(READ_CONCURRENCY).try_collect().await?)
            }
        }
    }

    pub async fn close(&self) -> Result<()> {
        match self {
            Self::Slatedb(database) => Ok(database.close().await?),
            Self::BarePut(_) => Ok(()),
        }
    }
}

/// Tunes SlateDB for write latency without weakening durability.
async fn open_slatedb(options: &SystemOptions) -> Result<Db> {
    let settings = Settings {
        // The default of 100 ms would dominate the latency.
        flush_interval: Some(options.flush_interval),
        // Compaction lag must not cause backpressure.
        l0_max_ssts: 256,
        l0_max_ssts_per_key: 256,
        // Smaller objects transfer sooner.
        compression_codec: Some(CompressionCodec::Lz4),
        ..Settings::default()
    };
    // Background work gets its own threads and connections.
    let compactor = CompactorBuilder::new("database", Arc::new(create_s3_client(options)?))
        .with_runtime(options.background_runtime.clone());
    let builder = Db::builder("database", Arc::new(create_s3_client(options)?))
        .with_settings(settings)
        .with_wal_object_store(Arc::new(create_s3_client(options)?))
        .with_compactor_builder(compactor)
        .with_gc_runtime(options.background_runtime.clone());
    Ok(builder.build().await?)
}

fn create_s3_client(options: &SystemOptions) -> Result<AmazonS3> {
    let client_options =
        ClientOptions::new().with_allow_http(true).with_pool_idle_timeout(Duration::from_secs(4));
    Ok(AmazonS3Builder::new()
        .with_endpoint(&options.endpoint)
        .with_region("us-east-1")
        .with_bucket_name(&options.name)
        .with_access_key_id(&options.name)
        .with_secret_access_key("unused")
        // Skips SHA-256 of each body, which takes about 7 ms per 10 MB.
        .with_unsigned_payload(true)
        .with_client_options(client_options)
        .build()?)
}
