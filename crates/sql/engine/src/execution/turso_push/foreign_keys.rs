//! Completes the foreign key actions that a push lacks, without running those that the replica has not run.
//!
//! The replica's keys may be off, a batch may end between a parent and its children, and before version 0.8 the
//! client loses some rows of its actions.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use flotilla_hrana::{BatchStep, Value as Argument};
use flotilla_sqlite::lexer::quote_identifier;
use flotilla_sqlite::{ColumnComparison, Connection, Value, ValueRef};

use super::row_change::RowChange;
use super::{get_text, refuse_push};
use crate::execution::failure::Failure;

const LIST_KEY_COLUMNS: &str = r#"
    SELECT child.name, key.id, key."table", key.on_delete, key.on_update, key."from",
        coalesce(key."to", (SELECT name FROM pragma_table_info(key."table", 'main') WHERE pk = key.seq + 1)),
        (SELECT dflt_value FROM pragma_table_info(child.name, 'main') WHERE name = key."from" COLLATE NOCASE)
    FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main') AS key
    WHERE child.type = 'table' AND instr(upper(child.sql), 'REFERENCES')
    ORDER BY child.name, key.id, key.seq"#;
const LIST_PRIMARY_KEY: &str = "SELECT name FROM pragma_table_info(?, 'main') WHERE pk > 0";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ForeignKey {
    child: String,
    parent: String,
    on_delete: Option<Action>,
    on_update: Option<Action>,
    columns: Vec<KeyColumn>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct KeyColumn {
    child: String,
    parent: String,
    default_sql: Option<String>,
}

/// The referenced values of a parent row that a step has deleted or updated.
struct Removal {
    key: Rc<ForeignKey>,
    action: Action,
    step_index: usize,
    old_values: Vec<Value>,
    /// `None` for a DELETE.
    new_values: Option<Vec<Value>>,
    /// Whether the row had children, and the client may have lost their changes.
    may_lack_changes: bool,
    /// Whether the push lacks the row's own DELETE, so that the number of lost changes has no known bound.
    is_inferred: bool,
}

#[derive(Default)]
pub(super) struct ForeignKeyActions {
    /// `None` until a step needs them.
    keys: Option<Vec<Rc<ForeignKey>>>,
    removals: Vec<Removal>,
    /// How many of `removals` `run_lost_actions` has examined.
    examined_count: usize,
    /// The referenced values of the rows whose cascaded DELETE the client may have lost.
    descendant_keys: BTreeSet<(Rc<ForeignKey>, String)>,
}

impl ForeignKeyActions {
    pub fn invalidate_schema(&mut self) {
        self.keys = None;
    }

    /// Call it before the step that runs `change`, which is an UPDATE or a DELETE.
    pub fn record_removals(
        &mut self,
        connection: &Connection,
        step_index: usize,
        change: &RowChange,
        arguments: &[Argument],
    ) -> Result<(), Failure> {
        let assigned_count = change.assigned_columns.len();
        if arguments.len() != assigned_count + change.key.len() {
            return Ok(());
        }
        let is_delete = assigned_count == 0;
        let find_assignment = |column: &KeyColumn| {
            let mut names = change.assigned_columns.iter();
            names.position(|name| name.eq_ignore_ascii_case(&column.parent))
        };
        let keys = load_keys(&mut self.keys, connection)?;
        for key in keys.iter().filter(|key| key.parent.eq_ignore_ascii_case(&change.table)) {
            let Some(action) = (if is_delete { key.on_delete } else { key.on_update }) else {
                continue;
            };
            let assignments = Vec::from_iter(key.columns.iter().map(find_assignment));
            let mut conditions =
                Vec::from_iter(change.key.iter().enumerate().map(|(index, term)| {
                    let column = quote_identifier(term.column.as_deref().unwrap_or("rowid"));
                    format!("{column} IS ?{}", assigned_count + index + 1)
                }));
            if !is_delete {
                let differences =
                    key.columns.iter().zip(&assignments).filter_map(|(column, index)| {
                        Some(format!(
                            "{} IS NOT ?{}",
                            quote_identifier(&column.parent),
                            (*index)? + 1
                        ))
                    });
                let differences = Vec::from_iter(differences);
                if differences.is_empty() {
                    continue;
                }
                conditions.push(format!("({})", differences.join(" OR ")));
            }
            let sql = format!(
                "SELECT {} FROM main.{} WHERE {} LIMIT 1",
                key.join_columns(", ", |_, column| quote_identifier(&column.parent)),
                quote_identifier(&key.parent),
                conditions.join(" AND "),
            );
            let values = Vec::from_iter(arguments.iter().map(convert_argument));
            let Some(old_values) = query(connection, &sql, &values)?.pop() else { continue };
            let new_values = (!is_delete).then(|| {
                let columns = assignments.iter().zip(&old_values);
                columns
                    .map(|(index, old)| index.map_or(old, |index| &values[index]).clone())
                    .collect()
            });
            // Version 0.8, which loses no change, compares with IS.
            let may_lack_changes = change.key.iter().any(|term| !term.matches_null)
                && !key.list_children(connection, &old_values, "1", 1)?.is_empty();
            if may_lack_changes && is_delete && action == Action::Cascade {
                collect_descendant_keys(
                    connection,
                    keys,
                    key,
                    &old_values,
                    &mut self.descendant_keys,
                )?;
            }
            self.removals.push(Removal {
                key: key.clone(),
                action,
                step_index,
                old_values,
                new_values,
                may_lack_changes,
                is_inferred: false,
            });
        }
        Ok(())
    }

    /// Call it after that step. Its arguments lack the parent's affinity, which the children's new values need.
    pub fn load_stored_keys(
        &mut self,
        connection: &Connection,
        step_index: usize,
    ) -> Result<(), Failure> {
        let removals = self.removals.iter_mut().rev();
        for Removal { key, new_values, .. } in
            removals.take_while(|removal| removal.step_index == step_index)
        {
            let Some(values) = new_values else { continue };
            let sql = format!(
                "SELECT {} FROM main.{} WHERE {}",
                key.join_columns(", ", |_, column| quote_identifier(&column.parent)),
                quote_identifier(&key.parent),
                key.join_columns(" AND ", |index, column| {
                    format!("{} = ?{}", quote_identifier(&column.parent), index + 1)
                }),
            );
            if let Some(stored_values) = query(connection, &sql, values)?.pop() {
                *values = stored_values;
            }
        }
        Ok(())
    }

    /// Call it before the step that runs the INSERT `change`, which would overwrite a row whose DELETE is lost.
    pub fn record_reused_descendants(
        &mut self,
        connection: &Connection,
        step_index: usize,
        change: &RowChange,
        arguments: &[Argument],
    ) -> Result<(), Failure> {
        if self.descendant_keys.is_empty() {
            return Ok(());
        }
        let keys = load_keys(&mut self.keys, connection)?;
        for key in keys.iter().filter(|key| key.parent.eq_ignore_ascii_case(&change.table)) {
            let values = key.columns.iter().map(|column| {
                let mut names = change.assigned_columns.iter();
                let index = names.position(|name| name.eq_ignore_ascii_case(&column.parent))?;
                arguments.get(index).map(convert_argument)
            });
            let (Some(action), Some(old_values)) =
                (key.on_delete, values.collect::<Option<Vec<_>>>())
            else {
                continue;
            };
            if self.descendant_keys.remove(&(key.clone(), format_values(&old_values)))
                && !key.list_children(connection, &old_values, "1", 1)?.is_empty()
            {
                self.removals.push(Removal {
                    key: key.clone(),
                    action,
                    step_index,
                    old_values,
                    new_values: None,
                    may_lack_changes: true,
                    is_inferred: true,
                });
            }
        }
        Ok(())
    }

    /// Runs the actions of absent keys whose changes the client may have lost.
    pub fn run_lost_actions(&mut self, connection: &Connection) -> Result<(), Failure> {
        let start = std::mem::replace(&mut self.examined_count, self.removals.len());
        let keys = load_keys(&mut self.keys, connection)?;
        let removals = Vec::from_iter(self.removals[start..].iter().filter(|removal| {
            removal.may_lack_changes && keys.binary_search(&removal.key).is_ok()
        }));
        if removals.is_empty() {
            return Ok(());
        }
        connection.restore_foreign_key_actions();
        removals.iter().try_for_each(|removal| removal.run_action_on_orphans(connection))?;
        Ok(connection.replace_foreign_key_actions()?)
    }

    /// Call it before the COMMIT of the push `steps`.
    pub fn complete_actions(
        &mut self,
        connection: &Connection,
        steps: &[BatchStep],
    ) -> Result<(), Failure> {
        if self.removals.is_empty() {
            return Ok(());
        }
        let keys = load_keys(&mut self.keys, connection)?;
        self.removals.retain(|removal| keys.binary_search(&removal.key).is_ok());
        connection.restore_foreign_key_actions();
        self.removals.iter().try_for_each(|removal| removal.run_action_on_orphans(connection))?;
        self.check_reused_keys(connection, steps)
    }

    /// If a removed key exists again, its children are either those of a replica whose keys are off, or lost changes.
    fn check_reused_keys(
        &self,
        connection: &Connection,
        steps: &[BatchStep],
    ) -> Result<(), Failure> {
        let mut removals_by_key = BTreeMap::<_, BTreeMap<_, _>>::new();
        for removal in self.removals.iter().filter(|removal| removal.may_lack_changes) {
            let last_removals = removals_by_key.entry(&removal.key).or_default();
            last_removals.insert(format_values(&removal.old_values), removal);
        }
        for (key, last_removals) in removals_by_key {
            let primary_key = query(connection, LIST_PRIMARY_KEY, &[key.child.clone().into()])?;
            let primary_key = Vec::from_iter(primary_key.concat().iter().filter_map(get_string));
            let write_indexes = index_writes(steps, &key.child, &primary_key);
            let columns = Vec::from_iter(primary_key.iter().map(|name| quote_identifier(name)));
            let columns = if columns.is_empty() { "1".to_owned() } else { columns.join(", ") };
            for removal in last_removals.values() {
                let limit = 2 * steps.len();
                let mut children =
                    key.list_children(connection, &removal.old_values, &columns, limit)?;
                children.retain(|child| {
                    let write_index = write_indexes.get(&format_values(child));
                    write_index.is_none_or(|index| *index < removal.step_index)
                });
                // Each step displaces at most one change in the client's log, so more children show that its keys are off.
                if !children.is_empty() && (removal.is_inferred || children.len() < steps.len()) {
                    return refuse_push(format!(
                        "the replica has removed and reused a key of table {:?}, and before version 0.8 the \
                         client does not show whether it has kept that key's rows in table {:?}; UPDATE \
                         those rows in the replica, or if it lacks them, change them on the server",
                        key.parent, key.child
                    ));
                }
            }
        }
        Ok(())
    }
}

impl Removal {
    fn run_action_on_orphans(&self, connection: &Connection) -> Result<(), Failure> {
        let (key, mut values) = (&self.key, self.old_values.clone());
        let child = format!("main.{} AS child", quote_identifier(&key.child));
        let change = match (self.action, &self.new_values) {
            (Action::Cascade, None) => format!("DELETE FROM {child}"),
            (action, new_values) => {
                values.extend(
                    new_values.iter().flatten().filter(|_| action == Action::Cascade).cloned(),
                );
                let assignments = key.join_columns(", ", |index, column| {
                    let value = match (action, &column.default_sql) {
                        (Action::Cascade, _) => format!("?{}", key.columns.len() + index + 1),
                        (Action::SetDefault, Some(sql)) => format!("({sql})"),
                        _ => "NULL".to_owned(),
                    };
                    format!("{} = {value}", quote_identifier(&column.child))
                });
                format!("UPDATE OR ABORT {child} SET {assignments}")
            }
        };
        let condition = key.build_child_condition(connection, &self.old_values, "NOT EXISTS")?;
        query(connection, &format!("{change} WHERE {condition}"), &values).map(drop)
    }
}

impl ForeignKey {
    fn join_columns(
        &self,
        separator: &str,
        format: impl Fn(usize, &KeyColumn) -> String,
    ) -> String {
        let terms = self.columns.iter().enumerate().map(|(index, column)| format(index, column));
        Vec::from_iter(terms).join(separator)
    }

    /// Selects the rows of `child` that reference `values`, which are the first parameters, and whose parent satisfies
    /// `exists_operator`. As in a foreign key, the parent's affinity and collation apply.
    fn build_child_condition(
        &self,
        connection: &Connection,
        values: &[Value],
        exists_operator: &str,
    ) -> Result<String, Failure> {
        let comparisons = (self.columns.iter())
            .map(|column| connection.get_column_comparison(&self.parent, &column.parent))
            .collect::<Result<Vec<_>, _>>()?;
        let references = self.join_columns(" AND ", |index, column| {
            let ColumnComparison { collation, is_numeric } = &comparisons[index];
            let (child, collation) = (quote_identifier(&column.child), quote_identifier(collation));
            let value = match values[index] {
                Value::Integer(_) | Value::Real(_) if *is_numeric => {
                    format!("CAST(?{} AS NUMERIC)", index + 1)
                }
                _ => format!("?{}", index + 1),
            };
            format!("child.{child} = {value} COLLATE {collation}")
        });
        let matches = self.join_columns(" AND ", |_, KeyColumn { parent, child, .. }| {
            format!("parent.{} = +child.{}", quote_identifier(parent), quote_identifier(child))
        });
        let parent = quote_identifier(&self.parent);
        Ok(format!(
            "{references} AND {exists_operator} (SELECT 1 FROM main.{parent} AS parent WHERE {matches})"
        ))
    }

    /// Returns `columns` of up to `limit` children of the existing parent with `values`.
    fn list_children(
        &self,
        connection: &Connection,
        values: &[Value],
        columns: &str,
        limit: usize,
    ) -> Result<Vec<Vec<Value>>, Failure> {
        let (child, condition) = (
            quote_identifier(&self.child),
            self.build_child_condition(connection, values, "EXISTS")?,
        );
        let sql =
            format!("SELECT {columns} FROM main.{child} AS child WHERE {condition} LIMIT {limit}");
        query(connection, &sql, values)
    }
}

/// Adds to `descendant_keys` the referenced values of each row to which `key` cascades from the parent with `values`.
fn collect_descendant_keys(
    connection: &Connection,
    keys: &[Rc<ForeignKey>],
    key: &ForeignKey,
    values: &[Value],
    descendant_keys: &mut BTreeSet<(Rc<ForeignKey>, String)>,
) -> Result<(), Failure> {
    let mut pending = vec![(key, values.to_vec())];
    while let Some((key, values)) = pending.pop() {
        for next_key in keys {
            if next_key.on_delete.is_none() || !next_key.parent.eq_ignore_ascii_case(&key.child) {
                continue;
            }
            let columns = next_key.join_columns(", ", |_, column| quote_identifier(&column.parent));
            for row in key.list_children(connection, &values, &columns, usize::MAX / 2)? {
                if descendant_keys.insert((next_key.clone(), format_values(&row)))
                    && next_key.on_delete == Some(Action::Cascade)
                {
                    pending.push((next_key, row));
                }
            }
        }
    }
    Ok(())
}

/// Returns the sorted keys of the main schema, which `cache` keeps.
fn load_keys<'a>(
    cache: &'a mut Option<Vec<Rc<ForeignKey>>>,
    connection: &Connection,
) -> Result<&'a [Rc<ForeignKey>], Failure> {
    if cache.is_none() {
        let rows = connection.query(LIST_KEY_COLUMNS, &[])?;
        let keys = rows.chunk_by(|first, second| first[..2] == second[..2]).filter_map(parse_key);
        cache.insert(keys.map(Rc::new).collect()).sort_unstable();
    }
    Ok(cache.as_deref().expect("the keys are loaded"))
}

