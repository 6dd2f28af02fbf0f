//! Runs production nodes, SQLite included, on a seeded scheduler, clock, network and object store,
//! injects faults, and checks what the clients saw. `testing/simulator/README.md` describes its use.

mod client;
mod cluster;
mod copies;
mod environment;
mod executor;
mod failure;
mod faults;
mod machine;
mod runner;
mod scale;
mod scenarios;
mod statement_timeouts;
mod statistics;
mod verification;

pub use executor::get_log_prefix;
pub use failure::Failure;
pub use runner::{Experiment, SeedResult, Summary};
pub use scale::{PhaseReport, measure_scale};
pub use scenarios::{
    FaultyStore, MatrixCell, Scenario, TakeoverFault, TakeoverReport, list_matrix_cells,
    measure_takeovers,
};
pub use statistics::Statistics;
