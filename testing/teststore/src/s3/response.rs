//! Encodes results and errors as S3 responses.

use bytes::Bytes;
use chrono::{DateTime, SecondsFormat};
use hyper::StatusCode;
use hyper::header::{self, HeaderName, HeaderValue};
use quick_xml::escape::escape;

use super::{MAX_OBJECT_SIZE, Response};
use crate::key_class::strip_bucket;
use crate::listing::Page;
use crate::object_map::{ETag, ObjectError};
use crate::storage::{ObjectSlice, StorageError};

#[derive(Debug, thiserror::Error)]
pub(crate) enum S3Error {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("{0}")]
    InvalidArgument(String),
    #[error("the size exceeds {MAX_OBJECT_SIZE} bytes")]
    EntityTooLarge,
    #[error("the multipart upload does not exist")]
    NoSuchUpload,
    #[error("injected fault: conflicting conditional request")]
    Conflict,
    #[error("{0}")]
    Internal(String),
    #[error("{0} is not supported")]
    NotImplemented(String),
    #[error("injected fault: request rate exceeded")]
    SlowDown,
}

impl From<StorageError> for S3Error {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Object(error) => Self::Object(error),
            StorageError::Internal(message) => Self::Internal(message),
        }
    }
}

impl S3Error {
    pub fn to_response(&self) -> Response {
        let (status, code) = match self {
            Self::Object(ObjectError::NotFound) => (StatusCode::NOT_FOUND, "NoSuchKey"),
            Self::Object(ObjectError::PreconditionFailed) => {
                (StatusCode::PRECONDITION_FAILED, "PreconditionFailed")
            }
            Self::Object(ObjectError::InvalidRange) => {
                (StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange")
            }
            Self::InvalidArgument(_) => (StatusCode::BAD_REQUEST, "InvalidArgument"),
            Self::EntityTooLarge => (StatusCode::BAD_REQUEST, "EntityTooLarge"),
            Self::NoSuchUpload => (StatusCode::NOT_FOUND, "NoSuchUpload"),
            Self::Conflict => (StatusCode::CONFLICT, "ConditionalRequestConflict"),
            Self::Internal(_) => (StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
            Self::NotImplemented(_) => (StatusCode::NOT_IMPLEMENTED, "NotImplemented"),
            Self::SlowDown => (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
        };
        let mut response = encode_xml(
            "Error",
            &(encode_text("Code", code) + &encode_text("Message", &self.to_string())),
        );
        *response.status_mut() = status;
        response
    }
}

pub(super) fn encode_put(e_tag: ETag) -> Response {
    let mut response = Response::default();
    set_header(&mut response, header::ETAG, e_tag);
    response
}

pub(super) fn encode_get(slice: ObjectSlice, is_partial: bool, is_head: bool) -> Response {
    let ObjectSlice { metadata, range, content } = slice;
    let mut response = Response::new(if is_head { Bytes::new() } else { content });
    let modified_at = DateTime::from_timestamp_millis(metadata.modified_at_ms).unwrap_or_default();
    set_header(&mut response, header::ETAG, metadata.e_tag);
    set_header(&mut response, header::LAST_MODIFIED, modified_at.format("%a, %d %b %Y %T GMT"));
    set_header(&mut response, header::CONTENT_LENGTH, range.end - range.start);
    if is_partial {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, metadata.size);
        set_header(&mut response, header::CONTENT_RANGE, content_range);
    }
    response
}

pub(super) fn encode_no_content() -> Response {
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

pub(super) fn encode_bulk_delete(deleted_paths: &[String], failed_paths: &[String]) -> Response {
    let encode_key = |path: &String| encode_text("Key", strip_bucket(path));
    let cause = encode_text("Code", "InternalError") + &encode_text("Message", "injected fault");
    let deletions = deleted_paths.iter().map(|path| encode_element("Deleted", &encode_key(path)));
    let errors =
        failed_paths.iter().map(|path| encode_element("Error", &(encode_key(path) + &cause)));
    encode_xml("DeleteResult", &deletions.chain(errors).collect::<String>())
}

pub(super) fn encode_list(page: &Page) -> Response {
    let mut xml = encode_text("KeyCount", &page.entries.len().to_string());
    xml += &encode_text("IsTruncated", &page.continuation.is_some().to_string());
    if let Some(continuation) = &page.continuation {
        xml += &encode_text("NextContinuationToken", &continuation.to_token());
    }
    // XML deserializers require the elements of each list to be adjacent.
    let mut common_prefixes = String::new();
    for entry in &page.entries {
        let key = strip_bucket(&entry.name);
        let Some(metadata) = entry.metadata else {
            common_prefixes += &encode_element("CommonPrefixes", &encode_text("Prefix", key));
            continue;
        };
        let modified_at =
            DateTime::from_timestamp_millis(metadata.modified_at_ms).unwrap_or_default();
        xml += &format!(
            "<Contents><Key>{}</Key><LastModified>{}</LastModified><ETag>{}</ETag><Size>{}</Size></Contents>",
            escape(key),
            modified_at.to_rfc3339_opts(SecondsFormat::Millis, true),
            metadata.e_tag,
            metadata.size
        );
    }
    encode_xml("ListBucketResult", &(xml + &common_prefixes))
}

pub(super) fn encode_upload_id(upload_id: u64) -> Response {
    encode_xml("InitiateMultipartUploadResult", &encode_text("UploadId", &upload_id.to_string()))
}

pub(super) fn encode_completed_upload(e_tag: ETag) -> Response {
    encode_xml("CompleteMultipartUploadResult", &encode_text("ETag", &e_tag.to_string()))
}

fn encode_xml(root_name: &str, inner_xml: &str) -> Response {
    let xml = format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>{}"#,
        encode_element(root_name, inner_xml)
    );
    let mut response = Response::new(xml.into());
    set_header(&mut response, header::CONTENT_TYPE, "application/xml");
    response
}

fn encode_element(name: &str, inner_xml: &str) -> String {
    format!("<{name}>{inner_xml}</{name}>")
}

fn encode_text(name: &str, text: &str) -> String {
    encode_element(name, &escape(text))
}

fn set_header(response: &mut Response, name: HeaderName, value: impl ToString) {
    let value =
        HeaderValue::try_from(value.to_string()).expect("generated header values are ASCII");
    response.headers_mut().insert(name, value);
}
