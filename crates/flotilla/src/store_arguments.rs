//! Configures the object store from the command line and the `AWS_*` environment variables.

use std::ffi::OsString;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use flotilla_format::archive::ARCHIVE_PREFIX;
use flotilla_store::{
    LogBucketSettings, S3Credentials, S3Settings, StoreBackends, StoreUrl, create_s3_backends,
};

const STORE_VARIABLES: [&str; 3] =
    ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
const ARCHIVE_VARIABLES: [&str; 3] = [
    "FLOTILLA_ARCHIVE_ACCESS_KEY_ID",
    "FLOTILLA_ARCHIVE_SECRET_ACCESS_KEY",
    "FLOTILLA_ARCHIVE_SESSION_TOKEN",
];

/// Returns the value of an environment variable. An empty value counts as unset.
pub fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// As in the AWS SDKs, the variable of the service overrides the general one.
fn read_endpoint() -> Option<String> {
    read_variable("AWS_ENDPOINT_URL_S3").or_else(|| read_variable("AWS_ENDPOINT_URL"))
}

/// The options that name a cluster's stores.
#[derive(Clone, clap::Args)]
pub struct StoreArguments {
    /// Location of the cluster. The parameters ?endpoint=URL&region=NAME override the environment
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    pub store: String,

    /// A bucket for the log, with the parameters of --store and &zone=NAME. Give it three times to survive
    /// the loss of a zone, or once for a fast log beside a slow --store. Commands other than `node` need
    /// it only to override a recorded endpoint
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    log_store: Vec<String>,

    /// Use the machine's or pod's AWS role instead of AWS_ACCESS_KEY_ID
    #[arg(long)]
    instance_credentials: bool,
}

impl StoreArguments {
    /// Returns the clients of the main bucket, and the means to reach the log buckets. Sends no request.
    pub fn connect_stores(&self) -> Result<(StoreBackends, LogBucketSettings)> {
        let settings = read_settings(self.instance_credentials, STORE_VARIABLES)?;
        let backends = create_s3_backends(&self.store, &settings)?;
        let urls = self.log_store.iter().map(|text| text.parse().context("cannot use --log-store"));
        let urls: Vec<StoreUrl> = urls.collect::<Result<_>>()?;
        let main_name = self.store.parse::<StoreUrl>()?.get_name();
        let mut names = vec![main_name.clone()];
        for name in urls.iter().map(StoreUrl::get_name) {
            ensure!(
                !names.contains(&name),
                "{name} is named twice by --store and --log-store; another endpoint does not make it another store"
            );
            names.push(name);
        }
        Ok((
            backends,
            LogBucketSettings { connector: Arc::new(settings), main_name, urls, zone: None },
        ))
    }

    /// Returns the clients of the archive at `url`. Sends no request.
    pub fn connect_archive(&self, url: &str) -> Result<StoreBackends> {
        connect_archive(url, self.instance_credentials)
    }

    pub fn describe_store(&self) -> String {
        describe_store(&self.store)
    }
}

/// Fails unless `urls` can be the log stores of a node.
pub fn check_log_stores(urls: &[StoreUrl]) -> Result<()> {
    let count = urls.len();
    ensure!(matches!(count, 0 | 1 | 3), "--log-store is given {count} times, expected 1 or 3");
    let list_failure_domains = |url: &StoreUrl| {
        let zones = url.zone.as_deref().into_iter().chain(url.get_express_zone());
        let endpoint = url.endpoint.clone().or_else(read_endpoint).unwrap_or_default();
        let bucket = (format!("the bucket {} and so in one zone", url.bucket), endpoint);
        zones.map(|zone| (format!("zone {zone}"), String::new())).chain([bucket]).collect()
    };
    let domains: Vec<Vec<_>> = urls.iter().map(list_failure_domains).collect();
    for (index, own_domains) in domains.iter().enumerate() {
        if let Some((name, _)) = domains[..index].iter().flatten().find(|d| own_domains.contains(d))
        {
            bail!("two --log-store are in {name}, whose loss would lose commits");
        }
    }
    Ok(())
}

/// Returns the clients of the main bucket at `url`. Sends no request.
pub fn connect_store(url: &str, uses_instance_credentials: bool) -> Result<StoreBackends> {
    Ok(create_s3_backends(url, &read_settings(uses_instance_credentials, STORE_VARIABLES)?)?)
}

/// An archive has credentials of its own if `ARCHIVE_VARIABLES` name any.
pub fn connect_archive(url: &str, uses_instance_credentials: bool) -> Result<StoreBackends> {
    let settings = match ARCHIVE_VARIABLES.iter().any(|name| read_variable(name).is_some()) {
        true => read_settings(false, ARCHIVE_VARIABLES)?,
        false => read_settings(uses_instance_credentials, STORE_VARIABLES)?,
    };
    let mut url: StoreUrl = url.parse()?;
    url.prefix += ARCHIVE_PREFIX;
    Ok(create_s3_backends(&url.to_string(), &settings)?)
}

/// Names a store in a message.
pub fn describe_store(url: &str) -> String {
    let Ok(url) = url.parse::<StoreUrl>() else { return "an invalid URL".to_owned() };
    let (name, endpoint) = (url.get_name(), url.endpoint.or_else(read_endpoint));
    // The part before an `@` could be a password.
    match endpoint.as_deref().and_then(|endpoint| endpoint.rsplit('@').next()) {
        Some(endpoint) => format!("{name} at the endpoint {endpoint}"),
        None => format!("{name} on AWS (AWS_ENDPOINT_URL is not set)"),
    }
}

fn read_settings(
    uses_instance_credentials: bool,
    [key_id, secret_key, token]: [&str; 3],
) -> Result<S3Settings> {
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
            access_key_id: require_variable(key_id)?,
            secret_access_key: require_variable(secret_key)?,
            session_token: read_variable(token),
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
    Ok(S3Settings { endpoint, region, credentials, ca_bundle, uses_virtual_host })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_stores_must_not_share_a_zone() {
        for (first, second, cause) in [
            ("a?zone=z", "b?zone=z", Some("in zone z")),
            ("a--euw1-az1--x-s3", "b--euw1-az1--x-s3", Some("in zone euw1-az1")),
            ("a--euw1-az1--x-s3?zone=y", "b--euw1-az1--xa-s3?zone=z", Some("in zone euw1-az1")),
            ("a--euw1-az1--x-s3", "b?zone=euw1-az1", Some("in zone euw1-az1")),
            ("a/1?zone=y", "a/2?zone=z", Some("in the bucket a")),
            ("a/1?endpoint=http://y", "a/2?endpoint=http://z", None),
            ("a--euw1-az1--x-s3?zone=euw1-az1", "a--euw1-az2--x-s3?zone=eu-west-1a", None),
        ] {
            let urls = [first, "c", second].map(|text| format!("s3://{text}").parse().unwrap());
            match (check_log_stores(&urls), cause) {
                (Ok(()), None) => {}
                (Err(error), Some(cause)) if error.to_string().contains(cause) => {}
                (result, _) => panic!("{first} and {second}: {result:?}, expected {cause:?}"),
            }
        }
    }
}
