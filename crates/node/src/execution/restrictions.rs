//! Enforces what an operator has forbidden.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_engine::{
    Access, Endpoint, continues_transaction, is_migration_end, is_stream_close,
    is_transaction_rollback,
};
use flotilla_format::{DatabaseId, DatabaseMetadata, DatabaseName};

use super::{Execution, Executor, create_volume_id};
use crate::errors::Failure;
use crate::{Credential, ErrorCode, NodeError};

/// Counts one request against its database's rate limit, at most once.
pub(super) struct RateCharge {
    executor: Arc<Executor>,
    database_id: DatabaseId,
    requests_per_second: u32,
    is_admitted: OnceLock<bool>,
}

impl RateCharge {
    /// Counts a request that the limit admits within `max_delay`, and returns that delay.
    pub fn reserve_request(&self, max_delay: Duration) -> Option<Duration> {
        let Self { executor, database_id, requests_per_second: limit, .. } = self;
        let now = executor.runtime.get_monotonic_time();
        executor.rate_limiter.reserve_request(*database_id, *limit, now, max_delay)
    }

    /// Returns the message of `RATE_LIMITED` if the request exceeds the limit.
    pub fn admit_request(&self, name: &DatabaseName) -> Result<(), String> {
        let Self { executor, database_id, requests_per_second: limit, is_admitted } = self;
        let now = executor.runtime.get_monotonic_time();
        match is_admitted
            .get_or_init(|| executor.rate_limiter.admit_request(*database_id, *limit, now))
        {
            true => Ok(()),
            false => {
                Err(format!("database {name} has max_requests_per_second = {limit}; retry later"))
            }
        }
    }
}

impl Execution {
    /// Returns the charge of a request inside a transaction, which is due only if it continues after that
    /// transaction. A refusal inside one would waste its work, and keep its lock until its timeout.
    pub(super) fn admit_sql_request(
        &self,
        endpoint: Endpoint,
        database: &DatabaseMetadata,
    ) -> Result<Option<RateCharge>, Failure> {
        self.check_blocks(database, Access::ReadOnly)?;
        let Some(charge) = self.create_rate_charge(database) else { return Ok(None) };
        let body = &self.request.body;
        if is_stream_close(endpoint, body) {
            return Ok(None);
        } else if is_transaction_rollback(endpoint, body) || is_migration_end(endpoint, body) {
            self.executor.rate_limiter.expect_pull(database.id);
            return Ok(None);
        }
        let volume_id = create_volume_id(&self.shard, database.id);
        if continues_transaction(body) && self.executor.engine.has_open_transaction(volume_id) {
            return Ok(Some(charge));
        }
        self.apply_rate_charge(&charge).map(|()| None)
    }

    /// The admin token is exempt, so that no restriction stops a backup.
    pub(super) fn admit_export(&self, database: &DatabaseMetadata) -> Result<(), Failure> {
        if matches!(self.request.credential, Credential::Admin) {
            return Ok(());
        }
        self.check_blocks(database, Access::ReadOnly)?;
        self.charge_request(database)
    }

    fn charge_request(&self, database: &DatabaseMetadata) -> Result<(), Failure> {
        self.create_rate_charge(database).map_or(Ok(()), |charge| self.apply_rate_charge(&charge))
    }

    pub(super) fn create_rate_charge(&self, database: &DatabaseMetadata) -> Option<RateCharge> {
        let requests_per_second = database.settings.restrictions.max_requests_per_second;
        (requests_per_second != 0).then(|| RateCharge {
            executor: self.executor.clone(),
            database_id: database.id,
            requests_per_second,
            is_admitted: OnceLock::new(),
        })
    }

    pub(super) fn apply_rate_charge(&self, charge: &RateCharge) -> Result<(), Failure> {
        let admission = charge.admit_request(&self.request.database);
        Ok(admission.map_err(|message| NodeError::new(ErrorCode::RateLimited, message))?)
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
