//! `StoreBackend` for S3 and compatible stores.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::{
    ClientOptions, GetOptions, ObjectStore, PutMode, PutOptions, RetryConfig, RetryError,
    UpdateVersion,
};
use url::Url;

use crate::paced_http::{PacedBody, PacingConnector};
use crate::{
    ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends, StoreError, StoredObject,
};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// S3 closes connections that are idle for 5 s or more, which would fail the next request.
pub(crate) const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_IDLE_CONNECTION_COUNT: usize = 256;
/// Of a directory bucket, and of an access point for one.
const EXPRESS_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];

#[derive(Clone)]
pub struct S3Settings {
    /// An `http` or `https` URL. `None` selects AWS.
    pub endpoint: Option<String>,
    /// `None` selects us-east-1.
    pub region: Option<String>,
    pub credentials: S3Credentials,
}

#[derive(Clone)]
pub enum S3Credentials {
    Static {
        access_key_id: String,
        secret_access_key: String,
        session_token: Option<String>,
    },
    /// The role of the machine: web identity, ECS or EKS as the `AWS_*` environment variables
    /// describe them, or else the EC2 instance metadata service.
    Instance,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct S3SettingsError(String);

/// Creates the clients for `store_url`, of the form `s3://BUCKET/PREFIX`. Sends no request.
pub fn create_s3_backends(
    store_url: &str,
    settings: &S3Settings,
) -> Result<StoreBackends, S3SettingsError> {
    let (bucket, prefix) = parse_store_url(store_url)?;
    let builder = configure_client(bucket, settings)?;
    let bulk_builder = builder.clone().with_http_connector(PacingConnector);
    let create_backend =
        |builder: &AmazonS3Builder| -> Result<Arc<dyn StoreBackend>, S3SettingsError> {
            let client =
                builder.clone().build().map_err(|error| S3SettingsError(error.to_string()))?;
            Ok(Arc::new(S3Backend { client, prefix: prefix.clone() }))
        };
    Ok(StoreBackends { log: create_backend(&builder)?, background: create_backend(&bulk_builder)? })
}

/// Returns the bucket, and the prefix, which is empty or ends in `/`.
fn parse_store_url(store_url: &str) -> Result<(&str, String), S3SettingsError> {
    let create_error = |cause: &str| {
        S3SettingsError(format!("the store URL must have the form s3://BUCKET/PREFIX: {cause}"))
    };
    let location =
        store_url.strip_prefix("s3://").ok_or_else(|| create_error("the scheme is not s3"))?;
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    if !is_identifier(bucket) {
        return Err(create_error("BUCKET must consist of letters, digits, '.', '-' and '_'"));
    }
    let prefix = Path::parse(prefix).map_err(|error| create_error(&error.to_string()))?;
    Ok((bucket, if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") }))
}

fn is_identifier(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}

fn configure_client(
    bucket: &str,
    settings: &S3Settings,
) -> Result<AmazonS3Builder, S3SettingsError> {
    let mut builder = configure_credentials(&settings.credentials)?.with_bucket_name(bucket);
    if let Some(region) = &settings.region {
        if !is_identifier(region) {
            return Err(S3SettingsError(format!("{region:?} is not the name of a region")));
        }
        builder = builder.with_region(region);
    }
    let is_express = EXPRESS_SUFFIXES.iter().any(|suffix| bucket.ends_with(suffix));
    let mut uses_http = false;
    if let Some(endpoint) = &settings.endpoint {
        let endpoint = parse_endpoint(endpoint)?;
        // With an endpoint the bucket goes in the path, but S3 Express accepts it only in the host.
        if is_express && endpoint.domain().is_some_and(|host| host.ends_with(".amazonaws.com")) {
            return Err(S3SettingsError(format!(
                "the endpoint of the S3 Express bucket {bucket} follows from its name and region: \
                 unset AWS_ENDPOINT_URL"
            )));
        }
        uses_http = endpoint.scheme() == "http";
        builder = builder.with_endpoint(endpoint);
    } else {
        // Express sessions are always requested from AWS, so they do not apply to other endpoints.
        builder = builder.with_s3_express(is_express);
    }
    // The HTTP client sets TCP_NODELAY, and uses HTTP/1, with a connection for each request in flight.
    let options = ClientOptions::new()
        .with_allow_http(uses_http)
        .with_no_system_certificates(
            uses_http && matches!(settings.credentials, S3Credentials::Static { .. }),
        )
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout(REQUEST_TIMEOUT)
        .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .with_pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT);
    Ok(builder
        .with_client_options(options)
        // A retry by the library would report a write that succeeded as rejected.
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        // The signed CRC protects the body at a fraction of the cost of SHA-256.
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME))
}

fn configure_credentials(credentials: &S3Credentials) -> Result<AmazonS3Builder, S3SettingsError> {
    let S3Credentials::Static { access_key_id, secret_access_key, session_token } = credentials
    else {
        return Ok(AmazonS3Builder::from_env());
    };
    let is_header_value =
        |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
    if !is_header_value(access_key_id) || !session_token.iter().all(is_header_value) {
        return Err(S3SettingsError(
            "the access key id and the session token must be non-empty ASCII without whitespace"
                .into(),
        ));
    }
    let builder = AmazonS3Builder::new()
        .with_access_key_id(access_key_id)
        .with_secret_access_key(secret_access_key);
    Ok(session_token.iter().fold(builder, AmazonS3Builder::with_token))
}

fn parse_endpoint(endpoint: &str) -> Result<Url, S3SettingsError> {
    let is_valid = |url: &Url| {
        ["http", "https"].contains(&url.scheme())
            && (url.username(), url.password(), url.query(), url.fragment())
                == ("", None, None, None)
    };
    // The text is not repeated in the error, since it may contain a password.
    Url::parse(endpoint).ok().filter(is_valid).ok_or_else(|| {
        S3SettingsError("the store endpoint must have the form http[s]://HOST[:PORT]".into())
    })
}

struct S3Backend {
    client: AmazonS3,
    prefix: String,
}

impl S3Backend {
    fn get_path(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| StoreError::Failed(error.to_string()))
    }
}

