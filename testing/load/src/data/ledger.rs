//! The record of one database's commits, and the checks of its rows against that record.
//!
//! Commits to a database overlap, so their order is unknown. Updates therefore commute: each adds 1
//! to the row's `version` and a term of its own to `history`. Those two columns show which updates
//! were applied, even after later ones have overwritten the payload.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::content::{Payload, SeededRng, WriteKey};

/// With more updates of unknown outcome on a row, some subset would match any `history` by chance.
const MAX_SUBSET_SEARCH_TERMS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Applied,
    NotApplied,
    Unknown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Update {
    pub row: u32,
    pub write_number: u32,
}

/// The writes of one transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    pub inserted_rows: Range<u32>,
    pub updates: Vec<Update>,
}

impl Commit {
    /// A commit that both inserts and updates also inserts an event that links its first row of each kind.
    pub fn get_event_target(&self) -> Option<u32> {
        self.updates.first().filter(|_| !self.inserted_rows.is_empty()).map(|update| update.row)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExpectedRow {
    insert_effect: Effect,
    event_target: Option<u32>,
    issued_update_count: u32,
    acknowledged_update_count: u32,
    acknowledged_history: u64,
}

/// A row as a query returned it, after its payload was checked.
#[derive(Clone, Copy, Debug)]
pub struct ObservedRow {
    pub version: u64,
    pub history: u64,
    pub write_number: u32,
    pub event_target: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    seed: u64,
    rows: Vec<ExpectedRow>,
    last_acknowledged_row: u32,
    unknown_commits: Vec<Commit>,
    pub acknowledged_commit_count: u64,
    /// The names of the indexes that acknowledged migrations have created.
    pub added_indexes: Vec<String>,
    /// Makes the outcome of each further acknowledged commit unknown, as before the loss of the main bucket.
    #[serde(skip)]
    pub may_lose_commits: bool,
}

impl Ledger {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            rows: Vec::new(),
            last_acknowledged_row: 0,
            unknown_commits: Vec::new(),
            acknowledged_commit_count: 0,
            added_indexes: Vec::new(),
            may_lose_commits: false,
        }
    }

    pub fn get_row_count(&self) -> u32 {
        self.rows.len() as u32
    }

    pub fn get_row(&self, row: u32) -> ExpectedRow {
        self.rows[row as usize]
    }

    pub fn get_last_acknowledged_row(&self) -> u32 {
        self.last_acknowledged_row
    }

    pub fn has_unknown_commits(&self) -> bool {
        !self.unknown_commits.is_empty()
    }

    /// Maps `random_value` to a row whose insert was acknowledged. Set-up acknowledges row 0.
    pub fn choose_existing_row(&self, random_value: u32) -> u32 {
        let candidate = random_value % self.get_row_count();
        let exists = |row: &u32| self.get_row(*row).insert_effect == Effect::Applied;
        (0..=candidate).rev().find(exists).expect("row 0 must be acknowledged")
    }

    /// Begins a commit whose updates go to random existing rows.
    pub fn begin_random_commit(
        &mut self,
        insert_count: u32,
        update_count: u32,
        rng: &mut SeededRng,
    ) -> Commit {
        let rows: Vec<_> =
            (0..update_count).map(|_| self.choose_existing_row(rng.next_u32())).collect();
        self.begin_commit(insert_count, &rows)
    }

    /// Reserves a commit's rows and write numbers. `finish_commit` must follow.
    pub fn begin_commit(&mut self, insert_count: u32, updated_rows: &[u32]) -> Commit {
        let updates = updated_rows.iter().map(|&row| {
            self.rows[row as usize].issued_update_count += 1;
            Update { row, write_number: self.rows[row as usize].issued_update_count }
        });
        let updates = updates.collect();
        let first_row = self.get_row_count();
        let commit = Commit { inserted_rows: first_row..first_row + insert_count, updates };
        let new_row = ExpectedRow {
            insert_effect: Effect::Unknown,
            event_target: None,
            issued_update_count: 0,
            acknowledged_update_count: 0,
            acknowledged_history: 0,
        };
        self.rows.resize(commit.inserted_rows.end as usize, new_row);
        if let Some(row) = self.rows.get_mut(first_row as usize) {
            row.event_target = commit.get_event_target();
        }
        commit
    }

    pub fn finish_commit(&mut self, commit: Commit, effect: Effect) {
        let effect = match effect {
            Effect::Applied if self.may_lose_commits => Effect::Unknown,
            effect => effect,
        };
        for row in commit.inserted_rows.clone() {
            self.rows[row as usize].insert_effect = effect;
        }
        match effect {
            Effect::Applied => {
                self.acknowledged_commit_count += 1;
                for &update in &commit.updates {
                    let term = self.get_history_term(update);
                    let row = &mut self.rows[update.row as usize];
                    row.acknowledged_update_count += 1;
                    row.acknowledged_history += term;
                }
                let last_update = commit.updates.last().map(|update| update.row);
                if let Some(row) = last_update.or(commit.inserted_rows.clone().next_back()) {
                    self.last_acknowledged_row = row;
                }
            }
            Effect::Unknown => self.unknown_commits.push(commit),
            Effect::NotApplied => {}
        }
    }

