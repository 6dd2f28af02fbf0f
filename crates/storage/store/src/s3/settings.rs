//! Checks the settings of an S3 store, and creates its clients.

use std::sync::Arc;

use object_store::aws::{
    AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider, Checksum,
};
use object_store::path::Path;
use object_store::{RetryConfig, StaticCredentialProvider};

use super::S3Backend;
use super::dns::CachingResolver;
use super::http::{SharedConnector, create_client_options, create_http_client};
use super::renewal::{ClientFactory, RenewingClient};
use crate::store_url::parse_endpoint;
use crate::{
    ConnectionCheck, StoreBackend, StoreBackends, StoreConnector, StoreUrl, is_identifier,
};

/// Of a directory bucket, and of an access point for one.
const EXPRESS_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];
/// The environment variables that describe a role. Keys and the S3 endpoint are not among them.
const ROLE_VARIABLES: [(&str, AmazonS3ConfigKey); 10] = [
    ("AWS_WEB_IDENTITY_TOKEN_FILE", AmazonS3ConfigKey::WebIdentityTokenFile),
    ("AWS_ROLE_ARN", AmazonS3ConfigKey::RoleArn),
    ("AWS_ROLE_SESSION_NAME", AmazonS3ConfigKey::RoleSessionName),
    ("AWS_ENDPOINT_URL_STS", AmazonS3ConfigKey::StsEndpoint),
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", AmazonS3ConfigKey::ContainerCredentialsRelativeUri),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", AmazonS3ConfigKey::ContainerCredentialsFullUri),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", AmazonS3ConfigKey::ContainerAuthorizationTokenFile),
    ("AWS_METADATA_ENDPOINT", AmazonS3ConfigKey::MetadataEndpoint),
    ("AWS_EC2_METADATA_SERVICE_ENDPOINT", AmazonS3ConfigKey::MetadataEndpoint),
    ("AWS_IMDSV1_FALLBACK", AmazonS3ConfigKey::ImdsV1Fallback),
];

#[derive(Clone)]
pub struct S3Settings {
    /// An `http` or `https` URL. `None` selects AWS.
    pub endpoint: Option<String>,
    /// `None` selects us-east-1.
    pub region: Option<String>,
    pub credentials: S3Credentials,
    /// PEM certificates that are trusted in addition to the system's.
    pub ca_bundle: Option<Vec<u8>>,
    /// Whether the bucket is the first label of the host name, and not the first segment of the path.
    pub uses_virtual_host: bool,
}

impl S3Settings {
    pub fn new(
        endpoint: Option<String>,
        region: Option<String>,
        credentials: S3Credentials,
    ) -> Self {
        Self { endpoint, region, credentials, ca_bundle: None, uses_virtual_host: false }
    }
}

