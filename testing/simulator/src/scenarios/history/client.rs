//! The requests of the transfer service, for databases of one region.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::DatabaseId;
use flotilla_node::{
    DatabaseInfo, EarlierState, ErrorCode, HistoryOperation, NodeError, Operation, Reply, Request,
    TransferId,
};
use serde_json::{Value, json};

use crate::client::{Target, create_request};
use crate::cluster::Cluster;
use crate::executor::{self, random, sleep};

pub const PAGE_SIZE: u32 = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_TIMEOUT: Duration = Duration::from_secs(200);

#[derive(Clone)]
pub struct DatabaseClient<'a> {
    pub cluster: &'a Cluster,
    pub name: String,
    pub target: Target,
    /// Whether an attempt at a write may still arrive. After an undelete, its key would not stop it.
    pub has_delayed_write: Cell<bool>,
}

/// Repeats `attempt` while a fault can be the cause of its error.
pub async fn retry_transient<T>(
    attempt: impl AsyncFn() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    let deadline = executor::get_time() + RETRY_TIMEOUT;
    loop {
        match attempt().await {
            Err(error) if is_transient(&error) && executor::get_time() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

pub fn is_transient(error: &NodeError) -> bool {
    use ErrorCode::*;
    !matches!(
        error.code,
        BadRequest | DatabaseExists | DatabaseNotFound | StorageError | TimestampOutOfRange
    )
}

impl<'a> DatabaseClient<'a> {
    pub fn new(cluster: &'a Cluster, name: String) -> Self {
        Self { cluster, name, target: Target::Any, has_delayed_write: Cell::new(false) }
    }

    async fn send_request(&self, request: Request) -> Result<Reply, NodeError> {
        self.cluster.send_request(self.target, random::generate_u64() as usize, request).await
    }

    pub async fn execute(&self, operation: impl Into<Operation>) -> Result<Reply, NodeError> {
        self.send_request(create_request(&self.name, operation.into(), Bytes::new())).await
    }

    pub async fn describe_database(&self) -> Result<DatabaseInfo, NodeError> {
        match retry_transient(async || self.execute(Operation::Describe).await).await? {
            Reply::Info(info) => Ok(info),
            reply => panic!("got {reply:?}"),
        }
    }

    pub async fn create_database(&self) -> Result<(), NodeError> {
        match retry_transient(async || {
            self.execute(Operation::Create { max_size_bytes: None }).await
        })
        .await
        {
            Err(error) if error.code != ErrorCode::DatabaseExists => Err(error),
            _ => Ok(()),
        }
    }

    /// Runs `script` exactly once, and returns the first value of `query` after it.
    pub async fn run_script(&self, script: &str, query: &str) -> Result<Value, String> {
        let requests = json!([{"type": "sequence", "sql": script}, {"type": "execute", "stmt": {"sql": query}}, {"type": "close"}]);
        let body = json!({"requests": requests}).to_string().into();
        let request = create_request(&self.name, Operation::Sql(Default::default()), body);
        let request =
            Request { idempotency_key: Some(random::generate_u64().to_string()), ..request };
        let note_error = |error: &NodeError| {
            self.has_delayed_write.update(|old| old || error.is_outcome_unknown())
        };
        let reply = retry_transient(async || {
            self.send_request(request.clone()).await.inspect_err(note_error)
        })
        .await;
        let Ok(Reply::Body(body)) = reply else {
            return Err(format!("{script:.80} got {reply:?}"));
        };
        let results =
            &serde_json::from_slice::<Value>(&body).expect("a response is JSON")["results"];
        match (&results[0]["error"], &results[1]["response"]["result"]["rows"][0][0]["value"]) {
            (Value::Null, value) if !value.is_null() => Ok(value.clone()),
            // A jump of the monotonic clock exceeds any timeout. The script has committed.
            (Value::Null, _) if results[1]["error"]["code"] == "STATEMENT_TIMEOUT" => {
                Box::pin(self.run_script("SELECT 1", query)).await
            }
            _ => Err(format!("{script:.80} got {results}")),
        }
    }

    pub async fn export_file(&self, state: Option<EarlierState>) -> Result<Bytes, NodeError> {
        let operation = state
            .map_or(Operation::BeginExport, |state| HistoryOperation::BeginExport(state).into());
        let reply = self.execute(operation).await?;
        let Reply::Export { transfer, page_count, .. } = reply else { panic!("got {reply:?}") };
        let read = match page_count {
            0 => Ok(Reply::Body(Bytes::new())),
            _ => self.execute(Operation::ReadExport { transfer, region: 0 }).await,
        };
        // Each request takes another node. A real transfer has one, and ends with its death.
        drop(
            retry_transient(async || self.execute(Operation::EndTransfer { transfer }).await).await,
        );
        match read? {
            Reply::Body(file) => Ok(file),
            reply => panic!("got {reply:?}"),
        }
    }

    /// Restores or undeletes database `id` with `file`. Only an unknown outcome of the last step ends the attempts.
    pub async fn import_file(
        &self,
        file: &Bytes,
        id: DatabaseId,
        is_deleted: bool,
    ) -> Result<(), NodeError> {
        let page_count = file.len() as u32 / PAGE_SIZE;
        let attempt = async || {
            let transfer = self.upload_file(file, is_deleted).await?;
            let finish = match is_deleted {
                true => HistoryOperation::FinishUndelete { transfer, page_count, id },
                false => HistoryOperation::FinishRestore { transfer, page_count, id },
            };
            match self.execute(finish).await {
                Err(error) if !error.is_outcome_unknown() => Err(error),
                result => Ok(result.map(drop)),
            }
        };
        retry_transient(attempt).await?
    }

    pub async fn upload_file(
        &self,
        file: &Bytes,
        is_deleted: bool,
    ) -> Result<TransferId, NodeError> {
        let begin = match is_deleted {
            true => Operation::BeginImport { page_size: PAGE_SIZE },
            false => HistoryOperation::BeginRestore { page_size: PAGE_SIZE }.into(),
        };
        let reply = self.execute(begin).await?;
        let Reply::Import { transfer } = reply else { panic!("got {reply:?}") };
        let write = create_request(
            &self.name,
            Operation::WriteImport { transfer, region: 0 },
            file.clone(),
        );
        self.send_request(write).await.map(|_| transfer)
    }
}
