//! Access to the object store.

mod backend;

pub use backend::{
    ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends, StoreError, StoredObject,
};
