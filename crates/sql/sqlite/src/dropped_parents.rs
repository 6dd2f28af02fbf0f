//! Keeps the removal of a parent table from committing new orphans, and a rebuild from deleting its children
//! (journal/foreign-key-default.md).
//!
//! By default a drop leaves the child rows unchanged, since it may be a step of a rebuild. They are checked at the
//! COMMIT, or in autocommit mode at the end of the request, whose commits are published together.

use std::collections::BTreeMap;
use std::ptr;
use std::sync::Arc;

use rusqlite::config::DbConfig;
use rusqlite::ffi;

use crate::deferred_keys::hash_bytes;
use crate::lexer::quote_identifier;
use crate::meter::Charge;
use crate::schema_queries::{TableName, convert_name};
use crate::{Connection, Error, MemoryAccount};

/// An entry of a `BTreeMap`, in nodes that are half full.
const BYTES_PER_ORPHAN_KEY: usize = 2 * size_of::<(u64, u64)>();

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Removal {
    Drop,
    /// Under `PRAGMA legacy_alter_table`, the children keep referencing the old name.
    Rename,
}

pub(crate) struct DroppedParent {
    schema: String,
    /// Its name, and those to which a later table of that name was renamed.
    names: Vec<String>,
    /// Whether it was dropped in autocommit mode.
    is_committed: bool,
    children: Children,
    charge: Charge,
}

enum Children {
    Kept {
        /// For the hash of each key value that had no parent before the drop, its number of references. A value
        /// identifies an orphan even if its own table is rebuilt.
        old_orphans: BTreeMap<u64, u64>,
        /// Whether a key had no matching unique index.
        had_mismatch: bool,
    },
    /// Under `PRAGMA foreign_keys = ON`, the drop has run actions on child rows.
    Changed { is_parent_replaced: bool },
}

impl DroppedParent {
    pub fn is_committed(&self) -> bool {
        self.is_committed
    }

    fn has_name(&self, name: &str) -> bool {
        self.names.iter().any(|own_name| own_name.eq_ignore_ascii_case(name))
    }

    fn add_name(&mut self, name: &str) -> Result<(), Error> {
        self.charge.add_bytes(size_of::<Self>() + name.len())?;
        self.names.push(name.to_owned());
        Ok(())
    }
}

impl Connection {
    /// Calls `run_statement`, which drops or renames `table`. See `run_schema_change`.
    pub(crate) fn remove_parent<E: From<Error>>(
        &self,
        table: &TableName,
        removal: Removal,
        is_last_write: impl FnOnce() -> bool,
        run_statement: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(mut parent) = self.inspect_parent(table, removal)? else { return run_statement() };
        if let Children::Changed { .. } = parent.children {
            let initial_count = self.get_total_change_count();
            run_statement()?;
            let mut parents = self.dropped_parents.borrow_mut();
            if self.get_total_change_count() - initial_count > self.get_change_count() {
                parents.push(parent);
            }
            return Ok(());
        }
        if !parent.is_committed || !is_last_write() {
            run_statement()?;
            self.dropped_parents.borrow_mut().push(parent);
            return Ok(());
        }
        // The error of one statement is easier to handle than that of the request.
        parent.is_committed = false;
        self.query("BEGIN", &[])?;
        let result = run_statement().and_then(|()| {
            self.check_parent(&parent)?;
            Ok(self.query("COMMIT", &[]).map(drop)?)
        });
        self.roll_back()?;
        result
    }

