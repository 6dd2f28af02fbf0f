//! The owner's side of a cursor after the first part of its response.

use flotilla_engine::{Access, CursorChunk, CursorPosition, VolumeId};

use super::Execution;
use super::volume::create_volume_id;
use crate::Reply;
use crate::errors::Failure;

impl Execution {
    pub(super) async fn check_cursor_access(&self) -> Result<VolumeId, Failure> {
        let metadata = self.open_database().await?.metadata;
        self.check_blocks(&metadata, Access::ReadOnly)?;
        Ok(create_volume_id(&self.shard, metadata.id))
    }

    /// A chunk continues the response to one request, whose snapshot is confirmed. So a recent confirmation is enough.
    async fn admit_chunk(&self, position: CursorPosition) -> Result<VolumeId, Failure> {
        let volume_id = self.check_cursor_access().await?;
        self.executor.engine.renew_cursor(volume_id, position);
        if !self.has_recent_confirmation() {
            self.confirm_ownership().await?;
        }
        Ok(volume_id)
    }

    pub(super) async fn renew_cursor(&self, position: CursorPosition) -> Result<Reply, Failure> {
        self.admit_chunk(position).await.map(|_| Reply::Done)
    }

    pub(super) async fn fetch_chunk(&mut self, position: CursorPosition) -> Result<Reply, Failure> {
        let volume_id = self.admit_chunk(position).await?;
        match self.executor.engine.fetch_chunk(volume_id, position).await {
            Ok(CursorChunk { lines, next_position }) => Ok(Reply::from_body(lines, next_position)),
            Err(error) => Err(self.convert_error(error).await),
        }
    }

    pub(super) async fn close_cursor(&self, position: CursorPosition) -> Result<Reply, Failure> {
        let volume_id = create_volume_id(&self.shard, self.open_database().await?.metadata.id);
        self.executor.engine.close_cursor(volume_id, position);
        Ok(Reply::Done)
    }
}
