//! The formats of all stored objects. This crate's README describes them.

mod aborts;
pub mod archive;
mod backup_policy;
mod catalog;
mod claims;
mod compression;
mod counters;
mod diff;
mod envelope;
mod hash;
mod history;
mod ids;
pub mod keys;
mod layer;
mod log;
mod log_buckets;
mod metadata;
mod origin;
mod receipt_file;
mod record;
mod restrictions;
mod segment;
mod time_reversals;
mod usage;
mod v1;
mod v2;
mod validation;

pub use aborts::{AbortReport, AbortReports, AbortSubject};
pub use backup_policy::{BackupPolicy, MAX_HISTORY_RETENTION};
pub use catalog::{Catalog, CatalogBlock, CatalogBlockRef};
pub use claims::{ClaimHistory, ClaimId};
pub use counters::{Epoch, Lsn, Sequence, Slot};
pub use diff::PageDiff;
pub use envelope::{
    FORMAT_VERSION, FormatError, StoredFormat, append_field, decode_extensible, decode_with_field,
    encode_with_field, get_format_version,
};
pub use hash::hash_bytes;
pub use history::*;
pub use ids::*;
pub use layer::{LayerBuilder, LayerIndex, LayerPage, LayerRef, PackId};
pub use log::{BatchPart, BatchSummary, BlobPart, BlobRef, LogEntry, Payload, SlotContent};
pub use log_buckets::{Generation, LogBucketEntry, LogBucketRegistry};
pub use metadata::*;
pub use origin::{GenerationTime, Origin, OriginTime};
pub use receipt_file::{ReceiptBlock, ReceiptFileBuilder, ReceiptFileRef, ReceiptIndex};
pub use record::{Change, CopyMark, Receipt, ReceiptKey, Record};
pub use segment::{Section, SectionRef, SegmentIndex, SegmentRef, encode_segments};
pub use time_reversals::TimeReversals;
pub use usage::{ContinuedTotals, LateReport, Usage, UsageReport, UsageTotals};
pub use validation::is_valid_page_size;

/// A database file is stored, imported and exported in regions of this size.
pub const REGION_BYTES: u32 = 8 << 20;
pub const DEFAULT_SHARD_COUNT: u32 = 1024;
pub const DEFAULT_PAGE_SIZE: u32 = 4096;
