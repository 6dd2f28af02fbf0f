//! The mocks replace the HTTP client and the credential provider, so no test opens a connection.

use std::sync::atomic::{AtomicU32, Ordering};

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::{CredentialProvider, RetryConfig};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::*;
use crate::s3::http::SharedConnector;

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
    /// Of the last GET of an object.
    last_token: Mutex<String>,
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

#[derive(Debug)]
struct MockStore(Arc<TokenIssuer>);

#[async_trait]
impl HttpService for MockStore {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (status, body) = if request.uri().query().is_none() {
            let headers = request.headers();
            let token =
                headers.get("x-amz-s3session-token").or(headers.get("x-amz-security-token"));
            *self.0.last_token.lock() = token.unwrap().to_str().unwrap().to_owned();
            (404, "<Error><Code>NoSuchKey</Code></Error>".to_owned())
        } else if let Some(token) = self.0.issue_token().await {
            let keys = "<AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey>";
            let rest = format!(
                "<SessionToken>{token}</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>"
            );
            (200, format!("<Session><Credentials>{keys}{rest}</Credentials></Session>"))
        } else {
            (503, String::new())
        };
        Ok(http::Response::builder().status(status).body(body.into()).unwrap())
    }
}

/// Returns the token with which a request is sent, and asserts that the request does not wait.
async fn send_request(client: &RenewingClient, issuer: &TokenIssuer) -> String {
    let start_time = Instant::now();
    let client = client.get_client().await.unwrap();
    let error = client.get_opts(&"key".into(), GetOptions::default()).await.unwrap_err();
    assert!(is_missing_key(&error), "{error}");
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    issuer.last_token.lock().clone()
}

#[tokio::test(start_paused = true)]
async fn requests_keep_the_last_token_while_renewals_fail_or_stall() {
    for (is_express, fault) in [false, true]
        .into_iter()
        .flat_map(|is_express| [Fault::Failure, Fault::Stall].map(|fault| (is_express, fault)))
    {
        let issuer = Arc::new(TokenIssuer::default());
        let builder = AmazonS3Builder::new()
            .with_bucket_name("bucket--use1-az4--x-s3")
            .with_s3_express(is_express)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(SharedConnector(HttpClient::new(MockStore(issuer.clone()))));
        let credentials: AwsCredentialProvider = match is_express {
            true => Arc::new(StaticCredentialProvider::new(create_credential(None))),
            false => issuer.clone(),
        };
        let session_path = is_express.then(|| "session".into());
        let client = RenewingClient::new(ClientFactory { builder, credentials, session_path });
        assert_eq!(send_request(&client, &issuer).await, "0");
        *issuer.fault.lock() = fault;
        for _ in 0..150 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(send_request(&client, &issuer).await, "0", "{is_express}, {fault:?}");
        }
        *issuer.fault.lock() = Fault::None;
        sleep(Duration::from_secs(40)).await;
        assert_ne!(send_request(&client, &issuer).await, "0", "{is_express}, {fault:?}");
    }
}
