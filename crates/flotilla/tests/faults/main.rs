//! Faults on real processes. Each test shows that its fault happened, and ends with a read-back
//! through empty caches and a check of the whole history. None asserts a speed.

mod cache;
mod checkpoints;
mod cold_database;
mod crashes;
mod damage;
mod descriptors;
mod detection;
mod differential;
mod fencing;
mod fixture;
mod hazards;
mod large_transactions;
mod matrix;
mod minio;
mod missing_pack;
mod moves;
mod random;
mod silent_stores;
mod slow_queries;
mod sql;
mod stalled_log;
mod store_errors;
mod store_link;
mod tenants;
mod throttling;
mod write_budget;
mod zones;
