//! HTTP requires the ETag of `If-Match` in quotes. Ceph compares it literally with one that has none.

use std::sync::OnceLock;

use bytes::Bytes;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, PutMode, PutResult, UpdateVersion};

use super::errors::get_status;
use crate::ObjectVersion;

/// The first write that succeeds decides the form.
#[derive(Default)]
pub(super) struct ETagForm {
    has_quotes: OnceLock<bool>,
}

impl ETagForm {
    pub async fn put_if_match(
        &self,
        client: &AmazonS3,
        path: &Path,
        bytes: Bytes,
        version: ObjectVersion,
    ) -> object_store::Result<PutResult> {
        let put = async |has_quotes: bool| {
            let format_tag =
                |tag: &String| if has_quotes { tag } else { tag.trim_matches('"') }.to_owned();
            let update =
                UpdateVersion { e_tag: version.e_tag.as_ref().map(format_tag), version: None };
            let result =
                client.put_opts(path, bytes.clone().into(), PutMode::Update(update).into());
            result.await.inspect(|_| {
                self.has_quotes.get_or_init(|| has_quotes);
            })
        };
        if let Some(has_quotes) = self.has_quotes.get() {
            return put(*has_quotes).await;
        }
        let result = put(true).await;
        // Another store might ignore a condition without quotes, so only a rejection of the current ETag counts.
        if result.as_ref().is_err_and(|error| get_status(error) == Some(412))
            && let Ok(current) = client.get_opts(path, GetOptions::default()).await
            && current.meta.e_tag == version.e_tag
        {
            return put(false).await;
        }
        result
    }
}
