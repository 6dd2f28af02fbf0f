//! The client port: Hrana over HTTP and WebSocket, the admin API, health and metrics.
//!
//! This crate selects the database, checks the token and bounds what clients can buffer. The node
//! does the rest.

mod auth;
mod body;
mod budget;
mod clients;
mod connection;
mod cursor;
mod error;
mod exporter;
#[cfg(fuzzing)]
pub mod fuzzing;
mod limits;
mod refusals;
pub mod responses;
mod routes;
mod selection;
mod state;
mod websocket;

pub use auth::{AdminToken, Authenticator, ExternalKey, Secret};
pub use connection::{Server, bind_listener, load_tls_acceptor};
pub use error::SetupError;
pub use exporter::MetricsExporter;
pub use state::ServerConfig;

#[cfg(test)]
fn build_proptest_config(case_count: u32) -> proptest::test_runner::Config {
    use proptest::test_runner::{Config, RngSeed};

    Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::with_cases(case_count)
    }
}
