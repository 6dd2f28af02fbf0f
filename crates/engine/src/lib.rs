//! Executes Hrana requests on SQLite databases whose pages a `Volume` supplies.

mod engine;
mod request;
mod volume;

pub use engine::{Engine, EngineConfig};
pub use request::{Access, Endpoint, SqlError, SqlOutcome, SqlRequest};
pub use volume::{Committer, Page, PageChanges, Snapshot, Volume, VolumeError, VolumeId};
