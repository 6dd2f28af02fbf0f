//! `vector_top_k(index, vector, k)`: an exact search, as a query on the index's table.

use rusqlite::types::ValueRef;

use super::super::call::{Call, CallResult, Exit};
use super::super::query::Query;
use super::super::recorded_rows::RecordedRows;
use super::super::table::{Rows, TableFunction};
use super::format::ElementType;
use super::read_vector;
use crate::lexer::{Lexer, quote_identifier};

pub(in super::super) const SEARCH_FUNCTION: TableFunction = TableFunction {
    name: "vector_top_k",
    declaration: c"CREATE TABLE x(id, idx HIDDEN, vector HIDDEN, k HIDDEN)",
    min_argument_count: 3,
    default_arguments: &[],
    estimated_row_count: 10,
    // Each call reads the whole table, so a join must not repeat it. A far higher cost would hide that of the other loops.
    estimated_cost: 10_000.0,
    open: open_search,
};

/// Parts of the text of `CREATE INDEX`.
struct IndexDefinition<'a> {
    column: String,
    distance_function: &'static str,
    condition: &'a str,
}

fn parse_definition(sql: &str) -> Option<IndexDefinition<'_>> {
    let mut lexer = Lexer::new(sql);
    lexer.find(|token| token.is("("))?;
    let mut next_word = || lexer.find(|token| !token.is("("));
    next_word()?.get_name().eq_ignore_ascii_case("libsql_vector_idx").then_some(())?;
    let column = quote_identifier(&next_word()?.get_name());
    let mut distance_function = "flotilla_rank_cos";
    for token in lexer.by_ref().take_while(|token| !token.is("WHERE")) {
        match token.get_name().to_ascii_lowercase().as_str() {
            "metric=l2" => distance_function = "flotilla_rank_l2",
            "metric=cos" | "metric=cosine" => distance_function = "flotilla_rank_cos",
            _ => {}
        }
    }
    let condition = match (lexer.clone().next(), lexer.last()) {
        (Some(first), Some(last)) => &sql[first.start..last.get_end()],
        _ => "1",
    };
    Some(IndexDefinition { column, distance_function, condition })
}

fn open_search(call: &Call) -> CallResult<Box<dyn Rows>> {
    let create_error = |cause: &str| Exit::from_message(format!("vector index(search): {cause}"));
    let vector = read_vector(call, 1, ElementType::Float32)?;
    let row_limit = match call.get_value(2)? {
        ValueRef::Integer(count @ 0..) => count,
        ValueRef::Real(count) if count >= 0.0 && count.fract() == 0.0 => count as i64,
        _ => return Err(create_error("the parameter k must be a non-negative integer")),
    };
    let name = call.get_text(0)?;
    let (schema, index_name) = match name.split_once('.') {
        Some((schema, index_name)) if schema.eq_ignore_ascii_case("temp") => ("temp", index_name),
        Some((schema, index_name)) if schema.eq_ignore_ascii_case("main") => ("main", index_name),
        _ => ("main", &*name),
    };
    // `index_info` has rows for a table WITHOUT ROWID.
    let lookup = format!(
        "SELECT tbl_name, sql, ifnull(
             (SELECT format('\"%w\"', name) FROM pragma_index_info(tbl_name, '{schema}')),
             (SELECT column1 FROM (VALUES ('_rowid_'), ('rowid'), ('oid'))
              WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(tbl_name, '{schema}'))))
         FROM {schema}.sqlite_schema WHERE type = 'index' AND name = ?1 COLLATE NOCASE"
    );
    let mut index = Query::prepare(call, &lookup, &[ValueRef::Text(index_name.as_bytes())])?;
    let definition = if index.step()? { parse_definition(index.get_text(1)?) } else { None };
    let IndexDefinition { column, distance_function, condition } =
        definition.ok_or_else(|| create_error(&format!("no such vector index: {name:.100}")))?;
    if index.get_text(2)?.is_empty() {
        return Err(create_error("the table's columns rowid, _rowid_ and oid hide its rowid"));
    }
    let (table, key) = (quote_identifier(index.get_text(0)?), index.get_text(2)?);
    // `typeof` does not read the blob. The cosine distance to a zero vector is NULL.
    let search = format!(
        "SELECT {key} FROM {schema}.{table} WHERE typeof({column}) <> 'null' AND ({condition})
         ORDER BY {distance_function}({column}, ?1) NULLS LAST LIMIT {row_limit}"
    );
    Ok(Box::new(RecordedRows::new(Query::prepare(call, &search, &[ValueRef::Blob(&vector.blob)])?)))
}
