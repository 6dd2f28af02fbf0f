use std::fmt;

use flotilla_checker::Rule;

/// Why a run did not pass.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The rules that the clients' history violates. Empty for a failure of another kind.
    pub violated_rules: Vec<Rule>,
    pub description: String,
}

impl Failure {
    /// For a workload that the history checker does not see.
    pub fn from_loss(description: String) -> Self {
        Self { violated_rules: vec![Rule::P1Durability], description }
    }
}

impl From<String> for Failure {
    fn from(description: String) -> Self {
        Self { violated_rules: Vec::new(), description }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.description)
    }
}

/// Fails with the result of `describe` unless `condition` holds.
pub fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(describe().into()) }
}