    fn get_history_term(&self, update: Update) -> u64 {
        WriteKey::new(self.seed, update.row, update.write_number).get_history_term()
    }

    /// Checks a concurrent read of `row`, given the row's entry when the read was sent.
    pub fn check_read(
        &self,
        row: u32,
        at_send: ExpectedRow,
        observed: Option<ObservedRow>,
    ) -> Result<()> {
        let Some(observed) = observed else { bail!("acknowledged row {row} is missing") };
        let minimum = u64::from(at_send.acknowledged_update_count);
        let maximum = u64::from(self.get_row(row).issued_update_count);
        ensure!(
            (minimum..=maximum).contains(&observed.version),
            "row {row} has version {}, expected {minimum} to {maximum}",
            observed.version
        );
        ensure!(
            observed.version > minimum || observed.history == at_send.acknowledged_history,
            "row {row} lacks an update that was acknowledged before the read"
        );
        Ok(())
    }

    /// Checks all rows of the idle database. Returns the number of rows with so many updates of
    /// unknown outcome that only their count could be checked.
    pub fn check_rows(&self, observed: &BTreeMap<u32, ObservedRow>) -> Result<u64> {
        if let Some((row, _)) = observed.range(self.get_row_count()..).next() {
            bail!("row {row} exists but was never sent");
        }
        let mut rows = self.rows.clone();
        let mut optional_terms: BTreeMap<u32, Vec<u64>> = BTreeMap::new();
        for commit in &self.unknown_commits {
            // The first inserted row decides the outcome of all of the commit's writes.
            let first_row = commit.inserted_rows.clone().next();
            let is_applied = first_row.map(|row| observed.contains_key(&row));
            for row in commit.inserted_rows.clone() {
                rows[row as usize].insert_effect =
                    if is_applied == Some(true) { Effect::Applied } else { Effect::NotApplied };
            }
            for &update in &commit.updates {
                let term = self.get_history_term(update);
                match is_applied {
                    Some(true) => {
                        rows[update.row as usize].acknowledged_update_count += 1;
                        rows[update.row as usize].acknowledged_history += term;
                    }
                    Some(false) => {}
                    None => optional_terms.entry(update.row).or_default().push(term),
                }
            }
        }
        let mut partly_checked_count = 0;
        for (row, expected) in (0..).zip(&rows) {
            let terms = optional_terms.get(&row).map_or(&[][..], Vec::as_slice);
            partly_checked_count += u64::from(terms.len() > MAX_SUBSET_SEARCH_TERMS);
            match (expected.insert_effect, observed.get(&row)) {
                (Effect::Applied, Some(observed)) => check_row(row, expected, observed, terms)?,
                (Effect::Applied, None) => bail!("committed row {row} is missing"),
                (_, Some(_)) => bail!("row {row} exists, but its commit was not applied"),
                (_, None) => {}
            }
        }
        Ok(partly_checked_count)
    }
}

fn check_row(
    row: u32,
    expected: &ExpectedRow,
    observed: &ObservedRow,
    optional_terms: &[u64],
) -> Result<()> {
    ensure!(
        observed.event_target == expected.event_target,
        "the event of row {row} refers to {:?}, expected {:?}",
        observed.event_target,
        expected.event_target
    );
    let minimum = u64::from(expected.acknowledged_update_count);
    let maximum = minimum + optional_terms.len() as u64;
    ensure!(
        (minimum..=maximum).contains(&observed.version),
        "row {row} has version {}, expected {minimum} to {maximum}",
        observed.version
    );
    ensure!(
        (observed.version == 0) == (observed.write_number == 0)
            && observed.write_number <= expected.issued_update_count,
        "row {row} has version {} and the payload of write {}",
        observed.version,
        observed.write_number
    );
    let has_valid_history =
        observed.history.checked_sub(expected.acknowledged_history).is_some_and(|sum| {
            optional_terms.len() > MAX_SUBSET_SEARCH_TERMS
                || has_subset(optional_terms, observed.version - minimum, sum)
        });
    ensure!(has_valid_history, "the history of row {row} is not the sum of its committed updates");
    Ok(())
}

/// Returns whether `count` of the `terms` add up to `sum`.
fn has_subset(terms: &[u64], count: u64, sum: u64) -> bool {
    match terms.split_first() {
        _ if count == 0 => sum == 0,
        None => false,
        Some((&term, rest)) => {
            (term <= sum && has_subset(rest, count - 1, sum - term)) || has_subset(rest, count, sum)
        }
    }
}

/// Checks that `tag` and `payload` are those of the write `key` with the given `size`.
pub fn check_content(key: WriteKey, size: u32, tag: u64, payload: &Payload) -> Result<()> {
    ensure!(tag == key.get_tag(size), "tag {tag} does not match the write number and size {size}");
    let is_equal = match (payload, &key.generate_payload(size)) {
        // Hrana permits base64 with and without padding.
        (Payload::Blob(observed), Payload::Blob(expected)) => {
            observed.trim_end_matches('=') == expected.trim_end_matches('=')
        }
        (observed, expected) => observed == expected,
    };
    ensure!(is_equal, "the payload differs from the one that was sent");
    Ok(())
}

#[cfg(test)]
#[path = "ledger_tests.rs"]
mod tests;
