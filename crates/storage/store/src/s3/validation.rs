//! Checks the responses with status 200 that `object_store` trusts. It reads any XML document as a complete
//! listing, and panics if a deletion reports an error for a key that it has not sent.

use http::Method;
use object_store::client::HttpRequest;
use serde::Deserialize;

#[derive(Debug, thiserror::Error)]
#[error("the store sent status 200 with an invalid body: {0}")]
pub(super) struct InvalidResponse(String);

/// What the body of a successful response must be.
pub(super) enum ExpectedBody {
    Listing,
    Deletion { requested_keys: Vec<String> },
}

/// The root element selects the variant.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    Delete {
        object: Vec<KeyElement>,
    },
    DeleteResult {
        #[serde(rename = "$value", default)]
        results: Vec<DeletionResult>,
    },
    Error {
        code: String,
    },
}

#[derive(Deserialize)]
enum DeletionResult {
    Deleted {},
    Error(KeyElement),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct KeyElement {
    key: String,
}

fn parse_document(bytes: &[u8]) -> Result<Document, InvalidResponse> {
    quick_xml::de::from_reader(bytes)
        .map_err(|error| InvalidResponse(format!("{:.200}", error.to_string())))
}

impl ExpectedBody {
    /// Returns `None` for other requests, whose responses have checksums or no body.
    pub fn from_request(request: &HttpRequest) -> Option<Self> {
        let mut parameters = url::form_urlencoded::parse(request.uri().query()?.as_bytes());
        match *request.method() {
            Method::GET => parameters.any(|(name, _)| name == "list-type").then_some(Self::Listing),
            Method::POST => match parse_document(request.body().as_bytes()?) {
                Ok(Document::Delete { object }) => Some(Self::Deletion {
                    requested_keys: object.into_iter().map(|element| element.key).collect(),
                }),
                _ => None,
            },
            _ => None,
        }
    }

    pub fn check_body(&self, bytes: &[u8]) -> Result<(), InvalidResponse> {
        let cause = match (self, parse_document(bytes)?) {
            (
                Self::Listing,
                Document::ListBucketResult { is_truncated, next_continuation_token },
            ) => {
                if !is_truncated || !next_continuation_token.is_empty() {
                    return Ok(());
                }
                "the listing is truncated, and has no NextContinuationToken".to_owned()
            }
            (Self::Deletion { requested_keys }, Document::DeleteResult { results }) => {
                let is_expected = |result: &DeletionResult| match result {
                    DeletionResult::Deleted {} => true,
                    DeletionResult::Error(element) => requested_keys.contains(&element.key),
                };
                if results.iter().all(is_expected) {
                    return Ok(());
                }
                "the deletion has an error for a key that was not requested".to_owned()
            }
            (_, Document::Error { code }) => format!("it is the error {code:.200}"),
            _ => "it answers another kind of request".to_owned(),
        };
        Err(InvalidResponse(cause))
    }
}
