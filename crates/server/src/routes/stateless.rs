//! Version 1 of Hrana over HTTP, in which a request is a pipeline of one request on its own stream.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flotilla_hrana::parse_json;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::error::{ApiError, build_error_response};
use crate::websocket::pipeline::decode_pipeline;

#[derive(Clone, Copy)]
pub enum StatelessEndpoint {
    Execute,
    Batch,
}

impl StatelessEndpoint {
    pub fn encode_pipeline(self, body: &[u8]) -> Result<Vec<u8>, ApiError> {
        #[derive(Deserialize)]
        struct RequestFields<'a> {
            #[serde(borrow)]
            stmt: Option<&'a RawValue>,
            #[serde(borrow)]
            batch: Option<&'a RawValue>,
        }

        let report_error =
            |cause| ApiError::from_invalid_request(format!("the request body is invalid: {cause}"));
        let fields: RequestFields =
            parse_json(body).map_err(|error| report_error(error.to_string()))?;
        let (request_type, name, value) = match self {
            Self::Execute => ("execute", "stmt", fields.stmt),
            Self::Batch => ("batch", "batch", fields.batch),
        };
        let value = value.ok_or_else(|| report_error(format!("missing field `{name}`")))?;
        let start = format!(r#"{{"requests":[{{"type":"{request_type}","{name}":"#);
        Ok([&*start, value.get(), r#"},{"type":"close"}]}"#].concat().into_bytes())
    }
}

/// Returns the response to the pipeline's first request, whose field `result` is what version 1 defines.
pub fn decode_response(body: &Bytes) -> Response {
    #[derive(Deserialize)]
    struct ErrorFields {
        code: String,
        message: String,
    }

    let error = match decode_pipeline(body, 0).map(|outcome| outcome.result) {
        Some(Ok(response)) => return response.into_response(),
        Some(Err(error)) => serde_json::from_slice(&error.0).ok(),
        None => None,
    };
    match error {
        Some(ErrorFields { code, message }) => {
            build_error_response(StatusCode::BAD_REQUEST, &code, &message)
        }
        None => ApiError::from_unexpected_reply().into_response(),
    }
}
