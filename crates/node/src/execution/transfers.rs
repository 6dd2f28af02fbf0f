//! The owner's side of imports and exports, which move a database one region at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_engine::Access;
use flotilla_format::{
    DatabaseName, Epoch, IncarnationId, LayerBuilder, REGION_BYTES, is_valid_page_size,
};
use flotilla_pages::{Layer, PageError, Version};
use flotilla_runtime::Pool;
use flotilla_shard::{
    EarlierVersion, HistoryPoint, NewDatabase, PageList, ShardError, VersionChoice, VersionPin,
};
use parking_lot::Mutex;

use super::Execution;
use super::admin::validate_size_limit;
use crate::errors::{Failure, report_bad_request};
use crate::{
    Credential, ErrorCode, ExportedState, MAX_SIZE_BYTES_RANGE, NodeError, Reply, Timestamp,
    TransferId,
};

const MAX_TRANSFER_COUNT: usize = 256;
const MAX_TOKEN_TRANSFERS_PER_DATABASE: usize = 8;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// Holding a version or a layer keeps its packs from being deleted.
pub(super) enum Content {
    Export(Arc<VersionPin>),
    EarlierExport(EarlierVersion, Timestamp),
    Pull(Arc<VersionPin>, Arc<PageList>),
    Import { page_size: u32, layers: BTreeMap<u32, Arc<Layer>> },
}

impl Content {
    fn get_version(&self) -> Option<Arc<Version>> {
        match self {
            Self::Export(pin) => pin.get_version(),
            Self::EarlierExport(earlier, _) => Some(earlier.version.clone()),
            Self::Pull(..) | Self::Import { .. } => None,
        }
    }
}

struct Transfer {
    database: DatabaseName,
    epoch: Epoch,
    is_admin: bool,
    /// The node that runs the transfer, unless it is this one.
    sender: Option<IncarnationId>,
    last_use_time: Duration,
    content: Content,
}

#[derive(Default)]
pub(crate) struct Transfers(Mutex<BTreeMap<TransferId, Transfer>>);

impl Transfers {
    pub fn remove_abandoned(&self, now: Duration, is_sealed: impl Fn(IncarnationId) -> bool) {
        let mut transfers = self.0.lock();
        transfers.retain(|_, transfer| {
            now < transfer.last_use_time + IDLE_TIMEOUT && !transfer.sender.is_some_and(&is_sealed)
        });
        metrics::gauge!("flotilla_open_transfers").set(transfers.len() as f64);
    }
}

pub(super) fn report_lost_transfer() -> Failure {
    NodeError::new(ErrorCode::TransferLost, "the transfer has expired, or the database has moved")
        .into()
}

