//! `s3://BUCKET/PREFIX?endpoint=URL&region=REGION&zone=ZONE`, of which only the bucket is required.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;
use url::{Url, form_urlencoded};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreUrl {
    pub bucket: String,
    /// Empty, or ends in `/`.
    pub prefix: String,
    /// It overrides the environment, as `region` does.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub zone: Option<String>,
}

/// It never repeats the URL, which may contain a password.
#[derive(Debug, thiserror::Error)]
#[error("the store URL must have the form s3://BUCKET/PREFIX: {0}")]
pub struct StoreUrlError(String);

impl StoreUrl {
    /// Returns the URL without its parameters. It names the store, whatever the endpoint is.
    pub fn get_name(&self) -> String {
        format!("s3://{}/{}", self.bucket, self.prefix).trim_end_matches('/').to_owned()
    }

    /// Returns the zone id in the name of an S3 Express bucket, `NAME--ZONE--x-s3`.
    pub fn get_express_zone(&self) -> Option<&str> {
        Some(crate::s3::strip_express_suffix(&self.bucket)?.rsplit_once("--")?.1)
    }
}

impl FromStr for StoreUrl {
    type Err = StoreUrlError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let create_error = |cause: &str| StoreUrlError(cause.to_owned());
        let text =
            text.strip_prefix("s3://").ok_or_else(|| create_error("the scheme is not s3"))?;
        let (location, query) = text.split_once('?').unwrap_or((text, ""));
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        if !is_identifier(bucket) {
            return Err(create_error("BUCKET must consist of letters, digits, '.', '-' and '_'"));
        }
        let prefix = Path::parse(prefix).map_err(|error| StoreUrlError(error.to_string()))?;
        let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
        let mut url =
            Self { bucket: bucket.to_owned(), prefix, endpoint: None, region: None, zone: None };
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let identifier = "a name of letters, digits, '.', '-' and '_'";
            let (field, is_valid, expected) = match &*name {
                "endpoint" => {
                    (&mut url.endpoint, parse_endpoint(&value).is_some(), "http[s]://HOST[:PORT]")
                }
                "region" => (&mut url.region, is_identifier(&value), identifier),
                "zone" => (&mut url.zone, is_identifier(&value), identifier),
                _ => return Err(create_error("its only parameters are endpoint, region and zone")),
            };
            if !is_valid {
                return Err(StoreUrlError(format!("the parameter {name} must be {expected}")));
            }
            if field.replace(value.into_owned()).is_some() {
                return Err(StoreUrlError(format!("the parameter {name} is given twice")));
            }
        }
        Ok(url)
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parameters =
            [("endpoint", &self.endpoint), ("region", &self.region), ("zone", &self.zone)];
        let pairs = parameters.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        let separator = if query.is_empty() { "" } else { "?" };
        write!(formatter, "{}{separator}{query}", self.get_name())
    }
}

/// Returns whether `text` is valid as the name of a bucket, a region or a zone.
pub fn is_identifier(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}

pub(crate) fn parse_endpoint(endpoint: &str) -> Option<Url> {
    Url::parse(endpoint).ok().filter(|url| {
        ["http", "https"].contains(&url.scheme())
            && (url.username(), url.password(), url.query(), url.fragment())
                == ("", None, None, None)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn parameters_are_no_part_of_the_name() {
        for text in [
            "s3://log/a/b?endpoint=http://127.0.0.1:9000&region=eu-west-1&zone=a",
            "s3://log/a/b/?zone=a&region=eu-west-1&endpoint=http%3A%2F%2F127.0.0.1%3A9000",
        ] {
            let url: StoreUrl = text.parse().unwrap();
            assert_eq!((url.get_name(), url.prefix), ("s3://log/a/b".into(), "a/b/".into()));
            let parameters = [url.endpoint, url.region, url.zone].map(Option::unwrap);
            assert_eq!(parameters, ["http://127.0.0.1:9000", "eu-west-1", "a"]);
        }
        assert_eq!("s3://log?zone=a".parse::<StoreUrl>().unwrap().get_name(), "s3://log");
    }

    #[test]
    fn invalid_parameter_is_named_without_its_value() {
        for (query, cause) in [
            ("endpoint=http://user:secret@host", "endpoint must be http"),
            ("endpoint=secret:9000", "endpoint must be http"),
            ("zone=", "zone must be a name"),
            ("zone=a&zone=b", "zone is given twice"),
            ("key=secret", "its only parameters"),
        ] {
            let error = format!("s3://log/a?{query}").parse::<StoreUrl>().unwrap_err().to_string();
            assert!(error.contains(cause) && !error.contains("secret"), "{query}: {error}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn accepted_url_survives_formatting(
            text in "s3://[a-c.]{1,3}(/[a-c%&= é]{0,3}){0,3}(\\?(&?(zone=[a-c]{0,2}|endpoint=http://h/[a%26+]{0,3})){0,2})?",
        ) {
            if let Ok(url) = text.parse::<StoreUrl>() {
                prop_assert_eq!(url.to_string().parse::<StoreUrl>()?, url);
            }
        }
    }
}
