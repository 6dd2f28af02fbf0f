//! `StoreBackend` for S3 and compatible stores.

mod client;
mod connection;
mod dns;
mod documents;
mod e_tag;
mod errors;
mod handshakes;
mod pool;
mod renewal;
mod settings;
mod signing;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use http::header::{
    CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, DATE, ETAG, IF_NONE_MATCH, LAST_MODIFIED, RANGE,
    TRANSFER_ENCODING,
};
use http::request::Builder;
use http::{HeaderName, Method, Response, StatusCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use md5::{Digest, Md5};

use self::client::{BucketClient, REQUEST_TIMEOUT, create_body, format_query};
use self::documents::{format_deletion, parse_deletion_errors, parse_listing_page};
use self::errors::{check_status, describe_invalid_response, is_missing_key, is_rejection};
use self::renewal::RenewingSigner;
pub(crate) use self::settings::strip_express_suffix;
pub use self::settings::{S3Credentials, S3Settings, S3SettingsError, create_s3_backends};
use crate::{ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreError, StoredObject};

/// It includes the time for which a saturated link holds back the body.
const PACED_REQUEST_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_KEYS_PER_DELETION: usize = 1000;
const CHECKSUM_HEADER: HeaderName = HeaderName::from_static("x-amz-checksum-crc64nvme");

struct S3Backend {
    client: Arc<BucketClient>,
    signer: RenewingSigner,
    prefix: String,
    /// A directory bucket lists in no order, and refuses `start-after`.
    is_directory_bucket: bool,
    has_quoted_e_tags: OnceLock<bool>,
    /// The Unix time of the `Date` header of the last GET, or 0.
    server_time_seconds: AtomicU64,
}

impl S3Backend {
    fn format_full_key(&self, key: &str) -> String {
        [&self.prefix, key].concat()
    }

    fn create_object_request(&self, method: Method, key: &str) -> Builder {
        self.client.endpoint.create_request(method, Some(&self.format_full_key(key)), "")
    }

    fn create_put_request(&self, key: &str, bytes: &[u8]) -> Builder {
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes);
        self.create_object_request(Method::PUT, key)
            .header(CONTENT_LENGTH, bytes.len())
            .header(CHECKSUM_HEADER, BASE64_STANDARD.encode(checksum.to_be_bytes()))
    }

    async fn send_request(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<Response<Bytes>, StoreError> {
        let signer = self.signer.get_signer().await?;
        self.client.send_request(&signer, request, create_body(body), REQUEST_TIMEOUT).await
    }

    async fn send_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Option<(HeaderName, &str)>,
    ) -> Result<Response<Bytes>, StoreError> {
        let mut request = self.create_put_request(key, &bytes);
        if let Some((name, value)) = condition {
            request = request.header(name, value);
        }
        self.send_request(request, bytes).await
    }

    /// Returns the keys that the store has not deleted, each with its error code.
    async fn send_deletion(&self, keys: &[String]) -> Result<Vec<(String, String)>, StoreError> {
        let body = format_deletion(keys.iter().map(|key| self.format_full_key(key)));
        let request = (self.client.endpoint.create_request(Method::POST, None, "delete"))
            .header(CONTENT_LENGTH, body.len())
            .header(CONTENT_TYPE, "application/xml")
            // S3 requires some checksum, and MinIO the first.
            .header("content-md5", BASE64_STANDARD.encode(Md5::digest(&body)))
            .header("x-amz-checksum-sha256", BASE64_STANDARD.encode(digest(&SHA256, &body)));
        let errors = parse_deletion_errors(&self.send_request(request, body).await?)?;
        let failures = errors.into_iter().map(|error| {
            let key = keys.iter().find(|key| error.key.strip_prefix(&self.prefix) == Some(key));
            let cause = "the deletion has an error for a key that was not requested";
            Ok((key.ok_or_else(|| describe_invalid_response(cause))?.clone(), error.code))
        });
        failures.collect()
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
        let is_conditional = condition != PutCondition::None;
        let response = match condition {
            PutCondition::Matches(version) => {
                Box::pin(self.put_if_match(key, bytes, version)).await
            }
            _ => self.send_put(key, bytes, is_conditional.then_some((IF_NONE_MATCH, "*"))).await,
        }?;
        if is_conditional && is_rejection(&response) {
            return Err(StoreError::Rejected);
        }
        get_written_version(&response)
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        chunks: BoxStream<'static, Bytes>,
    ) -> Result<ObjectVersion, StoreError> {
        let (signer, request) =
            (self.signer.get_signer().await?, self.create_put_request(key, &bytes));
        let body = StreamBody::new(chunks.map(|chunk| Ok(Frame::data(chunk)))).boxed_unsync();
        let response = self.client.send_request(&signer, request, body, PACED_REQUEST_TIMEOUT);
        get_written_version(&response.await?)
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let mut request = self.create_object_request(Method::GET, key);
        if let Some(Range { start, end }) = range {
            request = request.header(RANGE, format!("bytes={start}-{}", end.saturating_sub(1)));
        }
        let response = self.send_request(request, Bytes::new()).await?;
        self.server_time_seconds.store(parse_date(&response, DATE).unwrap_or(0), Ordering::Relaxed);
        if is_missing_key(&response) {
            return Err(StoreError::NotFound);
        }
        if response.status() == StatusCode::RANGE_NOT_SATISFIABLE {
            return Ok(StoredObject::default());
        }
        check_status(&response)?;
        check_extent(&response, range)?;
        let modified_time = parse_date(&response, LAST_MODIFIED);
        Ok(StoredObject {
            version: get_version(&response),
            modified_time,
            bytes: response.into_body(),
        })
    }

    fn get_server_time(&self) -> Option<Duration> {
        let seconds = self.server_time_seconds.load(Ordering::Relaxed);
        (seconds > 0).then(|| Duration::from_secs(seconds))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        self.list_after(prefix, "").await
    }

    async fn list_after(
        &self,
        prefix: &str,
        start_after: &str,
    ) -> Result<Vec<ObjectEntry>, StoreError> {
        let (prefix, mut token, mut entries) =
            (self.format_full_key(prefix), String::new(), Vec::new());
        let can_skip = !self.is_directory_bucket && !start_after.is_empty();
        let first_key = if can_skip { self.format_full_key(start_after) } else { String::new() };
        loop {
            let parameters = [
                ("continuation-token", &*token),
                ("list-type", "2"),
                ("prefix", &prefix),
                ("start-after", &first_key),
            ];
            let query = format_query(parameters.into_iter().filter(|(_, value)| !value.is_empty()));
            let request = self.client.endpoint.create_request(Method::GET, None, &query);
            let page = parse_listing_page(&self.send_request(request, Bytes::new()).await?)?;
            entries.extend(page.contents.into_iter().filter_map(|object| {
                let key = object.key.strip_prefix(&self.prefix)?;
                // Consoles create an empty object for a directory.
                (key > start_after && !key.ends_with('/'))
                    .then(|| ObjectEntry { key: key.to_owned(), size: object.size })
            }));
            if !page.is_truncated {
                return Ok(entries);
            }
            token = page.next_continuation_token;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let (mut failed_keys, mut first_error) = (Vec::new(), None);
        for keys in keys.chunks(MAX_KEYS_PER_DELETION) {
            match self.send_deletion(keys).await {
                Ok(failures) => {
                    for (key, code) in failures {
                        first_error.get_or_insert_with(|| {
                            StoreError::Failed(format!("{key}: {code:.200}"))
                        });
                        failed_keys.push(key);
                    }
                }
                Err(error) => {
                    first_error.get_or_insert(error);
                    failed_keys.extend_from_slice(keys);
                }
            }
        }
        match first_error {
            None => Ok(()),
            Some(error) if failed_keys.len() >= keys.len() => Err(error),
            Some(error) => {
                Err(StoreError::PartiallyDeleted { failed_keys, cause: error.to_string() })
            }
        }
    }
}

fn get_header(response: &Response<Bytes>, name: impl http::header::AsHeaderName) -> Option<&str> {
    response.headers().get(name)?.to_str().ok()
}

fn parse_date(response: &Response<Bytes>, name: HeaderName) -> Option<u64> {
    let time =
        jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(get_header(response, name)?);
    time.ok()?.as_second().try_into().ok()
}

fn get_version(response: &Response<Bytes>) -> ObjectVersion {
    ObjectVersion { e_tag: get_header(response, ETAG).map(str::to_owned) }
}

fn get_written_version(response: &Response<Bytes>) -> Result<ObjectVersion, StoreError> {
    static VERSIONING_WARNING: Once = Once::new();
    check_status(response)?;
    if get_header(response, "x-amz-version-id").is_some_and(|version| version != "null") {
        VERSIONING_WARNING.call_once(|| {
            tracing::warn!("the bucket has versioning, whose delete markers make listings slow");
        });
    }
    let cause = "the response to a PUT has no ETag; check that the endpoint is an S3 service";
    let version = Some(get_version(response)).filter(|version| version.e_tag.is_some());
    version.ok_or_else(|| StoreError::Misconfigured(cause.to_owned()))
}

/// Checks that the body of a successful GET is the whole object, or all that it has of `range`.
fn check_extent(response: &Response<Bytes>, range: Option<Range<u64>>) -> Result<(), StoreError> {
    let parse_content_range = || {
        let (first, rest) =
            get_header(response, CONTENT_RANGE)?.strip_prefix("bytes ")?.split_once('-')?;
        Some((first.parse::<u64>().ok()?, rest.split_once('/')?.1.parse::<u64>().ok()?))
    };
    let is_complete = match (&range, response.status()) {
        // Without a length or a last chunk, a closed connection would look like the end of the object.
        (None, StatusCode::OK) => match get_header(response, TRANSFER_ENCODING) {
            Some(encoding) => encoding.eq_ignore_ascii_case("chunked"),
            None => response.headers().contains_key(CONTENT_LENGTH),
        },
        (Some(range), StatusCode::PARTIAL_CONTENT) => {
            parse_content_range().is_some_and(|(first, size)| {
                first == range.start && first + response.body().len() as u64 == range.end.min(size)
            })
        }
        _ => false,
    };
    let describe =
        || describe_invalid_response(format!("its body is not the range {range:?} of the object"));
    is_complete.then_some(()).ok_or_else(describe)
}
