//! Parses HTTP requests into actions. An action names objects by their path, `BUCKET/KEY`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::str::FromStr;

use bytes::Bytes;
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, header};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::S3Error;
use crate::counters::RequestKind;
use crate::listing::{Continuation, MAX_PAGE_SIZE, PageRequest};
use crate::object_map::{ByteRange, Condition, ListQuery};

const MAX_BUCKET_LENGTH: usize = 63;
const MAX_KEY_LENGTH: usize = 1_024;
const MAX_BULK_DELETE_KEY_COUNT: usize = 1_000;

#[derive(Debug)]
pub(crate) struct S3Request {
    /// The access key id, or `anonymous`.
    pub caller: String,
    pub action: Action,
}

#[derive(Debug)]
pub(crate) enum Action {
    Put { path: String, content: Bytes, condition: Condition },
    Get { path: String, range: Option<ByteRange>, condition: Condition, is_head: bool },
    Delete { path: String },
    BulkDelete { paths: Vec<String>, failure_percent: u32 },
    List(PageRequest),
    CreateUpload { path: String },
    UploadPart { path: String, upload_id: u64, part_number: u16, content: Bytes },
    CompleteUpload { path: String, upload_id: u64, part_numbers: Vec<u16>, condition: Condition },
    AbortUpload { path: String, upload_id: u64 },
}

impl Action {
    pub fn get_kind(&self) -> RequestKind {
        match self {
            Self::Get { .. } => RequestKind::Get,
            Self::List(_) => RequestKind::List,
            Self::Delete { .. } | Self::BulkDelete { .. } | Self::AbortUpload { .. } => {
                RequestKind::Delete
            }
            Self::Put { .. }
            | Self::CreateUpload { .. }
            | Self::UploadPart { .. }
            | Self::CompleteUpload { .. } => RequestKind::Put,
        }
    }

    /// Returns at least one path. For a listing it is the prefix.
    pub fn get_paths(&self) -> &[String] {
        match self {
            Self::BulkDelete { paths, .. } => paths,
            Self::List(PageRequest { query: ListQuery { prefix: path, .. }, .. })
            | Self::Put { path, .. }
            | Self::Get { path, .. }
            | Self::Delete { path }
            | Self::CreateUpload { path }
            | Self::UploadPart { path, .. }
            | Self::CompleteUpload { path, .. }
            | Self::AbortUpload { path, .. } => std::slice::from_ref(path),
        }
    }

    pub fn get_upload_size(&self) -> usize {
        match self {
            Self::Put { content, .. } | Self::UploadPart { content, .. } => content.len(),
            _ => 0,
        }
    }
}

impl S3Request {
    pub fn parse(head: &Parts, body: Bytes) -> Result<Self, S3Error> {
        Ok(Self { caller: Self::parse_caller(head).to_owned(), action: parse_action(head, body)? })
    }

    /// Returns the access key id.
    pub fn parse_caller(head: &Parts) -> &str {
        let authorization = get_header(&head.headers, header::AUTHORIZATION).ok().flatten();
        authorization
            .and_then(|value| value.split_once("Credential=")?.1.split('/').next())
            .unwrap_or("anonymous")
    }
}

type Parameters<'a> = BTreeMap<Cow<'a, str>, Cow<'a, str>>;

#[derive(Deserialize)]
struct DeleteBody {
    #[serde(rename = "Object")]
    objects: Vec<DeleteEntry>,
}

#[derive(Deserialize)]
struct DeleteEntry {
    #[serde(rename = "Key")]
    key: String,
}

#[derive(Deserialize)]
struct CompleteUploadBody {
    #[serde(rename = "Part")]
    parts: Vec<PartEntry>,
}

#[derive(Deserialize)]
struct PartEntry {
    #[serde(rename = "PartNumber")]
    part_number: u16,
}

