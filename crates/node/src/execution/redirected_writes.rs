//! Makes the refusal of a redirected write final. Its client may have sent it before without knowing, and that attempt
//! may arrive after the cause of the refusal has ended.

use flotilla_format::{DatabaseId, ReceiptKey};

use super::duplicates::{Check, hash_request};
use super::gate::is_independent_of_ownership;
use super::{Execution, Executor, Origin};
use crate::errors::{Failure, report_unknown_outcome};
use crate::{Credential, ErrorCode, REDIRECT_KEY_PREFIX, Reply};

/// Separates the random part of a key from the hash that ties it to one database.
const HASH_SEPARATOR: char = '.';

fn append_database_hash(nonce: &str, id: DatabaseId) -> String {
    format!("{nonce}{HASH_SEPARATOR}{:016x}", hash_request(id, nonce.as_bytes()))
}

/// Fails if `key` was created for another database of the name, which may have run an attempt. Its receipt does not
/// outlast a deletion, also if an undelete follows.
pub(super) fn check_redirect_key(key: &str, id: DatabaseId) -> Result<(), Failure> {
    match key.split_once(HASH_SEPARATOR).filter(|_| key.starts_with(REDIRECT_KEY_PREFIX)) {
        Some((nonce, _)) if key != append_database_hash(nonce, id) => {
            Err(report_unknown_outcome("the database was deleted after the request's redirect")
                .into())
        }
        _ => Ok(()),
    }
}

impl Execution {
    /// A missing database is reported here, where no attempt can have run.
    pub(super) async fn create_redirect_key(&self) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        let [high, low] = [(); 2].map(|()| self.executor.runtime.generate_random_u64());
        let nonce = format!("{REDIRECT_KEY_PREFIX}{high:016x}{low:016x}");
        Ok(Reply::Body(append_database_hash(&nonce, id).into()))
    }

    /// Returns the key of a redirected request whose credential allows a commit.
    pub(super) fn find_redirect_key(&self) -> Option<String> {
        let key = self
            .request
            .idempotency_key
            .as_ref()
            .filter(|key| key.starts_with(REDIRECT_KEY_PREFIX));
        key.filter(|_| {
            !matches!(self.request.credential, Credential::Token { is_read_only: true, .. })
        })
        .cloned()
    }

    /// Logs a refusal as a receipt without a response, so that no owner runs another attempt. The entry node reports
    /// the refusals for load, which must not wait for the log, as unknown outcomes instead.
    pub(super) async fn execute_redirected_write(
        &mut self,
        executor: &Executor,
        origin: Option<Origin>,
        key: String,
    ) -> Result<Reply, Failure> {
        let error = match self.execute_sql(executor, origin).await {
            Err(Failure::Refused(error))
                if !is_independent_of_ownership(error.code)
                    && !matches!(
                        error.code,
                        ErrorCode::IdempotencyKeyReused | ErrorCode::IdempotencyLimit
                    ) =>
            {
                error
            }
            result => return result,
        };
        // Otherwise the database or the token was refused before the search for a receipt.
        let Some(database_id) = self.keyed_database_id else { return Err(error.into()) };
        let logging = async {
            match self
                .check_key(executor, ReceiptKey::Client { database_id, key }, self.body_hash)
                .await?
            {
                Check::First(_lock) => {
                    let receipt = self.receipt.take().expect("`check_key` has created it");
                    self.log_response(database_id, receipt, &Default::default())
                        .await
                        .map(|()| true)
                }
                Check::Repeated(_) => Ok(false),
            }
        };
        match logging.await {
            Ok(true) => Err(error.into()),
            Ok(false) => Err(Failure::from(error).into_unknown_outcome()),
            Err(failure) => Err(failure.into_unknown_outcome()),
        }
    }
}
