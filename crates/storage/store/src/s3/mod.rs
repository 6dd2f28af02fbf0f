//! `StoreBackend` for S3 and compatible stores.

mod dns;
mod e_tag;
mod errors;
mod http;
mod renewal;
mod settings;
mod validation;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Once;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, PutMode, PutOptions, PutResult};

use self::e_tag::ETagForm;
use self::errors::{describe_failure, get_status, is_missing_key, is_rejection};
use self::http::PacedBody;
use self::renewal::RenewingClient;
pub use self::settings::{S3Credentials, S3Settings, S3SettingsError, create_s3_backends};
use crate::{ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreError, StoredObject};

struct S3Backend {
    client: RenewingClient,
    prefix: String,
    e_tag_form: ETagForm,
}

impl S3Backend {
    fn get_path(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| StoreError::Failed(error.to_string()))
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
        let (client, path) = (self.client.get_client().await?, self.get_path(key)?);
        let is_conditional = condition != PutCondition::None;
        let result = match condition {
            PutCondition::None => {
                client.put_opts(&path, bytes.into(), PutMode::Overwrite.into()).await
            }
            PutCondition::Absent => {
                client.put_opts(&path, bytes.into(), PutMode::Create.into()).await
            }
            PutCondition::Matches(version) => {
                self.e_tag_form.put_if_match(&client, &path, bytes, version).await
            }
        };
        match result {
            Ok(result) => Ok(get_written_version(result)),
            Err(error) if is_conditional && is_rejection(&error) => Err(StoreError::Rejected),
            Err(error) => Err(describe_failure(error)),
        }
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        chunks: BoxStream<'static, Bytes>,
    ) -> Result<ObjectVersion, StoreError> {
        let mut options = PutOptions::default();
        options.extensions.insert(PacedBody::new(chunks));
        let client = self.client.get_client().await?;
        let result = client.put_opts(&self.get_path(key)?, bytes.into(), options).await;
        result.map(get_written_version).map_err(describe_failure)
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let client = self.client.get_client().await?;
        let result = match client.get_opts(&self.get_path(key)?, options).await {
            Ok(result) => result,
            Err(error) if is_missing_key(&error) => return Err(StoreError::NotFound),
            Err(error) if get_status(&error) == Some(416) => {
                return Ok(StoredObject { bytes: Bytes::new(), version: ObjectVersion::default() });
            }
            Err(error) => return Err(describe_failure(error)),
        };
        let version = ObjectVersion { e_tag: result.meta.e_tag.clone() };
        Ok(StoredObject { bytes: result.bytes().await.map_err(describe_failure)?, version })
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        self.list_after(prefix, "").await
    }

    async fn list_after(
        &self,
        prefix: &str,
        start_after: &str,
    ) -> Result<Vec<ObjectEntry>, StoreError> {
        let (client, path) = (self.client.get_client().await?, self.get_path(prefix)?);
        let objects = match start_after {
            "" => client.list(Some(&path)),
            _ => client.list_with_offset(Some(&path), &self.get_path(start_after)?),
        };
        let entries = objects.map_err(describe_failure).try_filter_map(async |object| {
            let key = object.location.as_ref().strip_prefix(&self.prefix);
            let key = key.filter(|key| *key > start_after);
            Ok(key.map(|key| ObjectEntry { key: key.to_owned(), size: object.size }))
        });
        entries.try_collect().await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.get_path(key)).collect::<Result<Vec<_>, _>>()?;
        let client = self.client.get_client().await?;
        let mut results = client.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
        let (mut deleted_paths, mut first_error) = (HashSet::new(), None);
        while let Some(result) = results.next().await {
            match result {
                Ok(path) => drop(deleted_paths.insert(path)),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        let Some(error) = first_error.map(describe_failure) else { return Ok(()) };
        if deleted_paths.is_empty() {
            return Err(error);
        }
        let failed_keys = keys.iter().zip(&paths).filter(|(_, path)| !deleted_paths.contains(path));
        let failed_keys = failed_keys.map(|(key, _)| key.clone()).collect();
        Err(StoreError::PartiallyDeleted { failed_keys, cause: error.to_string() })
    }
}

fn get_written_version(result: PutResult) -> ObjectVersion {
    static VERSIONING_WARNING: Once = Once::new();
    if result.version.is_some_and(|version| version != "null") {
        VERSIONING_WARNING.call_once(|| {
            tracing::warn!("the bucket has versioning, whose delete markers make listings slow");
        });
    }
    ObjectVersion { e_tag: result.e_tag }
}
