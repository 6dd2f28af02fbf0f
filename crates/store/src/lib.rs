//! Access to the object store.

mod backend;
mod s3;

pub use backend::{
    ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends, StoreError, StoredObject,
};
pub use s3::{S3Credentials, S3Settings, S3SettingsError, create_s3_backends};
