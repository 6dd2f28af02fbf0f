//! An export whose response has begun cannot restart with another state, so it continues at the next owner.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_node::{ErrorCode, NodeError};
use tokio::sync::Mutex;

use super::job::Job;
use super::regions::{Dimensions, ExportSource, RegionSource};

pub(super) struct ResumableSource {
    job: Arc<Job>,
    dimensions: Dimensions,
    /// Held while the export is resumed, so that concurrent reads resume it once.
    source: Mutex<Arc<ExportSource>>,
    /// `None` after its read.
    first_region: Mutex<Option<Bytes>>,
}

impl ResumableSource {
    pub fn new(job: Arc<Job>, source: ExportSource, first_region: Bytes) -> Self {
        let (dimensions, first_region) = (source.get_dimensions(), Some(first_region).into());
        Self { job, dimensions, source: Arc::new(source).into(), first_region }
    }

    async fn read_or_resume(&self, region: u32) -> Result<Bytes, NodeError> {
        let used_source = self.source.lock().await.clone();
        match used_source.read_region(region).await {
            Err(error) if error.code == ErrorCode::TransferLost => {}
            result => return result,
        }
        let mut source = self.source.lock().await;
        if Arc::ptr_eq(&source, &used_source) {
            *source = Arc::new(used_source.resume_export().await?);
        }
        let next_source = source.clone();
        drop(source);
        next_source.read_region(region).await
    }
}

#[async_trait]
impl RegionSource for ResumableSource {
    fn get_dimensions(&self) -> Dimensions {
        self.dimensions
    }

    async fn read_region(&self, region: u32) -> Result<Bytes, NodeError> {
        let first_region = self.first_region.lock().await.take_if(|_| region == 0);
        match first_region {
            Some(bytes) => Ok(bytes),
            None => self.job.retry_lost_transfer(|| self.read_or_resume(region)).await,
        }
    }
}