#[async_trait]
impl StoreBackend for S3Backend {
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ObjectVersion, StoreError> {
        let mode = match condition {
            PutCondition::None => PutMode::Overwrite,
            PutCondition::Absent => PutMode::Create,
            PutCondition::Matches(ObjectVersion { e_tag }) => {
                PutMode::Update(UpdateVersion { e_tag, version: None })
            }
        };
        let is_conditional = mode != PutMode::Overwrite;
        match self.client.put_opts(&self.get_path(key)?, bytes.into(), mode.into()).await {
            Ok(result) => Ok(ObjectVersion { e_tag: result.e_tag }),
            Err(error) if is_conditional && is_rejection(&error) => Err(StoreError::Rejected),
            Err(error) => Err(describe_failure(error)),
        }
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        duration: Duration,
    ) -> Result<ObjectVersion, StoreError> {
        let mut options = PutOptions::default();
        options.extensions.insert(PacedBody { duration });
        let result = self.client.put_opts(&self.get_path(key)?, bytes.into(), options).await;
        Ok(ObjectVersion { e_tag: result.map_err(describe_failure)?.e_tag })
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let result = match self.client.get_opts(&self.get_path(key)?, options).await {
            Ok(result) => result,
            Err(error) if is_missing_key(&error) => return Err(StoreError::NotFound),
            Err(error) if get_status(&error) == Some(416) => {
                return Ok(StoredObject { bytes: Bytes::new(), version: ObjectVersion::default() });
            }
            Err(error) => return Err(describe_failure(error)),
        };
        let version = ObjectVersion { e_tag: result.meta.e_tag.clone() };
        Ok(StoredObject { bytes: result.bytes().await.map_err(describe_failure)?, version })
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        let objects = self.client.list(Some(&self.get_path(prefix)?)).map_err(describe_failure);
        let entries = objects.try_filter_map(async |object| {
            let key = object.location.as_ref().strip_prefix(&self.prefix);
            Ok(key.map(|key| ObjectEntry { key: key.to_owned(), size: object.size }))
        });
        entries.try_collect().await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.get_path(key)).collect::<Result<Vec<_>, _>>()?;
        let results = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        results.map_err(describe_failure).try_for_each(async |_| Ok(())).await
    }
}

fn get_status(error: &object_store::Error) -> Option<u16> {
    find_request_error(error).and_then(RetryError::status).map(|status| status.as_u16())
}

fn is_rejection(error: &object_store::Error) -> bool {
    match get_status(error) {
        Some(304 | 409 | 412) => true,
        _ => is_missing_key(error),
    }
}

/// A 404 without this code comes from a missing bucket, or from a server that is not S3.
fn is_missing_key(error: &object_store::Error) -> bool {
    get_error_code(error) == Some("NoSuchKey")
}

/// Names the cause. Of a response body it uses only the code and the message, because S3 repeats
/// the signed request there, session token included.
fn describe_failure(error: object_store::Error) -> StoreError {
    let Some(status) = find_request_error(&error).and_then(RetryError::status) else {
        let root_cause = list_causes(&error).last().map(ToString::to_string).unwrap_or_default();
        let message = format!("{error}: {root_cause}");
        return match is_interrupted_exchange(&error) {
            true => StoreError::Failed(message),
            false => StoreError::Misconfigured(message),
        };
    };
    let code = get_error_code(&error);
    let advice = match (status.as_u16(), code) {
        (_, Some("NoSuchBucket")) => "; the bucket does not exist",
        (401 | 403, _) | (_, Some("ExpiredToken" | "InvalidToken")) => {
            "; check the credentials and their permissions"
        }
        (_, Some("AuthorizationHeaderMalformed")) => "; check the region",
        (..500, None) => "; check that the endpoint is an S3 service",
        _ => "",
    };
    let details: String = [code, get_error_field(&error, "Message")]
        .iter()
        .flatten()
        .map(|detail| format!(": {detail:.200}"))
        .collect();
    let message = format!("status {status}{details}{advice}");
    match (status.as_u16(), code) {
        (408 | 409 | 429 | 500 | 502.., _) | (_, Some("RequestTimeout")) => {
            StoreError::Failed(message)
        }
        _ => StoreError::Misconfigured(message),
    }
}

/// Returns whether an established connection broke or timed out.
fn is_interrupted_exchange(error: &object_store::Error) -> bool {
    let transport_error =
        list_causes(error).find_map(|cause| cause.downcast_ref::<reqwest::Error>());
    transport_error.is_some_and(|error| !error.is_connect())
}

fn get_error_code(error: &object_store::Error) -> Option<&str> {
    get_error_field(error, "Code")
}

fn get_error_field<'a>(error: &'a object_store::Error, name: &str) -> Option<&'a str> {
    let (_, rest) = find_request_error(error)?.body()?.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

fn find_request_error(error: &object_store::Error) -> Option<&RetryError> {
    list_causes(error).find_map(|cause| cause.downcast_ref())
}

fn list_causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &(dyn Error + 'static)), |&cause| cause.source())
}