#[derive(Clone)]
pub enum S3Credentials {
    Static {
        access_key_id: String,
        secret_access_key: String,
        session_token: Option<String>,
    },
    /// The role of the machine: web identity, ECS or EKS as the environment `variables`
    /// describe them, or else the EC2 instance metadata service.
    Instance {
        variables: Vec<(String, String)>,
    },
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct S3SettingsError(String);

fn convert_error(error: impl ToString) -> S3SettingsError {
    S3SettingsError(error.to_string())
}

/// Creates the clients for `store_url`, whose parameters override `settings`. Sends no request.
pub fn create_s3_backends(
    store_url: &str,
    settings: &S3Settings,
) -> Result<StoreBackends, S3SettingsError> {
    let url = store_url.parse().map_err(convert_error)?;
    let create_backend = || settings.connect(&url, None).map_err(S3SettingsError);
    Ok(StoreBackends { log: create_backend()?, background: create_backend()? })
}

impl StoreConnector for S3Settings {
    fn connect(
        &self,
        url: &StoreUrl,
        check: Option<ConnectionCheck>,
    ) -> Result<Arc<dyn StoreBackend>, String> {
        let settings = Self {
            endpoint: url.endpoint.clone().or(self.endpoint.clone()),
            region: url.region.clone().or(self.region.clone()),
            ..self.clone()
        };
        let factory = create_client_factory(&url.bucket, &url.prefix, &settings, check);
        let client = RenewingClient::new(factory.map_err(|error| error.0)?);
        Ok(Arc::new(S3Backend {
            client,
            prefix: url.prefix.clone(),
            e_tag_form: Default::default(),
        }))
    }
}

fn create_client_factory(
    bucket: &str,
    prefix: &str,
    settings: &S3Settings,
    check: Option<ConnectionCheck>,
) -> Result<ClientFactory, S3SettingsError> {
    let mut builder = AmazonS3Builder::new().with_bucket_name(bucket);
    if let Some(region) = &settings.region {
        if !is_identifier(region) {
            return Err(S3SettingsError(format!("{region:?} is not the name of a region")));
        }
        builder = builder.with_region(region);
    }
    let credentials = create_credential_provider(settings, builder.clone())?;
    let is_express = EXPRESS_SUFFIXES.iter().any(|suffix| bucket.ends_with(suffix));
    let (mut uses_tls, mut session_path) = (true, None);
    if let Some(endpoint) = &settings.endpoint {
        let mut endpoint = parse_endpoint(endpoint).ok_or_else(|| {
            // The text is not repeated in the error, since it may contain a password.
            convert_error("the store endpoint must have the form http[s]://HOST[:PORT]")
        })?;
        // With an endpoint the bucket goes in the path, but S3 Express accepts it only in the host.
        if is_express && endpoint.domain().is_some_and(|host| host.ends_with(".amazonaws.com")) {
            return Err(S3SettingsError(format!(
                "the endpoint of the S3 Express bucket {bucket} follows from its name and region: \
                 unset AWS_ENDPOINT_URL"
            )));
        }
        if settings.uses_virtual_host {
            let host = endpoint.domain().map(|domain| format!("{bucket}.{domain}"));
            let host = host.ok_or_else(|| {
                convert_error("virtual-hosted addressing needs an endpoint with a host name")
            })?;
            endpoint.set_host(Some(&host)).map_err(convert_error)?;
        }
        uses_tls = endpoint.scheme() == "https";
        builder = builder.with_endpoint(endpoint.as_str().trim_end_matches('/'));
    } else if is_express {
        if settings.region.is_none() {
            return Err(S3SettingsError(format!(
                "the S3 Express bucket {bucket} needs its region: set AWS_REGION, or ?region="
            )));
        }
        // Express sessions are always requested from AWS, so they do not apply to other endpoints.
        builder = builder.with_s3_express(true);
        session_path = Some(Path::parse(format!("{prefix}probes/session")).map_err(convert_error)?);
    }
    let resolver = CachingResolver::from_system_config();
    let http_client = create_http_client(uses_tls, settings.ca_bundle.as_deref(), resolver, check)
        .map_err(convert_error)?;
    let builder = builder
        .with_http_connector(SharedConnector(http_client))
        .with_virtual_hosted_style_request(settings.uses_virtual_host)
        // A retry by the library would report a write that succeeded as rejected.
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        // The signed CRC protects the body at a fraction of the cost of SHA-256.
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME);
    // Reports an invalid bucket name now, and not with the first request.
    builder.clone().with_credentials(credentials.clone()).build().map_err(convert_error)?;
    Ok(ClientFactory { builder, credentials, session_path })
}

fn create_credential_provider(
    settings: &S3Settings,
    mut builder: AmazonS3Builder,
) -> Result<AwsCredentialProvider, S3SettingsError> {
    let (access_key_id, secret_access_key, session_token) = match &settings.credentials {
        S3Credentials::Static { access_key_id, secret_access_key, session_token } => {
            (access_key_id, secret_access_key, session_token)
        }
        S3Credentials::Instance { variables } => {
            for (name, value) in variables.iter().filter(|(_, value)| !value.is_empty()) {
                if let Some((_, key)) = ROLE_VARIABLES.iter().find(|variable| variable.0 == name) {
                    builder = builder.with_config(*key, value);
                }
            }
            let options =
                create_client_options(settings.ca_bundle.as_deref()).map_err(convert_error)?;
            let builder = builder
                .with_client_options(options)
                .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
            return Ok(builder.build().map_err(convert_error)?.credentials().clone());
        }
    };
    let is_header_value =
        |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
    if !is_header_value(access_key_id) || !session_token.iter().all(is_header_value) {
        return Err(S3SettingsError(
            "the access key id and the session token must be non-empty ASCII without whitespace"
                .into(),
        ));
    }
    Ok(Arc::new(StaticCredentialProvider::new(AwsCredential {
        key_id: access_key_id.clone(),
        secret_key: secret_access_key.clone(),
        token: session_token.clone(),
    })))
}