/// Returns `None` if the parent lacks a primary key that the key references.
fn parse_key(rows: &[Vec<Value>]) -> Option<ForeignKey> {
    let parse_action = |value| match get_string(value)?.as_str() {
        "CASCADE" => Some(Action::Cascade),
        "SET NULL" => Some(Action::SetNull),
        "SET DEFAULT" => Some(Action::SetDefault),
        _ => None,
    };
    let parse_column = |row: &Vec<Value>| {
        let (child, parent) = (get_string(&row[5])?, get_string(&row[6])?);
        Some(KeyColumn { child, parent, default_sql: get_string(&row[7]) })
    };
    Some(ForeignKey {
        child: get_string(&rows[0][0])?,
        parent: get_string(&rows[0][2])?,
        on_delete: parse_action(&rows[0][3]),
        on_update: parse_action(&rows[0][4]),
        columns: rows.iter().map(parse_column).collect::<Option<_>>()?,
    })
}

/// Maps the `primary_key` of each row of `table` that `steps` change to the index of its last step.
fn index_writes(
    steps: &[BatchStep],
    table: &str,
    primary_key: &[String],
) -> BTreeMap<String, usize> {
    let identify_row = |BatchStep { statement, .. }: &BatchStep| {
        let change = RowChange::parse(get_text(statement))?;
        change.table.eq_ignore_ascii_case(table).then_some(())?;
        let values = primary_key.iter().map(|column| {
            let mut names = change.assigned_columns.iter().chain(change.iterate_key_columns());
            let index = names.position(|name| name.eq_ignore_ascii_case(column))?;
            statement.arguments.get(index).map(convert_argument)
        });
        Some(format_values(&values.collect::<Option<Vec<_>>>()?))
    };
    steps
        .iter()
        .enumerate()
        .filter_map(|(index, step)| Some((identify_row(step)?, index)))
        .collect()
}

fn query(connection: &Connection, sql: &str, values: &[Value]) -> Result<Vec<Vec<Value>>, Failure> {
    Ok(connection.query(sql, &Vec::from_iter(values.iter().map(ValueRef::from)))?)
}

/// Returns a map key, since `Value` has no order.
fn format_values(values: &[Value]) -> String {
    format!("{values:?}")
}

fn get_string(value: &Value) -> Option<String> {
    ValueRef::from(value).as_str().ok().map(str::to_owned)
}

fn convert_argument(argument: &Argument) -> Value {
    match argument {
        Argument::Null => Value::Null,
        Argument::Integer(integer) => Value::Integer(*integer),
        Argument::Float(float) => Value::Real(*float),
        Argument::Text(text) => Value::Text(text.clone()),
        Argument::Blob(blob) => Value::Blob(blob.clone()),
    }
}
