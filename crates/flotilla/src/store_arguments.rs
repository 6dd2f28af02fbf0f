//! Configures the object store from the command line and the `AWS_*` environment variables.

use std::ffi::OsString;

use anyhow::{Context, Result};
use flotilla_store::{S3Credentials, S3Settings, StoreBackends, StoreUrl, create_s3_backends};

/// Returns the value of an environment variable. An empty value counts as unset.
pub fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// As in the AWS SDKs, the variable of the service overrides the general one.
fn read_endpoint() -> Option<String> {
    read_variable("AWS_ENDPOINT_URL_S3").or_else(|| read_variable("AWS_ENDPOINT_URL"))
}

pub fn connect_store(store_url: &str, uses_instance_credentials: bool) -> Result<StoreBackends> {
    let require_variable = |name| {
        read_variable(name).with_context(|| {
            format!(
                "the store's credentials are missing: set {name}, or pass --instance-credentials"
            )
        })
    };
    let credentials = if uses_instance_credentials {
        let convert_variable = |(name, value): (OsString, OsString)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        };
        S3Credentials::Instance {
            variables: std::env::vars_os().filter_map(convert_variable).collect(),
        }
    } else {
        S3Credentials::Static {
            access_key_id: require_variable("AWS_ACCESS_KEY_ID")?,
            secret_access_key: require_variable("AWS_SECRET_ACCESS_KEY")?,
            session_token: read_variable("AWS_SESSION_TOKEN"),
        }
    };
    let endpoint = read_endpoint();
    let region = read_variable("AWS_REGION").or_else(|| read_variable("AWS_DEFAULT_REGION"));
    let read_bundle =
        |path| std::fs::read(&path).with_context(|| format!("cannot read AWS_CA_BUNDLE {path}"));
    let ca_bundle = read_variable("AWS_CA_BUNDLE").map(read_bundle).transpose()?;
    let uses_virtual_host = read_variable("AWS_VIRTUAL_HOSTED_STYLE_REQUEST")
        .map_or(Ok(false), |value| value.parse())
        .context("AWS_VIRTUAL_HOSTED_STYLE_REQUEST must be true or false")?;
    let settings = S3Settings { endpoint, region, credentials, ca_bundle, uses_virtual_host };
    Ok(create_s3_backends(store_url, &settings)?)
}

/// Names the store in an error message.
pub fn describe_store(store_url: &str) -> String {
    let Ok(url) = store_url.parse::<StoreUrl>() else { return "an invalid URL".to_owned() };
    let (store_url, endpoint) = (url.get_name(), url.endpoint.or_else(read_endpoint));
    // The part before an `@` could be a password.
    match endpoint.as_deref().and_then(|endpoint| endpoint.rsplit('@').next()) {
        Some(endpoint) => format!("{store_url} at the endpoint {endpoint}"),
        None => format!("{store_url} on AWS (AWS_ENDPOINT_URL is not set)"),
    }
}
