//! Gives a table or a column one id under all the names that a transaction has given it, for `deferred_keys`.
//!
//! A rename makes two names equivalent in both directions. So a rollback to a savepoint needs no undoing, and a rebuild
//! can rename either its old or its new table.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};

use crate::Connection;

/// Bounds the memory. After further renames, an older orphan counts as new.
const MAX_RENAMES: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) enum Rename {
    Table { names: [u64; 2] },
    Column { table: u64, names: [u64; 2] },
}

/// Maps an id to the one that represents its equivalents.
#[derive(Default)]
pub(crate) struct NameIds(BTreeMap<u64, u64>);

impl Connection {
    /// Call it after `table` has got the name `new_name`.
    pub(crate) fn record_table_rename(&self, table: &str, new_name: &str) {
        self.record_rename(Rename::Table { names: [table, new_name].map(hash_name) });
    }

    pub(crate) fn record_column_rename(&self, table: &str, names: [&str; 2]) {
        self.record_rename(Rename::Column { table: hash_name(table), names: names.map(hash_name) });
    }

    fn record_rename(&self, rename: Rename) {
        let mut renames = self.renames.borrow_mut();
        if !self.is_autocommit() && renames.len() < MAX_RENAMES {
            renames.push(rename);
        }
    }
}

impl NameIds {
    pub fn from_renames(renames: &[Rename]) -> Self {
        let mut ids = Self::default();
        for &rename in renames {
            if let Rename::Table { names } = rename {
                ids.merge_ids(names.map(|name| ids.resolve_id(name)));
            }
        }
        for &rename in renames {
            if let Rename::Column { table, names } = rename {
                ids.merge_ids(names.map(|name| ids.resolve_column(ids.resolve_id(table), name)));
            }
        }
        ids
    }

    pub fn get_table_id(&self, name: &str) -> u64 {
        self.resolve_id(hash_name(name))
    }

    pub fn get_column_id(&self, table_id: u64, name: &str) -> u64 {
        self.resolve_column(table_id, hash_name(name))
    }

    fn resolve_column(&self, table_id: u64, name: u64) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(table_id);
        hasher.write_u64(name);
        self.resolve_id(hasher.finish())
    }

    fn resolve_id(&self, id: u64) -> u64 {
        self.0.get(&id).copied().unwrap_or(id)
    }

    fn merge_ids(&mut self, [old_id, new_id]: [u64; 2]) {
        self.0.values_mut().filter(|id| **id == new_id).for_each(|id| *id = old_id);
        self.0.insert(new_id, old_id);
    }
}

fn hash_name(name: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    name.bytes().for_each(|byte| hasher.write_u8(byte.to_ascii_lowercase()));
    hasher.finish()
}
