//! Renews credentials and S3 Express sessions in the background.
//!
//! `object_store` renews them inside a request, holds all other requests meanwhile, and fails them if the
//! renewal fails. So each client here has fixed credentials, and is replaced by a ready one in time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, StaticCredentialProvider};
use parking_lot::RwLock;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::errors::{describe_failure, is_missing_key};
use crate::StoreError;

/// The provider caches its credentials until 5 minutes before they expire, so most checks send no request.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A session lasts 5 minutes, and a client would renew its own after 4.
const SESSION_RENEWAL_AGE: Duration = Duration::from_secs(60);

pub(super) struct ClientFactory {
    /// Without credentials.
    pub builder: AmazonS3Builder,
    pub credentials: AwsCredentialProvider,
    /// For S3 Express: a key that the credentials may read, whose GET creates the session.
    pub session_path: Option<Path>,
}

struct ReadyClient {
    client: AmazonS3,
    credential: Arc<AwsCredential>,
    creation_time: Instant,
}

impl ClientFactory {
    async fn fetch_credential(&self) -> Result<Arc<AwsCredential>, StoreError> {
        self.credentials.get_credential().await.map_err(describe_failure)
    }

    async fn create_client(
        &self,
        credential: Arc<AwsCredential>,
    ) -> Result<ReadyClient, StoreError> {
        let AwsCredential { key_id, secret_key, token } = &*credential;
        let provider = StaticCredentialProvider::new(AwsCredential {
            key_id: key_id.clone(),
            secret_key: secret_key.clone(),
            token: token.clone(),
        });
        let builder = self.builder.clone().with_credentials(Arc::new(provider));
        let (client, creation_time) = (builder.build().map_err(describe_failure)?, Instant::now());
        if let Some(path) = &self.session_path
            && let Err(error) = client.get_opts(path, GetOptions::default()).await
            && !is_missing_key(&error)
        {
            return Err(describe_failure(error));
        }
        Ok(ReadyClient { client, credential, creation_time })
    }
}

pub(super) struct RenewingClient {
    factory: Arc<ClientFactory>,
    current: OnceCell<Arc<RwLock<ReadyClient>>>,
}

impl RenewingClient {
    pub fn new(factory: ClientFactory) -> Self {
        Self { factory: Arc::new(factory), current: OnceCell::new() }
    }

    /// Waits only for the first credentials. The renewals run on the thread pool of that call.
    pub async fn get_client(&self) -> Result<AmazonS3, StoreError> {
        let create_first_client = || {
            Box::pin(async {
                let client =
                    self.factory.create_client(self.factory.fetch_credential().await?).await?;
                let current = Arc::new(RwLock::new(client));
                tokio::spawn(renew_periodically(self.factory.clone(), Arc::downgrade(&current)));
                Ok(current)
            })
        };
        Ok(self.current.get_or_try_init(create_first_client).await?.read().client.clone())
    }
}

async fn renew_periodically(factory: Arc<ClientFactory>, current: Weak<RwLock<ReadyClient>>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(current) = current.upgrade() else { return };
        if let Err(error) = renew_client(&factory, &current).await {
            tracing::warn!(%error, "cannot renew the store's credentials; the previous ones stay in use");
        }
    }
}

async fn renew_client(
    factory: &ClientFactory,
    current: &RwLock<ReadyClient>,
) -> Result<(), StoreError> {
    let (old_credential, age) = {
        let current = current.read();
        (current.credential.clone(), current.creation_time.elapsed())
    };
    // A session is renewed with the old credentials while the provider fails.
    let result = factory.fetch_credential().await;
    let credential = result.clone().unwrap_or_else(|_| old_credential.clone());
    if credential != old_credential || factory.session_path.is_some() && age >= SESSION_RENEWAL_AGE
    {
        *current.write() = factory.create_client(credential).await?;
    }
    result.map(drop)
}

#[cfg(test)]
mod tests;
