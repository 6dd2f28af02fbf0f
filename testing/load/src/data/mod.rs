//! What the generator writes, and what the databases must contain as a result.

pub mod active_set;
pub mod commit_shape;
pub mod content;
pub mod dataset;
pub mod further_tables;
pub mod ledger;
pub mod schema;
