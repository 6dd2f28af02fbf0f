//! An incarnation's log: group commit, segments, read confirmation, sealing and recovery.

mod batcher;
mod blobs;
mod confirmation;
mod log;
mod sealed;
mod sealing;
mod segments;
mod uploads;

pub use blobs::read_record_bytes;
pub use confirmation::ConfirmationTicket;
pub use log::{Log, LogConfig};
pub use sealed::{delete_log_objects, read_sections, read_unsealed_entries};
pub use sealing::{FreezeOutcome, freeze_log, seal_log};
