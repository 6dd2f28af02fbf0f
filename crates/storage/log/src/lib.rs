//! An incarnation's log: group commit, segments, read confirmation, sealing and recovery.

mod acknowledged_tail;
mod archive_buffer;
mod batcher;
mod blobs;
mod confirmation;
mod copied_logs;
mod copies;
mod heartbeat;
mod history;
mod incarnations;
mod locations;
mod log;
mod majority;
mod probe;
mod quorum;
mod ranges;
mod reader;
mod recovery;
mod resolution;
mod salvage;
mod sealed;
mod sealing;
mod segments;
mod slots;
mod sweep;
mod timeline;
mod uploads;

pub use acknowledged_tail::read_acknowledged_log_tail;
pub use blobs::{get_max_record_bytes, read_blob_parts, read_record_bytes};
pub use confirmation::ConfirmationTicket;
pub use copied_logs::seal_copied_log;
pub use history::{
    HistoryCursor, HistorySearch, LogExpiry, UnreadableObject, copy_blobs_to_main_bucket,
    list_retired_segments, read_retained_entries, retire_sealed_segments,
};
pub use incarnations::{list_incarnations, list_unsealed_logs, seal_all_logs};
pub use log::{Log, LogConfig};
pub use probe::probe_log_quorum;
pub use reader::{LogReader, LogReaders};
pub use salvage::{SalvagedLog, salvage_log};
pub use sealed::{delete_log_objects, read_log_tail, read_slots};
pub use sealing::{FreezeOutcome, freeze_log, freeze_record, seal_log};
pub use segments::RetentionGuard;
pub use slots::read_batch_part;