fn parse_action(head: &Parts, body: Bytes) -> Result<Action, S3Error> {
    let decoded_path = percent_encoding::percent_decode_str(head.uri.path())
        .decode_utf8()
        .map_err(|_| S3Error::InvalidArgument("the path is not UTF-8".to_owned()))?;
    let decoded_path = decoded_path.strip_prefix('/').unwrap_or_default();
    let (bucket, key) = decoded_path.split_once('/').unwrap_or((decoded_path, ""));
    check_length("bucket name", bucket.len(), MAX_BUCKET_LENGTH)?;
    let mut parameters: Parameters =
        form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes()).collect();
    // The AWS SDKs repeat the operation's name in this parameter.
    parameters.remove("x-id");
    if key.is_empty() {
        parse_bucket_action(head, bucket, &parameters, &body)
    } else {
        parse_object_action(head, join_path(bucket, key)?, &parameters, body)
    }
}

fn parse_bucket_action(
    head: &Parts,
    bucket: &str,
    parameters: &Parameters,
    body: &[u8],
) -> Result<Action, S3Error> {
    match head.method {
        Method::GET if parameters.get("list-type").is_some_and(|version| version == "2") => {
            parse_listing(bucket, parameters).map(Action::List)
        }
        Method::POST if parameters.contains_key("delete") => {
            let DeleteBody { objects } = parse_xml(body)?;
            check_length("key list", objects.len(), MAX_BULK_DELETE_KEY_COUNT)?;
            let paths = objects.iter().map(|entry| join_path(bucket, &entry.key));
            Ok(Action::BulkDelete { paths: paths.collect::<Result<_, _>>()?, failure_percent: 0 })
        }
        _ => Err(S3Error::NotImplemented(format!("{} {}", head.method, head.uri))),
    }
}

fn parse_listing(bucket: &str, parameters: &Parameters) -> Result<PageRequest, S3Error> {
    let get_path =
        |name: &str| format!("{bucket}/{}", parameters.get(name).map_or("", Cow::as_ref));
    let start_after = if parameters.contains_key("start-after") {
        get_path("start-after")
    } else {
        String::new()
    };
    let continuation = parameters.get("continuation-token").map(|token| {
        Continuation::from_token(token).ok_or_else(|| {
            S3Error::InvalidArgument(format!("invalid continuation-token {token:?}"))
        })
    });
    let page_size: Option<std::num::NonZeroUsize> = parse_parameter(parameters, "max-keys")?;
    Ok(PageRequest {
        query: ListQuery {
            prefix: get_path("prefix"),
            delimiter: parse_parameter(parameters, "delimiter")?,
            start_after,
            limit: None,
        },
        continuation: continuation.transpose()?,
        page_size: page_size.map_or(MAX_PAGE_SIZE, |size| size.get().min(MAX_PAGE_SIZE)),
        is_shuffled: false,
    })
}

fn parse_object_action(
    head: &Parts,
    path: String,
    parameters: &Parameters,
    content: Bytes,
) -> Result<Action, S3Error> {
    let headers = &head.headers;
    let is_chunk_encoded = get_header(headers, "x-amz-content-sha256")?
        .is_some_and(|value| value.starts_with("STREAMING"));
    if is_chunk_encoded || headers.contains_key("x-amz-copy-source") {
        return Err(S3Error::NotImplemented("aws-chunked encoding or CopyObject".to_owned()));
    }
    let condition = parse_condition(head)?;
    let upload_id = parse_parameter(parameters, "uploadId")?;
    let part_number = parse_parameter(parameters, "partNumber")?;
    Ok(match (&head.method, upload_id, part_number) {
        (&Method::PUT, ..) if parameters.is_empty() => Action::Put { path, content, condition },
        (&Method::GET | &Method::HEAD, ..) if parameters.is_empty() => {
            let range = get_header(headers, header::RANGE)?.map(parse_range).transpose()?;
            Action::Get { path, range, condition, is_head: head.method == Method::HEAD }
        }
        (&Method::DELETE, ..) if parameters.is_empty() && condition == Condition::None => {
            Action::Delete { path }
        }
        (&Method::POST, None, None) if parameters.contains_key("uploads") => {
            Action::CreateUpload { path }
        }
        (&Method::PUT, Some(upload_id), Some(part_number)) => {
            Action::UploadPart { path, upload_id, part_number, content }
        }
        (&Method::POST, Some(upload_id), None) => {
            let CompleteUploadBody { parts } = parse_xml(&content)?;
            let part_numbers = parts.iter().map(|part| part.part_number).collect();
            Action::CompleteUpload { path, upload_id, part_numbers, condition }
        }
        (&Method::DELETE, Some(upload_id), None) => Action::AbortUpload { path, upload_id },
        _ => return Err(S3Error::NotImplemented(format!("{} {}", head.method, head.uri))),
    })
}

