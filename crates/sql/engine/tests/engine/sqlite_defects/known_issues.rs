//! Defects of SQLite 3.55.0 whose correction would invalidate existing indexes (journal/sqlite-wrong-answers.md).

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: the modifier ignores the zone")]
fn modifier_keeps_the_zone_of_a_time_without_a_date() {
    let time = Client::new().execute("SELECT datetime('22:30-04:00', 'start of day')");
    assert_eq!(time, "2000-01-02 00:00:00", "known issue: the modifier ignores the zone");
}

#[test]
#[should_panic(expected = "known issue: -0.0 stays a float")]
fn virtual_integer_column_in_an_indexed_expression_has_negative_zero_as_an_integer() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, cents INTEGER AS (-n * 0.0))",
        "CREATE INDEX by_text ON items(CAST(cents AS TEXT))",
        INSERT,
    ]);
    let sql = "SELECT typeof(cents) FROM items";
    assert_eq!(client.execute(sql), "integer", "known issue: -0.0 stays a float");
}

#[test]
#[should_panic(expected = "known issue: the conversion stops at the NUL")]
fn virtual_numeric_column_keeps_a_text_with_a_nul_after_its_digits() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, code NUMERIC AS (n || char(0) || 'abc'))", INSERT]);
    let sql = "SELECT typeof(code) FROM items";
    assert_eq!(client.execute(sql), "text", "known issue: the conversion stops at the NUL");
}

#[test]
#[should_panic(expected = "known issue: the conversion stops at the NUL")]
fn numeric_column_keeps_a_text_with_a_nul_after_its_digits() {
    for column_type in ["NUMERIC", "INTEGER", "REAL"] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE items(code {column_type}, copy {column_type} AS (code) STORED)"),
            "INSERT INTO items VALUES ('12' || char(0) || 'abc'), (12)",
            "UPDATE items SET code = code",
        ]);
        for setup in ["SELECT 1", "CREATE INDEX by_code ON items(code)"] {
            client.execute(setup);
            let sql =
                "SELECT hex(code), hex(copy) FROM items WHERE code = '12' || char(0) || 'abc'";
            assert_eq!(
                client.execute(sql),
                "313200616263,313200616263",
                "known issue: the conversion stops at the NUL in {column_type}"
            );
            assert_eq!(client.execute("SELECT rowid FROM items WHERE code = 12"), "2");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: only the window keeps the subtype")]
fn json_column_of_a_sorted_subquery_is_the_same_beside_a_window() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, list AS (json_array(n)))", INSERT]);
    let source = "FROM (SELECT * FROM items ORDER BY n LIMIT 5)";
    assert_eq!(
        client.execute(&format!("SELECT json_array(list), count(*) OVER () {source}")),
        client.execute(&format!("SELECT json_array(list), 1 {source}")),
        "known issue: only the window keeps the subtype"
    );
}
