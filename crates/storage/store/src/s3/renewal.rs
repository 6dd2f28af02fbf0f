//! Renews credentials and S3 Express sessions in the background, so that no request waits for a renewal or fails with it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{HeaderName, Method};
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::RwLock;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::client::{BucketClient, REQUEST_TIMEOUT, create_body};
use super::documents::{SessionCredentials, parse_session};
use super::errors::describe_credential_error;
use super::signing::{ROLE_TOKEN_HEADER, SESSION_TOKEN_HEADER, Signer, SigningScope};
use crate::StoreError;

/// The provider caches its credentials until 5 minutes before they expire, so most checks send no request.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A session lasts 5 minutes.
const SESSION_RENEWAL_AGE: Duration = Duration::from_secs(60);

/// Creates an S3 Express session with a request that the argument signs.
pub(super) type SessionSource =
    Box<dyn Fn(Signer) -> BoxFuture<'static, Result<SessionCredentials, StoreError>> + Send + Sync>;

pub(super) fn create_session_source(client: Arc<BucketClient>) -> SessionSource {
    Box::new(move |signer| {
        let client = client.clone();
        async move {
            let request = client.endpoint.create_request(Method::GET, None, "session");
            let body = create_body(Bytes::new());
            parse_session(&client.send_request(&signer, request, body, REQUEST_TIMEOUT).await?)
        }
        .boxed()
    })
}

pub(super) struct SignerFactory {
    pub credentials: AwsCredentialProvider,
    pub scope: SigningScope,
    pub session_source: Option<SessionSource>,
}

struct CurrentSigner {
    signer: Arc<Signer>,
    /// That of the provider, and not of a session.
    credential: Arc<AwsCredential>,
    creation_time: Instant,
}

impl SignerFactory {
    async fn fetch_credential(&self) -> Result<Arc<AwsCredential>, StoreError> {
        self.credentials.get_credential().await.map_err(describe_credential_error)
    }

    async fn create_signer(
        &self,
        credential: Arc<AwsCredential>,
    ) -> Result<CurrentSigner, StoreError> {
        let create_signer = |credential, token_header: HeaderName| {
            Signer::new(credential, self.scope.clone(), token_header).map_err(|_| {
                StoreError::Misconfigured(
                    "the access key id or the token has a control character".into(),
                )
            })
        };
        let (mut signer, creation_time) =
            (create_signer(credential.clone(), ROLE_TOKEN_HEADER)?, Instant::now());
        if let Some(create_session) = &self.session_source {
            let session = create_session(signer).await?;
            let session = AwsCredential {
                key_id: session.access_key_id,
                secret_key: session.secret_access_key,
                token: Some(session.session_token),
            };
            signer = create_signer(Arc::new(session), SESSION_TOKEN_HEADER)?;
        }
        Ok(CurrentSigner { signer: Arc::new(signer), credential, creation_time })
    }
}

pub(super) struct RenewingSigner {
    factory: Arc<SignerFactory>,
    current: OnceCell<Arc<RwLock<CurrentSigner>>>,
}

impl RenewingSigner {
    pub fn new(factory: SignerFactory) -> Self {
        Self { factory: Arc::new(factory), current: OnceCell::new() }
    }

    /// Waits only for the first credentials. The renewals run on the thread pool of that call.
    pub async fn get_signer(&self) -> Result<Arc<Signer>, StoreError> {
        let create_first_signer = || {
            Box::pin(async {
                let signer =
                    self.factory.create_signer(self.factory.fetch_credential().await?).await?;
                let current = Arc::new(RwLock::new(signer));
                tokio::spawn(renew_periodically(self.factory.clone(), Arc::downgrade(&current)));
                Ok(current)
            })
        };
        Ok(self.current.get_or_try_init(create_first_signer).await?.read().signer.clone())
    }
}

async fn renew_periodically(factory: Arc<SignerFactory>, current: Weak<RwLock<CurrentSigner>>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(current) = current.upgrade() else { return };
        if let Err(error) = renew_signer(&factory, &current).await {
            tracing::warn!(%error, "cannot renew the store's credentials; the previous ones stay in use");
        }
    }
}

async fn renew_signer(
    factory: &SignerFactory,
    current: &RwLock<CurrentSigner>,
) -> Result<(), StoreError> {
    let (old_credential, age) = {
        let current = current.read();
        (current.credential.clone(), current.creation_time.elapsed())
    };
    // A session is renewed with the old credentials while the provider fails.
    let result = factory.fetch_credential().await;
    let credential = result.clone().unwrap_or_else(|_| old_credential.clone());
    if credential != old_credential
        || factory.session_source.is_some() && age >= SESSION_RENEWAL_AGE
    {
        let signer = factory.create_signer(credential).await?;
        *current.write() = signer;
    }
    result.map(drop)
}

#[cfg(test)]
mod tests;
