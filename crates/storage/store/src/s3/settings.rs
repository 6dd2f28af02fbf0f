//! Checks the settings of an S3 store, and creates its clients.

use std::sync::Arc;

use hyper_util::client::proxy::matcher::Matcher;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::{Certificate, ClientOptions, RetryConfig, StaticCredentialProvider};
use url::Url;

use super::S3Backend;
use super::client::{BucketClient, Endpoint, REQUEST_TIMEOUT};
use super::connection::{CONNECT_TIMEOUT, Connector};
use super::dns::CachingResolver;
use super::pool::ConnectionPool;
use super::renewal::{RenewingSigner, SignerFactory, create_session_source};
use super::signing::SigningScope;
use crate::store_url::parse_endpoint;
use crate::{
    ConnectionCheck, StoreBackend, StoreBackends, StoreConnector, StoreUrl, is_identifier,
};

const DEFAULT_REGION: &str = "us-east-1";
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
        Ok(Arc::new(create_backend(url, &settings, check).map_err(|error| error.0)?))
    }
}

fn create_backend(
    StoreUrl { bucket, prefix, .. }: &StoreUrl,
    settings: &S3Settings,
    check: Option<ConnectionCheck>,
) -> Result<S3Backend, S3SettingsError> {
    let region = settings.region.as_deref().unwrap_or(DEFAULT_REGION);
    if !is_identifier(region) {
        return Err(S3SettingsError(format!("{region:?} is not the name of a region")));
    }
    let credentials = create_credential_provider(settings, region)?;
    let bucket_url = find_bucket_url(bucket, region, settings)?;
    let (ca_bundle, resolver) =
        (settings.ca_bundle.as_deref(), CachingResolver::from_system_config());
    let connector = Connector::new(&bucket_url, ca_bundle, resolver, &Matcher::from_env(), check);
    let pool = ConnectionPool::new(connector.map_err(convert_error)?);
    let client = Arc::new(BucketClient { endpoint: Endpoint::new(&bucket_url), pool });
    let is_directory_bucket = strip_express_suffix(bucket).is_some();
    // Only AWS has sessions.
    let is_express = is_directory_bucket && is_aws_url(&bucket_url);
    let factory = SignerFactory {
        credentials,
        scope: SigningScope {
            region: region.to_owned(),
            service: if is_express { "s3express" } else { "s3" },
        },
        session_source: is_express.then(|| create_session_source(client.clone())),
    };
    Ok(S3Backend {
        client,
        signer: RenewingSigner::new(factory),
        prefix: prefix.clone(),
        is_directory_bucket,
        has_quoted_e_tags: Default::default(),
        server_time_seconds: 0.into(),
    })
}

pub(crate) fn strip_express_suffix(bucket: &str) -> Option<&str> {
    EXPRESS_SUFFIXES.iter().find_map(|suffix| bucket.strip_suffix(suffix))
}

fn is_aws_url(url: &Url) -> bool {
    url.domain().is_some_and(|host| host.ends_with(".amazonaws.com"))
}

