//! The mocks replace the source of sessions and the credential provider, so no test opens a connection.

use std::sync::atomic::{AtomicU32, Ordering};

use async_trait::async_trait;
use object_store::{CredentialProvider, StaticCredentialProvider};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::*;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    Failure,
    Stall,
}

/// Issues a new token for each renewal.
#[derive(Debug, Default)]
struct TokenIssuer {
    fault: Mutex<Fault>,
    issued_count: AtomicU32,
}

impl TokenIssuer {
    async fn issue_token(&self) -> Option<u32> {
        let fault = *self.fault.lock();
        if fault == Fault::Stall {
            sleep(Duration::from_secs(30)).await;
        }
        (fault == Fault::None).then(|| self.issued_count.fetch_add(1, Ordering::Relaxed))
    }
}

#[async_trait]
impl CredentialProvider for TokenIssuer {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let error = object_store::Error::Generic { store: "S3", source: "no token".into() };
        Ok(Arc::new(create_credential(Some(self.issue_token().await.ok_or(error)?))))
    }
}

fn create_credential(token: Option<u32>) -> AwsCredential {
    AwsCredential {
        key_id: "id".into(),
        secret_key: "key".into(),
        token: token.map(|token| token.to_string()),
    }
}

fn create_mock_sessions(issuer: Arc<TokenIssuer>) -> SessionSource {
    Box::new(move |_| {
        let issuer = issuer.clone();
        Box::pin(async move {
            let token = issuer.issue_token().await.ok_or(StoreError::Failed("no token".into()))?;
            let keys = "<AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey>";
            let rest = format!(
                "<SessionToken>{token}</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>"
            );
            let body = format!("<Session><Credentials>{keys}{rest}</Credentials></Session>");
            parse_session(&http::Response::new(body.into()))
        })
    })
}

/// Returns the token with which a request is signed, and asserts that the request does not wait.
async fn sign_request(signer: &RenewingSigner, is_express: bool) -> String {
    let (start_time, mut request) = (Instant::now(), http::Request::new(()));
    signer.get_signer().await.unwrap().sign_request(&mut request, jiff::Timestamp::UNIX_EPOCH);
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    let name = if is_express { "x-amz-s3session-token" } else { "x-amz-security-token" };
    request.headers()[name].to_str().unwrap().to_owned()
}

#[tokio::test(start_paused = true)]
async fn requests_keep_the_last_token_while_renewals_fail_or_stall() {
    for (is_express, fault) in [false, true]
        .into_iter()
        .flat_map(|is_express| [Fault::Failure, Fault::Stall].map(|fault| (is_express, fault)))
    {
        let issuer = Arc::new(TokenIssuer::default());
        let credentials: AwsCredentialProvider = match is_express {
            true => Arc::new(StaticCredentialProvider::new(create_credential(None))),
            false => issuer.clone(),
        };
        let session_source = is_express.then(|| create_mock_sessions(issuer.clone()));
        let scope = SigningScope { region: "region".into(), service: "s3" };
        let signer = RenewingSigner::new(SignerFactory { credentials, scope, session_source });
        assert_eq!(sign_request(&signer, is_express).await, "0");
        *issuer.fault.lock() = fault;
        for _ in 0..150 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(sign_request(&signer, is_express).await, "0", "{is_express}, {fault:?}");
        }
        *issuer.fault.lock() = Fault::None;
        sleep(Duration::from_secs(40)).await;
        assert_ne!(sign_request(&signer, is_express).await, "0", "{is_express}, {fault:?}");
    }
}
