//! Multi-version page storage on layers in the object store.

mod device;

pub use device::CacheDevice;
