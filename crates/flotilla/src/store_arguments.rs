//! Configures the object store from the command line and the `AWS_*` environment variables.

use anyhow::{Context, Result};
use flotilla_store::{S3Credentials, S3Settings, StoreBackends, create_s3_backends};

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
        S3Credentials::Instance
    } else {
        S3Credentials::Static {
            access_key_id: require_variable("AWS_ACCESS_KEY_ID")?,
            secret_access_key: require_variable("AWS_SECRET_ACCESS_KEY")?,
            session_token: read_variable("AWS_SESSION_TOKEN"),
        }
    };
    let endpoint = read_endpoint();
    let region = read_variable("AWS_REGION").or_else(|| read_variable("AWS_DEFAULT_REGION"));
    Ok(create_s3_backends(store_url, &S3Settings { endpoint, region, credentials })?)
}

/// Names the store in an error message.
pub fn describe_store(store_url: &str) -> String {
    let endpoint = read_endpoint();
    // The part before an `@` could be a password.
    match endpoint.as_deref().and_then(|endpoint| endpoint.rsplit('@').next()) {
        Some(endpoint) => format!("{store_url} at the endpoint {endpoint}"),
        None => format!("{store_url} on AWS (AWS_ENDPOINT_URL is not set)"),
    }
}
