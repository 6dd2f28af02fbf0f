//! The shards that one incarnation owns: commits, snapshots, claims and garbage collection.

mod activity;
mod backlog;
mod capacity;
mod claim;
mod collection;
mod commit;
mod compaction;
mod contents;
mod context;
mod database;
pub mod inspect;
mod large_commit;
mod pins;
mod receipts;
mod release;
pub mod repair;
mod replica;
mod scheduler;
mod shard;
mod snapshot;
mod snapshot_policy;
mod watermark;

pub use activity::Activity;
pub use claim::{ClaimOutcome, claim_shard, prepare_orphan, prepare_shard};
pub use collection::collect_sealed_log;
pub use commit::{Commit, CommitTicket};
pub use context::{ShardConfig, ShardContext};
pub use database::DatabaseView;
pub use large_commit::LargeCommitError;
pub use pins::{VersionChoice, VersionPin};
pub use receipts::{MAX_KEPT_RESPONSE_BYTES, ReceiptError};
pub use release::Grant;
pub use replica::Replica;
pub use scheduler::OwnedShards;
pub use shard::{NewDatabase, Shard, ShardError};
