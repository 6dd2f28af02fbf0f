//! Corrects SQLite's count of deferred foreign key violations, which decides whether a transaction commits.
//!
//! By default, dropping or renaming a parent table ignores foreign keys, and so adds and removes violations
//! without counting them (journal/foreign-key-default.md).

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use rusqlite::config::DbConfig;
use rusqlite::types::Value;

use crate::authorizer::Mode;
use crate::dropped_parents::DroppedParent;
use crate::lexer::{Lexer, quote_identifier};
use crate::meter::Charge;
use crate::renames::NameIds;
use crate::reuse::Reuse;
use crate::schema_queries::convert_name;
use crate::statement::{RawStatement, Statement};
use crate::{Connection, Error, MemoryAccount, Schema, extension};

/// A violation's schema, tables, columns, rowid and values. Root page and rowid would not suffice, since SQLite reuses both.
type Identity = Box<[u8]>;

struct Violations {
    /// Sorted.
    identities: Vec<Identity>,
    charge: Charge,
}

/// The foreign key violations of one table.
pub struct TableViolations {
    /// The sorted hashes of their identities, since the drop of a parent can leave millions.
    hashes: Vec<u64>,
    charge: Charge,
}

impl TableViolations {
    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let mut other_hashes = other.hashes.iter();
        self.hashes.iter().all(|hash| other_hashes.any(|other_hash| other_hash == hash))
    }
}

impl Connection {
    /// Call it before `sql`, which is a COMMIT or a RELEASE. `account` is that of the connection. If the transaction's
    /// drops fail their check, it is rolled back.
    pub fn check_commit(&self, sql: &str, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        self.recount_deferred_violations(account)?;
        // SQLite itself fails a commit with deferred violations.
        if self.dropped_parents.borrow().is_empty()
            || self.has_violations()
            || !self.would_commit(sql)
        {
            return Ok(());
        }
        self.check_uncommitted_drops().or_else(|error| self.roll_back().and(Err(error)))
    }

    /// Returns whether `sql`, a COMMIT or a RELEASE, would end the open transaction.
    pub fn would_commit(&self, sql: &str) -> bool {
        let mut lexer = Lexer::new(sql);
        if !lexer.accept(&["RELEASE"]) {
            return true;
        }
        lexer.take_while(|token| !token.is(";")).last().is_some_and(|token| {
            let name = convert_name(&token.get_name());
            // SAFETY: The handle is open, and `name` is a C string.
            unsafe {
                extension::flotilla_is_outermost_savepoint(self.get_handle(), name.as_ptr()) != 0
            }
        })
    }

