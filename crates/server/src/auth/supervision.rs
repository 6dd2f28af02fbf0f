//! Keeps a token that is no longer valid from holding its database's buffers. The owner sees a request
//! only once it is complete, which a client can put off for minutes.

use std::time::Duration;

use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, Operation, Request};

use super::claims::check_expiry;
use crate::error::ApiError;
use crate::state::ServerState;

/// Long enough that ordinary requests cause no check.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl ServerState {
    /// Completes once `credential` is invalid. Race it against the reception of a request.
    pub async fn wait_until_refused(
        &self,
        database: &DatabaseName,
        credential: &Credential,
    ) -> ApiError {
        // Boxed on the first poll, so that it costs nothing if the request has already arrived.
        Box::pin(self.poll_credential(database, credential)).await
    }

    async fn poll_credential(&self, database: &DatabaseName, credential: &Credential) -> ApiError {
        let Credential::Token { expiry_time_ms, .. } = *credential else {
            return std::future::pending().await;
        };
        let revocations = &self.config.authenticator.revocations;
        tokio::time::sleep(FIRST_CHECK_DELAY).await;
        loop {
            let expiry = check_expiry(expiry_time_ms as f64 / 1000.0, self.runtime.get_unix_time());
            if let Err(error) =
                expiry.and_then(|()| revocations.check_credential(database, credential))
            {
                return error;
            }
            if let Err(error) = self.query_owner(database, credential).await
                && matches!(
                    error.0.code,
                    ErrorCode::Unauthorized | ErrorCode::AuthInvalid | ErrorCode::DatabaseNotFound
                )
            {
                return error;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Asks the owner whether it accepts `credential`, and records a revocation.
    pub async fn query_owner(
        &self,
        database: &DatabaseName,
        credential: &Credential,
    ) -> Result<(), ApiError> {
        let request = Request::new(database.clone(), credential.clone(), Operation::Describe);
        self.execute_as_client(request).await.map(drop)
    }
}
