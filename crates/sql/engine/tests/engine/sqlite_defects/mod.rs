//! SQLite's own defects. `build/corrections.rs` of `flotilla-sqlite` has the corrections.

mod affinity;
mod compatibility;
mod known_issues;
mod queries;
mod schema_expressions;
mod virtual_tables;
mod writes;