impl Execution {
    pub(super) async fn begin_export(&self) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        let pin = self.shard.pin_version(&self.request.database, id, VersionChoice::Logged);
        let (pin, time) = (self.check(pin).await?, self.executor.context.get_unix_time_ms());
        let durability =
            self.shard.wait_for_transaction(&self.request.database, id, pin.transaction_id);
        self.wait_unless_abandoned(durability).await?.map_err(|_| Failure::Moved)?;
        // The token is checked after the pin, so the version precedes its expiry and its revocation.
        self.check_token_expiry()?;
        let metadata = self.open_database().await?.metadata;
        if metadata.id != id {
            return Err(Failure::Moved);
        }
        self.admit_export(&metadata)?;
        let point = HistoryPoint::Record(pin.last_sequence + 1);
        self.add_export(Content::Export(pin), point, Timestamp(time)).await
    }

    pub(super) async fn resume_export(&mut self, state: ExportedState) -> Result<Reply, Failure> {
        let ExportedState { epoch, database_id: id, transaction_id, time_ms, end_sequence } = state;
        // This owner has ended the transfer to free its memory, which a version from the history would take again.
        if epoch == self.shard.epoch {
            return Err(report_lost_transfer());
        }
        if !matches!(self.request.credential, Credential::Admin) {
            self.check_blocks(&self.open_database().await?.metadata, Access::ReadOnly)?;
        }
        let time = Timestamp(time_ms);
        let point = end_sequence.map_or(HistoryPoint::Time(time_ms), HistoryPoint::Record);
        let content =
            match self.shard.pin_version(&self.request.database, id, VersionChoice::Durable) {
                Ok(pin) if pin.transaction_id == transaction_id => Content::Export(pin),
                Err(ShardError::Stopped) => return Err(Failure::Moved),
                _ if self.check_expiry(time).is_err() => return Err(report_lost_transfer()),
                _ => self.rebuild_export(id, point, time).await?,
            };
        let version = content.get_version().ok_or(Failure::Moved)?;
        if (version.database_id, version.transaction_id) != (id, transaction_id) {
            return Err(report_lost_transfer());
        }
        self.add_export(content, point, time).await
    }

    /// `content` is the state at `point`, whose time is `time`.
    pub(super) async fn add_export(
        &self,
        content: Content,
        point: HistoryPoint,
        time: Timestamp,
    ) -> Result<Reply, Failure> {
        // A transfer whose id nobody gets would keep its slot until it expires.
        self.confirm_ownership().await?;
        // A move may have revoked the pin meanwhile. No transfer has begun, so the next owner can begin it.
        let Version { database_id, transaction_id, page_size, page_count, .. } =
            *content.get_version().ok_or(Failure::Moved)?;
        let end_sequence = match point {
            HistoryPoint::Record(sequence) => Some(sequence),
            HistoryPoint::Time(_) => None,
        };
        let epoch = self.shard.epoch;
        let state =
            ExportedState { epoch, database_id, transaction_id, time_ms: time.0, end_sequence };
        Ok(Reply::Export { transfer: self.add_transfer(content)?, page_size, page_count, state })
    }

    pub(super) async fn read_export(
        &mut self,
        id: TransferId,
        region: u32,
    ) -> Result<Reply, Failure> {
        if !matches!(self.request.credential, Credential::Admin) {
            self.open_database().await?;
        }
        let (version, time) = self.access_transfer(id, |content| match *content {
            Content::EarlierExport(_, time) => Some((content.get_version()?, Some(time))),
            _ => Some((content.get_version()?, None)),
        })?;
        if region >= version.get_region_count() {
            return Err(report_bad_request(format!("the database has no region {region}")).into());
        }
        let page_store = self.executor.context.page_store.clone();
        let read = async move { page_store.read_region(&version, region).await };
        match self.executor.runtime.run_on(Pool::Background, read).await {
            Ok(bytes) => Ok(Reply::Body(bytes.into())),
            Err(_) if !self.shard.is_serving() => Err(report_lost_transfer()),
            Err(PageError::Timeout(_)) => Err(Failure::Moved),
            Err(error) => {
                time.map_or(Ok(()), |time| self.check_expiry(time))?;
                Err(self.report_page_failure(error.to_string()).await)
            }
        }
    }

    pub(super) async fn begin_import(&self, page_size: u32) -> Result<Reply, Failure> {
        if !is_valid_page_size(page_size) {
            return Err(report_bad_request(format!("page size {page_size} is invalid")).into());
        }
        let name_check = match self.shard.find_database(&self.request.database) {
            Ok(_) => Err(ShardError::AlreadyExists),
            Err(ShardError::NotFound) => Ok(()),
            Err(error) => Err(error),
        };
        self.check(name_check).await?;
        self.add_import(page_size)
    }

    pub(super) fn add_import(&self, page_size: u32) -> Result<Reply, Failure> {
        let transfer = self.add_transfer(Content::Import { page_size, layers: BTreeMap::new() })?;
        Ok(Reply::Import { transfer })
    }

    pub(super) async fn write_import(&self, id: TransferId, region: u32) -> Result<Reply, Failure> {
        let (page_size, _) = self.get_import(id)?;
        let (shard, bytes) = (self.shard.clone(), self.request.body.clone());
        if !(1..=REGION_BYTES as usize).contains(&bytes.len())
            || !bytes.len().is_multiple_of(page_size as usize)
            || u64::from(region) >= MAX_SIZE_BYTES_RANGE.end() / u64::from(REGION_BYTES)
        {
            let message = format!("region {region} with {} bytes is invalid", bytes.len());
            return Err(report_bad_request(message).into());
        }
        let write = async move {
            let mut builder = LayerBuilder::default();
            let page_numbers = region * (REGION_BYTES / page_size) + 1..;
            for (page_number, page) in page_numbers.zip(bytes.chunks(page_size as usize)) {
                builder.add_page(page_number, page);
            }
            let mut writer = shard.create_pack_writer();
            let layer = writer.add_layer(region, builder).await;
            writer.finish().await;
            layer
        };
        let layer = self.executor.runtime.run_on(Pool::Background, write).await;
        self.access_transfer(id, |content| match content {
            Content::Import { layers, .. } => Some(layers.insert(region, layer)),
            _ => None,
        })?;
        Ok(Reply::Done)
    }

    pub(super) async fn finish_import(
        &mut self,
        id: TransferId,
        page_count: u32,
        max_size_bytes: Option<u64>,
    ) -> Result<Reply, Failure> {
        let max_size_bytes = validate_size_limit(max_size_bytes)?;
        let (page_size, pinned_layers) =
            self.get_complete_import(id, page_count, max_size_bytes)?;
        let layers = pinned_layers.iter().map(|layer| layer.reference).collect();
        let result = self
            .create_database(NewDatabase {
                max_size_bytes,
                restrictions: Default::default(),
                page_size,
                page_count,
                layers,
            })
            .await;
        self.end_transfer(id)?;
        result
    }

    /// Returns the page size and the layers of an import that has all of its `page_count` pages.
    pub(super) fn get_complete_import(
        &self,
        id: TransferId,
        page_count: u32,
        max_size_bytes: u64,
    ) -> Result<(u32, Vec<Arc<Layer>>), Failure> {
        let (page_size, layers) = self.get_import(id)?;
        let size = u64::from(page_count) * u64::from(page_size);
        if size > max_size_bytes {
            let message =
                format!("the database has {size} bytes, above the limit of {max_size_bytes}");
            return Err(NodeError::new(ErrorCode::DatabaseTooLarge, message).into());
        }
        let region_page_count = REGION_BYTES / page_size;
        let expected = (0..page_count.div_ceil(region_page_count))
            .map(|region| (region, region_page_count.min(page_count - region * region_page_count)));
        if !layers
            .iter()
            .map(|layer| (layer.reference.region, layer.reference.page_count))
            .eq(expected)
        {
            return Err(report_bad_request(format!(
                "the regions do not add up to {page_count} pages"
            ))
            .into());
        }
        Ok((page_size, layers))
    }

    pub(super) fn end_transfer(&self, id: TransferId) -> Result<Reply, Failure> {
        if self.access_transfer(id, |_| Some(())).is_ok() {
            self.executor.transfers.0.lock().remove(&id);
        }
        Ok(Reply::Done)
    }

    fn get_import(&self, id: TransferId) -> Result<(u32, Vec<Arc<Layer>>), Failure> {
        self.access_transfer(id, |content| match content {
            Content::Import { page_size, layers } => {
                Some((*page_size, layers.values().cloned().collect()))
            }
            _ => None,
        })
    }

    pub(super) fn add_transfer(&self, content: Content) -> Result<TransferId, Failure> {
        let (runtime, database) = (&self.executor.runtime, self.request.database.clone());
        let mut transfers = self.executor.transfers.0.lock();
        let is_admin = matches!(self.request.credential, Credential::Admin);
        let is_own = |transfer: &&Transfer| !transfer.is_admin && transfer.database == database;
        let own_count = if is_admin { 0 } else { transfers.values().filter(is_own).count() };
        if transfers.len() >= MAX_TRANSFER_COUNT || own_count >= MAX_TOKEN_TRANSFERS_PER_DATABASE {
            let message = format!(
                "the owner of database {database} is at its limit of {MAX_TRANSFER_COUNT} transfers, \
                 or of {MAX_TOKEN_TRANSFERS_PER_DATABASE} exports with that database's tokens"
            );
            return Err(NodeError::new(ErrorCode::TooManyTransfers, message).into());
        }
        let id = TransferId(runtime.generate_random_u64());
        let last_use_time = runtime.get_monotonic_time();
        transfers.insert(
            id,
            Transfer {
                database,
                epoch: self.shard.epoch,
                is_admin,
                sender: self.origin.map(|origin| origin.sender),
                last_use_time,
                content,
            },
        );
        Ok(id)
    }

    pub(super) fn access_transfer<T>(
        &self,
        id: TransferId,
        access: impl FnOnce(&mut Content) -> Option<T>,
    ) -> Result<T, Failure> {
        let mut transfers = self.executor.transfers.0.lock();
        let transfer = transfers.get_mut(&id).filter(|transfer| {
            transfer.database == self.request.database
                && transfer.epoch == self.shard.epoch
                && (!transfer.is_admin || matches!(self.request.credential, Credential::Admin))
        });
        let transfer = transfer.ok_or_else(report_lost_transfer)?;
        transfer.last_use_time = self.executor.runtime.get_monotonic_time();
        access(&mut transfer.content).ok_or_else(report_lost_transfer)
    }
}