fn find_bucket_url(
    bucket: &str,
    region: &str,
    settings: &S3Settings,
) -> Result<Url, S3SettingsError> {
    let mut url = match (&settings.endpoint, strip_express_suffix(bucket)) {
        // The text is not repeated in the error, since it may contain a password.
        (Some(endpoint), _) => parse_endpoint(endpoint).ok_or_else(|| {
            convert_error("the store endpoint must have the form http[s]://HOST[:PORT]")
        })?,
        (None, None) => {
            format!("https://s3.{region}.amazonaws.com").parse().map_err(convert_error)?
        }
        (None, Some(_)) if settings.region.is_none() => {
            return Err(S3SettingsError(format!(
                "the S3 Express bucket {bucket} needs its region: set AWS_REGION, or ?region="
            )));
        }
        (None, Some(name)) => {
            let (_, zone) = name.rsplit_once("--").ok_or_else(|| {
                convert_error(format!("the S3 Express bucket {bucket} is not NAME--ZONE--x-s3"))
            })?;
            let url = format!("https://{bucket}.s3express-{zone}.{region}.amazonaws.com");
            return url.parse().map_err(convert_error);
        }
    };
    // With an endpoint the bucket goes in the path, but S3 Express accepts it only in the host.
    let is_express = strip_express_suffix(bucket).is_some() && is_aws_url(&url);
    // That prefix also begins the FIPS and dual-stack hosts of a zone.
    if is_express && !url.domain().is_some_and(|host| host.starts_with("s3express-")) {
        return Err(S3SettingsError(format!(
            "the endpoint of the S3 Express bucket {bucket} follows from its name and region: \
             unset AWS_ENDPOINT_URL"
        )));
    }
    if settings.uses_virtual_host || is_express {
        let host = url.domain().map(|domain| format!("{bucket}.{domain}")).ok_or_else(|| {
            convert_error("virtual-hosted addressing needs an endpoint with a host name")
        })?;
        url.set_host(Some(&host)).map_err(convert_error)?;
    } else {
        url.set_path(&format!("{}/{bucket}", url.path().trim_end_matches('/')));
    }
    Ok(url)
}

fn create_role_provider(
    variables: &[(String, String)],
    region: &str,
    ca_bundle: Option<&[u8]>,
) -> object_store::Result<AwsCredentialProvider> {
    // The builder requires a bucket, which its provider does not use.
    let mut builder = AmazonS3Builder::new().with_bucket_name("unused").with_region(region);
    for (name, value) in variables.iter().filter(|(_, value)| !value.is_empty()) {
        if let Some((_, key)) = ROLE_VARIABLES.iter().find(|variable| variable.0 == name) {
            builder = builder.with_config(*key, value);
        }
    }
    let options =
        ClientOptions::new().with_connect_timeout(CONNECT_TIMEOUT).with_timeout(REQUEST_TIMEOUT);
    let certificates = Certificate::from_pem_bundle(ca_bundle.unwrap_or_default())?;
    let builder = builder
        .with_client_options(
            certificates.into_iter().fold(options, ClientOptions::with_root_certificate),
        )
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    Ok(builder.build()?.credentials().clone())
}

fn create_credential_provider(
    settings: &S3Settings,
    region: &str,
) -> Result<AwsCredentialProvider, S3SettingsError> {
    let (access_key_id, secret_access_key, session_token) = match &settings.credentials {
        S3Credentials::Static { access_key_id, secret_access_key, session_token } => {
            (access_key_id, secret_access_key, session_token)
        }
        S3Credentials::Instance { variables } => {
            return create_role_provider(variables, region, settings.ca_bundle.as_deref())
                .map_err(convert_error);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_url_follows_from_the_name_the_endpoint_and_the_addressing_style() {
        for (bucket, endpoint, uses_virtual_host, expected) in [
            ("b", None, false, "https://s3.r.amazonaws.com/b"),
            ("b", None, true, "https://b.s3.r.amazonaws.com/"),
            ("b--z--x-s3", None, false, "https://b--z--x-s3.s3express-z.r.amazonaws.com/"),
            ("b--z--x-s3", Some("http://host:1"), false, "http://host:1/b--z--x-s3"),
            (
                "b--z--x-s3",
                Some("https://s3express-fips-z.r.amazonaws.com"),
                false,
                "https://b--z--x-s3.s3express-fips-z.r.amazonaws.com/",
            ),
            ("b", Some("https://host/base/"), false, "https://host/base/b"),
            ("b", Some("https://host"), true, "https://b.host/"),
        ] {
            let credentials = S3Credentials::Static {
                access_key_id: "id".into(),
                secret_access_key: "key".into(),
                session_token: None,
            };
            let settings = S3Settings::new(endpoint.map(Into::into), Some("r".into()), credentials);
            let url = find_bucket_url(bucket, "r", &S3Settings { uses_virtual_host, ..settings });
            assert_eq!(url.unwrap().as_str(), expected);
        }
    }
}
