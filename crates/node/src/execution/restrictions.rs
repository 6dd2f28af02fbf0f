//! Enforces what an operator has forbidden.

use flotilla_engine::{Access, continues_transaction};
use flotilla_format::DatabaseMetadata;

use super::{Execution, create_volume_id};
use crate::errors::Failure;
use crate::{ErrorCode, NodeError};

impl Execution {
    pub(super) fn admit_restricted_request(
        &self,
        database: &DatabaseMetadata,
    ) -> Result<(), Failure> {
        self.check_blocks(database, Access::ReadOnly)?;
        let (executor, limit) =
            (&self.executor, database.settings.restrictions.max_requests_per_second);
        // A refusal inside a transaction would waste its work, and keep its lock until its timeout.
        let is_in_transaction = || {
            continues_transaction(&self.request.body)
                && executor.engine.has_open_transaction(create_volume_id(&self.shard, database.id))
        };
        let now = executor.runtime.get_monotonic_time();
        if limit == 0
            || is_in_transaction()
            || executor.rate_limiter.admit_request(database.id, limit, now)
        {
            return Ok(());
        }
        let name = &self.request.database;
        let message = format!("database {name} has max_requests_per_second = {limit}; retry later");
        Err(NodeError::new(ErrorCode::RateLimited, message).into())
    }

    pub(super) fn check_blocks(
        &self,
        database: &DatabaseMetadata,
        access: Access,
    ) -> Result<(), Failure> {
        let restrictions = database.settings.restrictions;
        let setting = match access {
            _ if restrictions.block_reads => "block_reads",
            Access::ReadWrite if restrictions.block_writes => "block_writes",
            _ => return Ok(()),
        };
        let message = format!("database {} has {setting} set", self.request.database);
        Err(NodeError::new(ErrorCode::Blocked, message).into())
    }

    /// Returns why a request that had been admitted was refused `access`. If that has ended, it is repeated.
    pub(super) async fn explain_refused_access(&self, access: Access) -> Failure {
        let check = async { self.check_blocks(&self.open_database().await?.metadata, access) };
        check.await.err().unwrap_or(Failure::Moved)
    }
}
