//! All databases of one generator, which a state file carries between invocations.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};

use super::content::{MEAN_PAYLOAD_BYTES, create_rng, derive_seed};
use super::ledger::Ledger;

/// The group that the standard workload uses. It is the first, so its indexes start at 0.
pub const WORKLOAD_GROUP: &str = "app";
/// The group of `--large-databases`.
pub const LARGE_GROUP: &str = "large";
/// The one database of `--busy-database-size`.
pub const BUSY_GROUP: &str = "busy";

const MEDIAN_DATABASE_BYTES: f64 = 24_000.0;
const DATABASE_SIZE_SIGMA: f64 = 1.7;
const MAX_DATABASE_BYTES: f64 = 8e6;

/// Databases with a common purpose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSpec {
    pub name: String,
    pub database_count: u32,
    /// The initial payload bytes of each database. `None` selects the skewed distribution.
    pub database_bytes: Option<u64>,
}

impl GroupSpec {
    pub fn new(name: &str, database_count: u32, database_bytes: Option<u64>) -> Self {
        Self { name: name.to_owned(), database_count, database_bytes }
    }

    pub fn choose_row_count(&self, database_seed: u64) -> u32 {
        let bytes = self.database_bytes.unwrap_or_else(|| {
            let sizes = LogNormal::new(MEDIAN_DATABASE_BYTES.ln(), DATABASE_SIZE_SIGMA)
                .expect("the parameters are valid");
            sizes.sample(&mut create_rng(database_seed, 0)).min(MAX_DATABASE_BYTES) as u64
        });
        bytes.div_ceil(MEAN_PAYLOAD_BYTES).max(1) as u32
    }
}

#[derive(Serialize, Deserialize)]
pub struct Database {
    pub name: String,
    pub seed: u64,
    /// The database's own token. Without one, requests use the admin token.
    pub token: Option<String>,
    pub ledger: Mutex<Ledger>,
    /// The index of the node that the last response named as the owner.
    #[serde(skip)]
    pub owner_index: Mutex<Option<usize>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Dataset {
    pub databases: Vec<Database>,
    groups: BTreeMap<String, (GroupSpec, Range<u32>)>,
    /// The empty databases whose creation was acknowledged during a run.
    pub created_names: Mutex<Vec<String>>,
    /// A state file that has this set lacks the commits of an interrupted run.
    pub is_run_in_progress: Mutex<bool>,
}

impl Dataset {
    pub fn get_database(&self, index: u32) -> &Database {
        &self.databases[index as usize]
    }

    pub fn get_group(&self, name: &str) -> Range<u32> {
        self.groups.get(name).map_or(0..0, |(_, indexes)| indexes.clone())
    }

    /// Returns whether the group exists, and fails if it does with other settings.
    pub fn contains_group(&self, spec: &GroupSpec) -> Result<bool> {
        let Some((existing, _)) = self.groups.get(&spec.name) else { return Ok(false) };
        ensure!(existing == spec, "the state file has {existing:?}, but the options give {spec:?}");
        Ok(true)
    }

    pub fn add_group(&mut self, spec: GroupSpec, databases: Vec<Database>) {
        let first_index = self.databases.len() as u32;
        self.databases.extend(databases);
        self.groups.insert(spec.name.clone(), (spec, first_index..self.databases.len() as u32));
    }

    pub fn load(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let dataset: Self = postcard::from_bytes(&bytes)
            .with_context(|| format!("{path:?} is not a state file"))?;
        ensure!(
            !*dataset.is_run_in_progress.lock(),
            "{path:?} is from a run that has not finished, so its databases cannot be checked"
        );
        Ok(dataset)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, postcard::to_vec(self)?)
            .with_context(|| format!("cannot write {path:?}"))
    }
}

pub fn derive_database_seed(seed: u64, name: &str) -> u64 {
    derive_seed(seed, xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skewed_sizes_total_about_one_gigabyte_per_10000_databases() {
        let spec = GroupSpec::new(WORKLOAD_GROUP, 10_000, None);
        let sizes: Vec<_> = (0..10_000)
            .map(|seed| u64::from(spec.choose_row_count(seed)) * MEAN_PAYLOAD_BYTES)
            .collect();
        assert!((900_000_000..1_150_000_000).contains(&sizes.iter().sum::<u64>()));
        assert_eq!(sizes.iter().min(), Some(&MEAN_PAYLOAD_BYTES));
        assert!(sizes.iter().max() > Some(&4_000_000));
    }
}
