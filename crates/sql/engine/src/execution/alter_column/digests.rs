//! Detects changes of the text in a query's columns.

use std::hash::{BuildHasher, RandomState};

use flotilla_sqlite::{Connection, Error, Preparation, ValueRef};

/// The name of each column of a table, and a digest of its rows' text.
pub(super) type Digests = Vec<(String, u64)>;

/// The digests do not depend on the order of the rows.
pub(super) fn compute_digests(
    connection: &Connection,
    hasher: &RandomState,
    query: &str,
) -> Result<Digests, Error> {
    let statement = connection.prepare(query, Preparation::Uncached)?;
    let mut digests = Digests::new();
    for index in 0..statement.get_column_count() {
        digests.push((statement.get_column_name(index).unwrap_or_default().into_owned(), 0));
    }
    drop(statement);
    let indexes = || 0..digests.len();
    let names: Vec<_> = indexes().map(|index| format!("c{index}")).collect();
    let texts: Vec<_> = names.iter().map(|name| format!("CAST({name} AS TEXT)")).collect();
    let (names, texts) = (names.join(", "), texts.join(", "));
    let sql = format!("WITH content({names}) AS ({query}) SELECT {texts} FROM content");
    let mut statement = connection.prepare(&sql, Preparation::Uncached)?;
    while statement.step()? {
        for (index, (_, digest)) in digests.iter_mut().enumerate() {
            if let ValueRef::Text(text) = statement.get_value(index)? {
                *digest = digest.wrapping_add(hasher.hash_one(text));
            }
        }
    }
    Ok(digests)
}
