//! One node incarnation: routes each request to the owner of its database and executes it there.

mod activity;
mod api;
mod backup;
mod bootstrap;
mod cluster_secret;
mod config;
mod errors;
mod execution;
mod generation;
mod listing;
mod log_buckets;
mod maintenance;
mod node;
mod origin;
mod overload;
mod ownership;
mod protocol;
mod pull;
mod quarantine;
mod recent_failures;
mod routing;
mod sql_health;
mod statement_timeout;
mod status;
mod timestamp;
mod token_keys;
mod warnings;

pub use activity::ClusterActivity;
pub use api::*;
pub use backup::{Backup, BackupOptions, open_backup};
pub use bootstrap::{StartError, describe_newer_object, find_newer_object, open_cluster};
pub use cluster_secret::{NodeKeys, unlock_cluster};
pub use config::NodeConfig;
pub use execution::RecoveryEngine;
pub use flotilla_engine::ErrorCode;
pub use listing::{DatabasePage, ListQuery};
pub use log_buckets::{
    LogBucketOptions, abandon_log_buckets, check_log_bucket_binding, open_log_buckets,
};
pub use node::{Node, NodeServices};
pub use pull::*;
pub use quarantine::report_abort;
pub use recent_failures::DatabaseFailures;
pub use routing::MAX_CURSOR_PAUSE;
pub use status::{ClusterStatus, MemberHealth, MemberStatus};
pub use timestamp::Timestamp;
pub use token_keys::KeyFingerprint;
