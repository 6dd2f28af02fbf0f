//! HTTP requires the ETag of `If-Match` in quotes. Ceph compares it literally with one that has none.

use bytes::Bytes;
use http::header::IF_MATCH;
use http::{Response, StatusCode};

use super::S3Backend;
use crate::{ObjectVersion, StoreBackend, StoreError};

impl S3Backend {
    /// The first write that succeeds decides the form.
    pub(super) async fn put_if_match(
        &self,
        key: &str,
        bytes: Bytes,
        version: ObjectVersion,
    ) -> Result<Response<Bytes>, StoreError> {
        let e_tag = version.e_tag.as_deref();
        let e_tag =
            e_tag.ok_or_else(|| StoreError::Misconfigured("the store sent no ETag".into()))?;
        let put = async |has_quotes: bool| {
            let e_tag = if has_quotes { e_tag } else { e_tag.trim_matches('"') };
            let response = self.send_put(key, bytes.clone(), Some((IF_MATCH, e_tag))).await?;
            if response.status().is_success() {
                self.has_quoted_e_tags.get_or_init(|| has_quotes);
            }
            Ok(response)
        };
        if let Some(has_quotes) = self.has_quoted_e_tags.get() {
            return put(*has_quotes).await;
        }
        let response = put(true).await?;
        // Another store might ignore a condition without quotes, so only a rejection of the current ETag counts.
        if response.status() == StatusCode::PRECONDITION_FAILED
            && self.get(key, None).await.is_ok_and(|current| current.version == version)
        {
            return put(false).await;
        }
        Ok(response)
    }
}
