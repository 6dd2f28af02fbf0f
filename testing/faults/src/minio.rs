use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use flotilla_testkit::{ChildProcess, Client, S3Endpoint, Subnet, wait_until};
use tempfile::TempDir;

/// A MinIO server on loopback, with one empty bucket in a temporary directory.
pub struct MinioServer {
    pub endpoint: S3Endpoint,
    _process: ChildProcess,
    _subnet: Subnet,
    _directory: TempDir,
}

impl MinioServer {
    pub async fn start(binary: &Path) -> Result<Self> {
        let subnet = Subnet::reserve()?;
        let address = subnet.get_store_address();
        let endpoint = S3Endpoint {
            url: format!("http://{address}"),
            bucket: "flotilla".to_owned(),
            access_key_id: "flotilla-test".to_owned(),
            secret_access_key: "flotilla-test-secret".to_owned(),
        };
        let directory = TempDir::with_prefix("flotilla-minio-")?;
        let data_directory = directory.path().join("data");
        // On a single drive, each top-level directory is a bucket.
        std::fs::create_dir_all(data_directory.join(&endpoint.bucket))?;

        let mut command = Command::new(binary);
        command
            .args(["server", "--address", &address.to_string()])
            .arg(&data_directory)
            .env("HOME", directory.path())
            .env("MINIO_ROOT_USER", &endpoint.access_key_id)
            .env("MINIO_ROOT_PASSWORD", &endpoint.secret_access_key)
            .env("MINIO_UPDATE", "off")
            .env("MINIO_BROWSER", "off");
        let log_path = directory.path().join("minio.log");
        let process = ChildProcess::spawn(&command, &log_path, None)?;

        let client = Client::new(endpoint.url.clone(), None);
        let check_health = || async {
            client.send_request("GET", "/minio/health/cluster", &[], "").await?.require_success()
        };
        wait_until("MinIO is healthy", check_health)
            .await
            .with_context(|| std::fs::read_to_string(&log_path).unwrap_or_default())?;
        Ok(Self { endpoint, _process: process, _subnet: subnet, _directory: directory })
    }
}
