//! The XML bodies of requests and responses. Status 200 alone proves nothing: S3 can send an error with it, and a
//! proxy any page.

use bytes::Bytes;
use http::Response;
use quick_xml::escape::escape;
use serde::Deserialize;

use super::errors::{check_status, describe_invalid_response};
use crate::StoreError;

/// The root element selects the variant.
#[derive(Deserialize)]
enum Document {
    ListBucketResult(ListingPage),
    DeleteResult {
        #[serde(rename = "$value", default)]
        results: Vec<DeletionResult>,
    },
    #[serde(rename_all = "PascalCase")]
    Error {
        code: String,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ListingPage {
    #[serde(default)]
    pub contents: Vec<ListedObject>,
    pub is_truncated: bool,
    #[serde(default)]
    pub next_continuation_token: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ListedObject {
    pub key: String,
    pub size: u64,
}

#[derive(Deserialize)]
enum DeletionResult {
    Deleted {},
    Error(DeletionError),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct DeletionError {
    pub key: String,
    #[serde(default)]
    pub code: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct SessionCredentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: String,
}

fn describe_other_document(document: Document) -> StoreError {
    describe_invalid_response(match document {
        Document::Error { code } => format!("it is the error {code:.200}"),
        _ => "it answers another kind of request".to_owned(),
    })
}

fn parse_document(response: &Response<Bytes>) -> Result<Document, StoreError> {
    check_status(response)?;
    quick_xml::de::from_reader(&response.body()[..])
        .map_err(|error| describe_invalid_response(format!("{:.200}", error.to_string())))
}

pub(super) fn parse_listing_page(response: &Response<Bytes>) -> Result<ListingPage, StoreError> {
    match parse_document(response)? {
        Document::ListBucketResult(page)
            if page.is_truncated && page.next_continuation_token.is_empty() =>
        {
            Err(describe_invalid_response(
                "the listing is truncated, and has no NextContinuationToken",
            ))
        }
        Document::ListBucketResult(page) => Ok(page),
        document => Err(describe_other_document(document)),
    }
}

pub(super) fn format_deletion(full_keys: impl Iterator<Item = String>) -> Bytes {
    let objects: String =
        full_keys.map(|key| format!("<Object><Key>{}</Key></Object>", escape(key))).collect();
    format!(r#"<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{objects}</Delete>"#).into()
}

pub(super) fn parse_deletion_errors(
    response: &Response<Bytes>,
) -> Result<Vec<DeletionError>, StoreError> {
    let get_error = |result| match result {
        DeletionResult::Deleted {} => None,
        DeletionResult::Error(error) => Some(error),
    };
    match parse_document(response)? {
        Document::DeleteResult { results } => {
            Ok(results.into_iter().filter_map(get_error).collect())
        }
        document => Err(describe_other_document(document)),
    }
}

pub(super) fn parse_session(response: &Response<Bytes>) -> Result<SessionCredentials, StoreError> {
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Session {
        credentials: SessionCredentials,
    }

    check_status(response)?;
    // The cause could quote a secret.
    let session: Session = quick_xml::de::from_reader(&response.body()[..])
        .map_err(|_| describe_invalid_response("the session has no credentials"))?;
    Ok(session.credentials)
}
