//! What a run does. Every scenario ends with `Cluster::verify`.

mod random_faults;

use crate::failure::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Random settings and random faults under load.
    RandomFaults,
}

impl Scenario {
    pub(crate) async fn run(self) -> Result<(), Failure> {
        match self {
            Self::RandomFaults => random_faults::run_random_faults().await,
        }
    }
}
