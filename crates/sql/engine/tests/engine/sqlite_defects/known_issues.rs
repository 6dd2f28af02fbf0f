//! Defects of SQLite 3.55.0 without a correction (journal/sqlite-wrong-answers.md).

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: the modifier ignores the zone")]
fn modifier_keeps_the_zone_of_a_time_without_a_date() {
    let time = Client::new().execute("SELECT datetime('22:30-04:00', 'start of day')");
    assert_eq!(time, "2000-01-02 00:00:00", "known issue: the modifier ignores the zone");
}

#[test]
#[should_panic(expected = "known issue: -0.0 stays a float")]
fn generated_integer_column_has_negative_zero_as_an_integer() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, cents INTEGER AS (-n * 0.0))", INSERT]);
    let sql = "SELECT typeof(cents) FROM items";
    assert_eq!(client.execute(sql), "integer", "known issue: -0.0 stays a float");
}

#[test]
#[should_panic(expected = "known issue: UPDATE converts a whole float")]
fn table_from_a_compound_of_floats_and_integers_keeps_its_values() {
    let mut client = Client::new();
    client.execute("CREATE TABLE rates AS SELECT CAST(3 AS REAL) AS rate UNION ALL SELECT 0");
    let sql = "SELECT rate / 2 FROM rates";
    let expected_rows = client.execute(sql);
    client.execute("UPDATE rates SET rate = rate");
    assert_eq!(client.execute(sql), expected_rows, "known issue: UPDATE converts a whole float");
}

#[test]
#[should_panic(expected = "known issue: the conversion stops at the NUL")]
fn numeric_column_keeps_a_text_with_a_nul_after_its_digits() {
    let mut client = Client::new();
    client.execute("CREATE TABLE items(code NUMERIC)");
    client.execute("INSERT INTO items VALUES ('12' || char(0) || 'abc')");
    let sql = "SELECT typeof(code) FROM items";
    assert_eq!(client.execute(sql), "text", "known issue: the conversion stops at the NUL");
}

#[test]
#[should_panic(expected = "known issue: the window drops the subtype")]
fn window_over_a_view_keeps_the_json_subtype_of_a_virtual_column() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, list AS (json_array(n)))",
        "CREATE VIEW item_view AS SELECT * FROM items",
        INSERT,
    ]);
    assert_eq!(client.execute("SELECT json_array(list) FROM item_view"), "[[1]]");
    let sql = "SELECT json_array(list), count(*) OVER () FROM item_view";
    assert_eq!(client.execute(sql), "[[1]],1", "known issue: the window drops the subtype");
}