    /// Returns `None` if the removal of `table` needs no check.
    fn inspect_parent(
        &self,
        table: &TableName,
        removal: Removal,
    ) -> Result<Option<DroppedParent>, Error> {
        let keeps_children = self.context.with_state(|state| {
            state.has_default_foreign_keys != 0 || state.has_disabled_keys_in_transaction != 0
        });
        let is_legacy = self.handle.db_config(DbConfig::SQLITE_DBCONFIG_LEGACY_ALTER_TABLE)?;
        if !self.handle.db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY)?
            || removal == Removal::Rename && !(is_legacy && keeps_children)
        {
            return Ok(None);
        }
        let Some(schema) = self.find_table_schema(table)? else { return Ok(None) };
        let child_names = self.list_children(&schema, &table.name)?;
        // A table's references to itself disappear with its drop, and outlast its rename.
        let is_dropped =
            |child: &String| removal == Removal::Drop && child.eq_ignore_ascii_case(&table.name);
        if child_names.iter().all(is_dropped) {
            return Ok(None);
        }
        let mut charge = Charge::new(self.context.meter.clone());
        let mut children = Children::Changed { is_parent_replaced: false };
        if keeps_children {
            let mut old_orphans = BTreeMap::new();
            let mismatch = self.visit_orphans(&schema, &table.name, |_, key| {
                *old_orphans.entry(key).or_default() += 1;
                Ok(charge.grow(old_orphans.len() * BYTES_PER_ORPHAN_KEY)?)
            })?;
            children = Children::Kept { old_orphans, had_mismatch: mismatch.is_some() };
        }
        let is_committed = self.is_autocommit();
        let mut parent =
            DroppedParent { schema, names: Vec::new(), is_committed, children, charge };
        parent.add_name(&table.name)?;
        Ok(Some(parent))
    }

    /// Call it after the table `name` has been renamed. Its children now reference `new_name`.
    pub(crate) fn rename_dropped_parents(&self, name: &str, new_name: &str) -> Result<(), Error> {
        for parent in &mut *self.dropped_parents.borrow_mut() {
            let (has_old_name, has_new_name) = (parent.has_name(name), parent.has_name(new_name));
            match &mut parent.children {
                Children::Changed { is_parent_replaced } => *is_parent_replaced |= has_new_name,
                // The rename has taken effect, so its record must not fail.
                Children::Kept { .. } if has_old_name && !has_new_name => {
                    self.run_without_limits(|| parent.add_name(new_name))?;
                }
                Children::Kept { .. } => {}
            }
        }
        Ok(())
    }

    /// Checks the drops of the open transaction, before its commit.
    pub(crate) fn check_uncommitted_drops(&self) -> Result<(), Error> {
        let parents = self.dropped_parents.take();
        let mut uncommitted_parents = parents.iter().filter(|parent| !parent.is_committed);
        let result = uncommitted_parents.try_for_each(|parent| self.check_parent(parent));
        self.dropped_parents.replace(parents);
        result
    }

    /// Checks the drops of the open transaction now instead of at its commit.
    pub fn complete_uncommitted_drops(&self) -> Result<(), Error> {
        self.check_uncommitted_drops()?;
        self.dropped_parents.borrow_mut().retain(DroppedParent::is_committed);
        Ok(())
    }

    /// Call it before `take_changes`, and after an error drop the connection. `account` is that of the connection.
    pub fn check_committed_drops(&self, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        let parents: Vec<_> = self
            .dropped_parents
            .borrow_mut()
            .extract_if(.., |parent| parent.is_committed)
            .collect();
        if parents.is_empty() {
            return Ok(());
        }
        // The open transaction may never commit.
        let committed_state =
            self.is_writing().then(|| self.open_initial_state(account)).transpose()?;
        let connection = committed_state.as_ref().unwrap_or(self);
        parents.iter().try_for_each(|parent| connection.check_parent(parent))
    }

    fn check_parent(&self, parent: &DroppedParent) -> Result<(), Error> {
        let create_error = |problem: String| {
            Error::new(ffi::SQLITE_CONSTRAINT, format!("FOREIGN KEY constraint failed: {problem}"))
        };
        let (old_orphans, had_mismatch) = match &parent.children {
            Children::Kept { old_orphans, had_mismatch } => (old_orphans, had_mismatch),
            Children::Changed { is_parent_replaced: false } => return Ok(()),
            Children::Changed { is_parent_replaced: true } => {
                let name = &parent.names[0];
                return Err(create_error(format!(
                    "the rebuild of {name} would delete or change its child rows, since DROP TABLE runs their \
                     actions under PRAGMA foreign_keys = ON; send PRAGMA foreign_keys = OFF \
                     before the drop to keep them, or DELETE FROM {name} to run the actions"
                )));
            }
        };
        for name in &parent.names {
            let mut reference_counts = BTreeMap::<u64, u64>::new();
            let mismatch = self.visit_orphans(&parent.schema, name, |child, key| {
                let count = reference_counts.entry(key).or_default();
                *count += 1;
                if old_orphans.get(&key).is_some_and(|old_count| *count <= *old_count) {
                    return Ok(());
                }
                Err(create_error(format!(
                    "the removal of {name} would leave rows of {child} without a parent; first drop {child} or \
                     DELETE FROM {name}, or rebuild {name} with the same keys in one transaction"
                )))
            })?;
            if let Some(problem) = mismatch.filter(|_| !had_mismatch) {
                return Err(create_error(format!(
                    "the new table {name} lacks the primary key or unique index that its children reference ({problem})"
                )));
            }
        }
        Ok(())
    }

    /// Calls `visit_orphan` with the child table and the hash of the key of each reference to `parent` that has no row.
    /// Returns the error of a child with rows that it could not check, because its key has no matching unique index.
    fn visit_orphans(
        &self,
        schema: &str,
        parent: &str,
        mut visit_orphan: impl FnMut(&str, u64) -> Result<(), Error>,
    ) -> Result<Option<String>, Error> {
        let (parent_name, mut mismatch) = (convert_name(parent), None);
        for child in self.list_children(schema, parent)? {
            let quoted_child = quote_identifier(&child);
            let sql = format!("PRAGMA {schema}.foreign_key_check({quoted_child})");
            self.context.with_state(|state| state.checked_parent = parent_name.as_ptr());
            let result = self
                .run_foreign_key_check(&sql, |_, record| visit_orphan(&child, hash_bytes(record)));
            self.context.with_state(|state| state.checked_parent = ptr::null());
            match result {
                Err(Error::Sqlite { message, .. })
                    if message.starts_with("foreign key mismatch") =>
                {
                    let find_row = format!("SELECT 1 FROM {schema}.{quoted_child} LIMIT 1");
                    if !self.query(&find_row, &[])?.is_empty() {
                        mismatch = Some(message);
                    }
                }
                result => result?,
            }
        }
        Ok(mismatch)
    }
}
