//! An owner that keeps SQLite files in memory, and can lose its transfers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_format::{DatabaseId, DatabaseName, REGION_BYTES};
use flotilla_node::{DatabaseInfo, ErrorCode, NodeError, Operation, Reply, Request, TransferId};
use flotilla_transfer::RequestExecutor;

#[derive(Default)]
pub struct MemoryOwner(pub Mutex<OwnerState>);

#[derive(Default)]
pub struct OwnerState {
    pub files: BTreeMap<DatabaseName, Bytes>,
    pub transfers: BTreeMap<TransferId, BTreeMap<u32, Bytes>>,
    /// The next request for this region has an unknown outcome, and all transfers are lost.
    pub failing_region: Option<u32>,
    /// How many more requests to begin a transfer exceed the limit.
    pub refusal_count: u32,
    transfer_count: u64,
}

impl OwnerState {
    fn begin_transfer(&mut self, regions: BTreeMap<u32, Bytes>) -> TransferId {
        self.transfer_count += 1;
        self.transfers.insert(TransferId(self.transfer_count), regions);
        TransferId(self.transfer_count)
    }

    fn get_regions(
        &mut self,
        transfer: TransferId,
        region: u32,
    ) -> Result<&mut BTreeMap<u32, Bytes>, NodeError> {
        if self.failing_region.take_if(|failing_region| *failing_region == region).is_some() {
            self.transfers.clear();
            return Err(NodeError::new(ErrorCode::OutcomeUnknown, "the owner died"));
        }
        self.transfers.get_mut(&transfer).ok_or(NodeError::new(ErrorCode::TransferLost, "lost"))
    }

    fn get_file(&self, name: &DatabaseName) -> Result<Bytes, NodeError> {
        self.files
            .get(name)
            .cloned()
            .ok_or(NodeError::new(ErrorCode::DatabaseNotFound, "not found"))
    }

    fn describe_database(&self, name: DatabaseName) -> Result<Reply, NodeError> {
        Ok(Reply::Info(DatabaseInfo {
            size_bytes: self.get_file(&name)?.len() as u64,
            name,
            owner: String::new(),
            id: DatabaseId(1),
            token_generation: 0,
            created_at_ms: 0,
            last_commit_at_ms: 0,
            max_size_bytes: u64::MAX,
            restrictions: Default::default(),
            commit_count: 0,
            written_bytes: 0,
            usage: Default::default(),
            earliest_restorable_at_ms: None,
            deleted_at_ms: None,
            shard_sequence: Default::default(),
        }))
    }
}

#[async_trait]
impl RequestExecutor for MemoryOwner {
    async fn execute_request(self: Arc<Self>, request: Request) -> Result<Reply, NodeError> {
        let reply = self.apply_request(request);
        // A transfer may be cancelled while a reply is in flight.
        tokio::time::sleep(Duration::from_millis(5)).await;
        reply
    }
}

impl MemoryOwner {
    fn apply_request(&self, request: Request) -> Result<Reply, NodeError> {
        let state = &mut *self.0.lock().unwrap();
        let name = request.database;
        Ok(match request.operation {
            Operation::Describe => state.describe_database(name)?,
            Operation::BeginExport | Operation::BeginImport { .. } if state.refusal_count > 0 => {
                state.refusal_count -= 1;
                return Err(NodeError::new(ErrorCode::TooManyTransfers, "busy"));
            }
            Operation::BeginExport | Operation::ResumeExport(_) => {
                let file = state.get_file(&name)?;
                let regions = file.chunks(REGION_BYTES as usize).map(|chunk| file.slice_ref(chunk));
                let transfer = state.begin_transfer((0..).zip(regions).collect());
                let state = flotilla_node::ExportedState {
                    epoch: Default::default(),
                    database_id: DatabaseId(1),
                    transaction_id: 0,
                    time_ms: 0,
                    end_sequence: None,
                };
                Reply::Export {
                    transfer,
                    page_size: 512,
                    page_count: file.len() as u32 / 512,
                    state,
                }
            }
            Operation::ReadExport { transfer, region } => {
                Reply::Body(state.get_regions(transfer, region)?[&region].clone())
            }
            Operation::BeginImport { .. } if state.files.contains_key(&name) => {
                return Err(NodeError::new(ErrorCode::DatabaseExists, "exists"));
            }
            Operation::BeginImport { .. } => {
                Reply::Import { transfer: state.begin_transfer(BTreeMap::new()) }
            }
            Operation::WriteImport { transfer, region } => {
                state.get_regions(transfer, region)?.insert(region, request.body);
                Reply::Done
            }
            Operation::FinishImport { transfer, .. } => {
                let regions = std::mem::take(state.get_regions(transfer, 0)?);
                state
                    .files
                    .insert(name.clone(), Vec::from_iter(regions.into_values()).concat().into());
                state.describe_database(name)?
            }
            Operation::CheckExport { .. } | Operation::RecordCopy { .. } => Reply::Done,
            Operation::EndTransfer { transfer } => {
                state.transfers.remove(&transfer);
                Reply::Done
            }
            operation => panic!("a transfer sent {operation:?}"),
        })
    }
}
