use anyhow::{Result, bail};

use super::{CONTROL_ROUTE, Command, Damage, Reply};
use crate::counters::Counters;
use crate::faults::{Fault, FaultId};
use crate::http_client::HttpClient;
use crate::latency::Latency;

/// Controls a running test store. Every call covers all processes of a distributed store.
#[derive(Clone, Debug)]
pub struct ControlClient {
    url: String,
    http_client: HttpClient,
}

impl ControlClient {
    /// `endpoint` is the S3 endpoint of any process, such as `http://127.0.0.1:9000`.
    pub fn new(endpoint: &str) -> Self {
        let url = format!("{}{CONTROL_ROUTE}", endpoint.trim_end_matches('/'));
        Self { url, http_client: HttpClient::new() }
    }

    pub async fn get_counters(&self) -> Result<Counters> {
        match self.send_command(Command::GetCounters).await? {
            Reply::Counters(counters) => Ok(counters),
            _ => bail!("the reply has no counters"),
        }
    }

    pub async fn set_latency(&self, latency: impl Into<Latency>) -> Result<()> {
        self.send_command(Command::SetLatency(latency.into())).await.map(drop)
    }

    /// Installs `fault` for the requests that arrive from now on.
    pub async fn add_fault(&self, fault: Fault) -> Result<FaultId> {
        let id = FaultId(rand::random());
        self.send_command(Command::AddFault { id, fault }).await?;
        Ok(id)
    }

    /// Removes a fault, and resumes the requests that it holds, delays or throttles.
    pub async fn remove_fault(&self, id: FaultId) -> Result<()> {
        self.send_command(Command::RemoveFault { id }).await.map(drop)
    }

    pub async fn clear_faults(&self) -> Result<()> {
        self.send_command(Command::ClearFaults).await.map(drop)
    }

    /// Returns the number of requests that an installed fault has affected.
    pub async fn get_trigger_count(&self, id: FaultId) -> Result<u64> {
        match self.send_command(Command::GetTriggerCount { id }).await? {
            Reply::TriggerCount(count) => Ok(count),
            _ => bail!("the reply has no trigger count"),
        }
    }

    /// Returns the sorted keys that start with `prefix`.
    pub async fn list_keys(&self, bucket: &str, prefix: &str) -> Result<Vec<String>> {
        match self
            .send_command(Command::ListKeys { bucket: bucket.into(), prefix: prefix.into() })
            .await?
        {
            Reply::Keys(keys) => Ok(keys),
            _ => bail!("the reply has no keys"),
        }
    }

    /// Fails if the object does not exist.
    pub async fn delete_object(&self, bucket: &str, key: &str) -> Result<()> {
        self.send_command(Command::DeleteObject { bucket: bucket.into(), key: key.into() })
            .await
            .map(drop)
    }

    /// Fails if the object does not exist.
    pub async fn damage_object(&self, bucket: &str, key: &str, damage: Damage) -> Result<()> {
        let command = Command::DamageObject { bucket: bucket.into(), key: key.into(), damage };
        self.send_command(command).await.map(drop)
    }

    async fn send_command(&self, command: Command) -> Result<Reply> {
        let body = self.http_client.post(&self.url, serde_json::to_vec(&command)?).await?;
        Ok(serde_json::from_slice(&body)?)
    }
}
