//! The choice of a database: Zipf skew over an active set that drifts.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand_distr::{Distribution, Zipf};

use super::content::{SeededRng, derive_seed};

/// The databases form groups, one per node's worth of workload, each with its own skew. Every rank
/// of a group moves on to another database once per `drift_period`, at its own phase. The mapping
/// is a function of time, so threads share no state.
pub struct ActiveSet {
    seed: u64,
    group_count: u32,
    group_size: u32,
    rank_count: u32,
    drift_period: Duration,
    ranks: Zipf<f64>,
}

impl ActiveSet {
    /// `rank_count`, the active set's size per group, must be in `1..=group_size`.
    pub fn new(
        seed: u64,
        group_count: u32,
        group_size: u32,
        rank_count: u32,
        drift_period: Duration,
        zipf_exponent: f64,
    ) -> Result<Self> {
        let ranks = Zipf::new(f64::from(rank_count), zipf_exponent)
            .context("--zipf-exponent is invalid")?;
        Ok(Self { seed, group_count, group_size, rank_count, drift_period, ranks })
    }

    pub fn choose_skewed(&self, rng: &mut SeededRng, time: Duration) -> u32 {
        let rank = self.ranks.sample(rng) as u32 - 1;
        self.get_database(rng.random_range(0..self.group_count), rank, time)
    }

    pub fn list_databases(&self, time: Duration) -> Vec<u32> {
        (0..self.group_count)
            .flat_map(|group| (0..self.rank_count).map(move |rank| (group, rank)))
            .map(|(group, rank)| self.get_database(group, rank, time))
            .collect()
    }

    /// A rank cycles through the databases whose index it equals modulo `rank_count`.
    fn get_database(&self, group: u32, rank: u32, time: Duration) -> u32 {
        let period_us = self.drift_period.as_micros().max(1) as u64;
        let phase_us = derive_seed(self.seed, u64::from(group) << 32 | u64::from(rank)) % period_us;
        let epoch = (time.as_micros() as u64 + phase_us) / period_us;
        let cycle_length = (self.group_size - rank).div_ceil(self.rank_count);
        let position = (epoch % u64::from(cycle_length)) as u32;
        group * self.group_size + position * self.rank_count + rank
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::data::content::create_rng;

    const PERIOD: Duration = Duration::from_secs(100);

    #[test]
    fn active_set_keeps_its_size_and_drifts_gradually() {
        let active_set = ActiveSet::new(1, 2, 1050, 200, PERIOD, 1.0).unwrap();
        let collect = |time| BTreeSet::from_iter(active_set.list_databases(time));
        let (first, later) = (collect(Duration::ZERO), collect(PERIOD / 4));
        assert_eq!((first.len(), later.len()), (400, 400));
        assert!((70..130).contains(&later.difference(&first).count()));
        let visited: BTreeSet<_> = (0..6).flat_map(|epoch| collect(PERIOD * epoch)).collect();
        assert_eq!(visited, (0..2100).collect());
    }

    #[test]
    fn first_rank_receives_its_zipf_share() {
        let active_set = ActiveSet::new(1, 1, 10_000, 2000, PERIOD, 1.0).unwrap();
        let mut rng = create_rng(1, 1);
        let choices = (0..100_000).map(|_| active_set.choose_skewed(&mut rng, Duration::ZERO));
        let count = choices.filter(|&database| database == 0).count();
        // The 2,000th harmonic number is 8.18.
        assert!((11_800..12_700).contains(&count), "{count}");
    }
}
