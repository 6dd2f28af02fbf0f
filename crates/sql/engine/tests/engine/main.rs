//! Tests of the engine's public interface, on an in-memory volume.

mod activity;
mod cancellation;
mod closing;
mod connection_reuse;
mod deferred_keys;
mod dependencies;
mod differential;
mod django_functions;
mod dry_runs;
mod interruption;
mod isolation;
mod libsql_functions;
mod limits;
mod overload;
mod pragmas;
mod protocol;
mod reachable_functions;
mod regexp;
mod schema_sharing;
mod sql_features;
mod sqlite_defects;
mod streams;
mod support;
mod transaction_state;
mod transactions;
mod virtual_tables;