    fn recount_deferred_violations(&self, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        let (has_skipped_keys, has_counted_violations) = self.context.with_state(|state| {
            (state.has_skipped_foreign_keys != 0, state.has_counted_violations != 0)
        });
        if self.is_autocommit() || !has_skipped_keys {
            return Ok(());
        }
        // By itself, neither a missing parent table nor a key without a matching unique index counts.
        let violations = self.list_violations(!has_counted_violations)?;
        let count = self.count_new_violations(violations, account)?;
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_set_violation_count(self.get_handle(), count) };
        Ok(())
    }

    /// Returns whether SQLite's count of deferred violations would fail a commit.
    fn has_violations(&self) -> bool {
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_has_violations(self.get_handle()) != 0 }
    }

    /// Call it before editing the definition of a key or its columns.
    pub fn invalidate_violation_count(&self) {
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_invalidate_violation_count(self.get_handle()) };
    }

    /// Checks the immediate and the deferred keys of `table_name` in the main schema.
    pub fn list_table_violations(&self, table_name: &str) -> Result<TableViolations, Error> {
        self.verify_schema()?;
        let mut violations =
            TableViolations { hashes: Vec::new(), charge: Charge::new(self.context.meter.clone()) };
        let sql = format!("PRAGMA main.foreign_key_check({})", quote_identifier(table_name));
        self.visit_violations(&sql, "main", &NameIds::default(), |identity| {
            violations.charge.add_bytes(2 * size_of::<u64>())?;
            violations.hashes.push(hash_bytes(&identity));
            Ok(())
        })?;
        violations.hashes.sort_unstable();
        Ok(violations)
    }

    /// Calls `visit_identity` for each row of `sql`, which is a `PRAGMA foreign_key_check` in `schema`.
    fn visit_violations(
        &self,
        sql: &str,
        schema: &str,
        name_ids: &NameIds,
        mut visit_identity: impl FnMut(Identity) -> Result<(), Error>,
    ) -> Result<(), Error> {
        // The names and the identity's prefix for each violated key of the current table.
        let mut prefixes: Vec<([Vec<u8>; 3], Vec<u8>)> = Vec::new();
        self.run_foreign_key_check(sql, |names, record| {
            let index = prefixes.iter().position(|(key_names, _)| *key_names == names);
            let index = index.unwrap_or_else(|| {
                prefixes.retain(|([child, ..], _)| child == names[0]);
                prefixes.push((names.map(Vec::from), build_prefix(schema, names, name_ids)));
                prefixes.len() - 1
            });
            visit_identity([&prefixes[index].1, record].concat().into())
        })
    }

    /// Calls `visit_row` with the names of the child, the parent and the columns of each violation, and its record.
    pub(crate) fn run_foreign_key_check(
        &self,
        sql: &str,
        mut visit_row: impl FnMut([&[u8]; 3], &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut run_check = || {
            let mut statement = Statement::new(self, RawStatement::prepare(self, sql)?, None);
            while statement.step()? {
                // The row is that of `flotillaIdentifyViolation`.
                let get_bytes = |index| {
                    Ok::<_, Error>(
                        statement.get_value(index)?.as_bytes().expect("a name or a record"),
                    )
                };
                visit_row([get_bytes(0)?, get_bytes(2)?, get_bytes(3)?], get_bytes(1)?)?;
            }
            Ok(())
        };
        self.context.with_state(|state| state.identifies_violations = 1);
        let result = run_check();
        self.context.with_state(|state| state.identifies_violations = 0);
        result
    }

    fn list_violations(&self, omits_unresolved_keys: bool) -> Result<Violations, Error> {
        let schemas = self.query("PRAGMA database_list", &[])?;
        let mut violations =
            Violations { identities: Vec::new(), charge: Charge::new(self.context.meter.clone()) };
        let name_ids = NameIds::from_renames(&self.renames.borrow());
        let mut read_identities = || -> Result<(), Error> {
            let mut size_bytes = 0;
            for schema in &schemas {
                let Value::Text(name) = &schema[1] else { unreachable!("a schema has a name") };
                let sql = format!("PRAGMA {name}.foreign_key_check");
                self.visit_violations(&sql, name, &name_ids, |identity| {
                    size_bytes += identity.len() + 2 * size_of::<Identity>();
                    violations.charge.grow(size_bytes)?;
                    violations.identities.push(identity);
                    Ok(())
                })?;
            }
            Ok(())
        };
        self.context.with_state(|state| {
            state.is_recounting_violations = 1;
            state.omits_unresolved_keys = omits_unresolved_keys.into();
        });
        let result = read_identities();
        self.context.with_state(|state| state.is_recounting_violations = 0);
        result?;
        violations.identities.sort_unstable();
        Ok(violations)
    }

    /// Counts those of `violations` that do not precede the open transaction.
    fn count_new_violations(
        &self,
        violations: Violations,
        account: &Arc<MemoryAccount>,
    ) -> Result<i64, Error> {
        if violations.identities.is_empty() {
            return Ok(0);
        }
        // Without its table, a parent row may only have been missing between two steps of a rebuild.
        let old_violations = self.open_initial_state(account)?.list_violations(true)?;
        let mut old_identities = old_violations.identities.iter().peekable();
        let is_new = |identity: &&Identity| {
            while old_identities.next_if(|old_identity| old_identity < identity).is_some() {}
            old_identities.next_if_eq(identity).is_none()
        };
        Ok(violations.identities.iter().filter(is_new).count() as i64)
    }

    /// Opens a connection on the state before the open transaction, which defers the same keys.
    pub(crate) fn open_initial_state(&self, account: &Arc<MemoryAccount>) -> Result<Self, Error> {
        let runtime = self.context.runtime.borrow().clone();
        let page_size = self.context.file.borrow().get_page_size();
        let snapshot = self.context.file.borrow().create_committed_snapshot()?;
        let schema = Arc::new(Schema::read(&*snapshot, &|| runtime.yield_blocking())?);
        let connection =
            Self::open(runtime, account, page_size, snapshot, schema, self.context.deadline.get())?;
        connection.query("BEGIN", &[])?;
        connection.renames.replace(self.renames.borrow().clone());
        if self.context.with_state(|state| state.has_kept_violations != 0)
            || self.query("PRAGMA defer_foreign_keys", &[])? == [[Value::Integer(1)]]
        {
            connection.query("PRAGMA defer_foreign_keys = ON", &[])?;
        }
        Ok(connection)
    }

    /// Until the open transaction ends, treats each foreign key as deferred and without an action.
    pub fn replace_foreign_key_actions(&self) -> Result<(), Error> {
        self.context.restrict_reuse(Reuse::Never);
        // SQLite resets it with the transaction, so the stream need not keep its connection.
        self.run_in_mode(Mode::Privileged, || self.query("PRAGMA defer_foreign_keys = ON", &[]))?;
        self.context.with_state(|state| state.omits_foreign_key_actions = 1);
        self.statements.borrow_mut().clear();
        Ok(())
    }

    /// Lets later statements run foreign key actions again. The keys stay deferred.
    pub fn restore_foreign_key_actions(&self) {
        if self.context.with_state(|state| std::mem::take(&mut state.omits_foreign_key_actions))
            != 0
        {
            self.statements.borrow_mut().clear();
        }
    }

    /// Call it before each statement. It discards what an ended transaction has left, including its `SUSPEND`.
    pub(crate) fn reset_foreign_key_state(&self) -> Result<(), Error> {
        if !self.is_autocommit() {
            return Ok(());
        }
        self.renames.take();
        self.restore_foreign_key_actions();
        self.dropped_parents.borrow_mut().retain(DroppedParent::is_committed);
        let initial_foreign_keys = self.context.with_state(|state| {
            (state.has_skipped_foreign_keys, state.has_kept_violations) = (0, 0);
            state.has_disabled_keys_in_transaction = 0;
            std::mem::take(&mut state.initial_foreign_keys)
        });
        if initial_foreign_keys != 0 {
            self.handle
                .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, initial_foreign_keys > 0)?;
            self.context.authorizer.borrow_mut().has_changed_settings = true;
        }
        Ok(())
    }
}

/// Builds the part of an `Identity` that all violations of one key share.
fn build_prefix(schema: &str, names: [&[u8]; 3], name_ids: &NameIds) -> Vec<u8> {
    let [child, parent, columns] = names.map(String::from_utf8_lossy);
    let child_id = name_ids.get_table_id(&child);
    let mut prefix = Vec::from(schema);
    prefix.extend(child_id.to_le_bytes());
    prefix.extend(name_ids.get_table_id(&parent).to_le_bytes());
    for column in Lexer::new(&columns).filter(|token| !token.is(",")) {
        prefix.extend(name_ids.get_column_id(child_id, &column.get_name()).to_le_bytes());
    }
    prefix
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}