fn parse_condition(head: &Parts) -> Result<Condition, S3Error> {
    match (
        get_header(&head.headers, header::IF_MATCH)?,
        get_header(&head.headers, header::IF_NONE_MATCH)?,
    ) {
        (None, None) => Ok(Condition::None),
        (Some(e_tag), None) => Ok(Condition::Matches(e_tag.to_owned())),
        (None, Some("*")) if !head.method.is_safe() => Ok(Condition::Absent),
        (_, Some(value)) => {
            Err(S3Error::NotImplemented(format!("If-None-Match: {value} on this request")))
        }
    }
}

fn parse_range(value: &str) -> Result<ByteRange, S3Error> {
    let parse_bounds = || match value.strip_prefix("bytes=")?.split_once('-')? {
        ("", length) => Some(ByteRange::Suffix(length.parse().ok()?)),
        (first, "") => Some(ByteRange::Bounded(first.parse().ok()?..u64::MAX)),
        (first, last) => Some(ByteRange::Bounded(
            first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1),
        )),
    };
    parse_bounds().ok_or_else(|| S3Error::InvalidArgument(format!("invalid Range {value:?}")))
}

fn parse_parameter<T: FromStr>(parameters: &Parameters, name: &str) -> Result<Option<T>, S3Error> {
    let value = parameters.get(name).filter(|value| !value.is_empty());
    value
        .map(|value| {
            value.parse().map_err(|_| S3Error::InvalidArgument(format!("invalid {name} {value:?}")))
        })
        .transpose()
}

fn parse_xml<T: DeserializeOwned>(body: &[u8]) -> Result<T, S3Error> {
    quick_xml::de::from_reader(body)
        .map_err(|error| S3Error::InvalidArgument(format!("invalid XML body: {error}")))
}

fn get_header(
    headers: &HeaderMap,
    name: impl header::AsHeaderName,
) -> Result<Option<&str>, S3Error> {
    let value = headers.get(name).map(|value| value.to_str()).transpose();
    value.map_err(|_| S3Error::InvalidArgument("a header value is not ASCII".to_owned()))
}

fn join_path(bucket: &str, key: &str) -> Result<String, S3Error> {
    check_length("key", key.len(), MAX_KEY_LENGTH)?;
    Ok(format!("{bucket}/{key}"))
}

fn check_length(name: &str, length: usize, max_length: usize) -> Result<(), S3Error> {
    if (1..=max_length).contains(&length) {
        return Ok(());
    }
    Err(S3Error::InvalidArgument(format!(
        "the {name} has length {length}, expected 1 to {max_length}"
    )))
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn parse_request(method: Method, target: &str, body: String) -> Result<Action, S3Error> {
        let (head, ()) =
            hyper::Request::builder().method(method).uri(target).body(()).unwrap().into_parts();
        parse_action(&head, body.into())
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn keys_survive_each_encoding(key in "[ a/+%&<é]{1,6}|\\PC{1,40}") {
            let expected = [format!("bucket/{key}")];
            let encode = |text: &str| utf8_percent_encode(text, NON_ALPHANUMERIC).to_string();
            let put = parse_request(Method::PUT, &format!("/bucket/{}", encode(&key)), String::new())?;
            prop_assert_eq!(put.get_paths(), &expected);

            let escaped_key = quick_xml::escape::escape(&key);
            let body = format!("<Delete><Object><Key>{escaped_key}</Key></Object></Delete>");
            let delete = parse_request(Method::POST, "/bucket?delete", body)?;
            prop_assert_eq!(delete.get_paths(), &expected);

            let continuation = Continuation::AfterName(key);
            let target = format!("/bucket?list-type=2&continuation-token={}", encode(&continuation.to_token()));
            let Action::List(request) = parse_request(Method::GET, &target, String::new())? else {
                panic!("{target} is not a listing");
            };
            prop_assert_eq!(request.continuation, Some(continuation));
        }
    }
}
