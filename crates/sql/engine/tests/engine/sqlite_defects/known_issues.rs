//! Defects of SQLite 3.55.0 without a correction (journal/sqlite-wrong-answers.md).

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: the modifier ignores the zone")]
fn modifier_keeps_the_zone_of_a_time_without_a_date() {
    let time = Client::new().execute("SELECT datetime('22:30-04:00', 'start of day')");
    assert_eq!(time, "2000-01-02 00:00:00", "known issue: the modifier ignores the zone");
}

#[test]
#[should_panic(expected = "known issue: matchinfo omits deferred tokens")]
fn matchinfo_counts_near_of_two_deferred_tokens() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes VALUES ('red car sold'), (replace(printf('%.*c', 20000, 'x'), 'x', 'red car '))",
        "INSERT INTO notes SELECT 'red car' FROM generate_series(1, 253)",
    ]);
    let sql = "SELECT hex(substr(matchinfo(notes, 'x'), 9, 4)) FROM notes
         WHERE notes MATCH '(red NEAR car) AND sold'";
    assert_eq!(client.execute(sql), "FF000000", "known issue: matchinfo omits deferred tokens");
}

#[test]
#[should_panic(expected = "known issue: a sort drops the JSON subtype")]
fn grouped_virtual_column_is_json_with_and_without_an_index() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, list AS (json_array(n)))", INSERT]);
    let sql = "SELECT json_group_array(list) FROM items GROUP BY n";
    let sorted_rows = client.execute(sql);
    client.execute("CREATE INDEX by_n ON items(n)");
    assert_eq!(sorted_rows, client.execute(sql), "known issue: a sort drops the JSON subtype");
}

#[test]
#[should_panic(expected = "known issue: -0.0 stays a float")]
fn generated_integer_column_has_negative_zero_as_an_integer() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, cents INTEGER AS (-n * 0.0))", INSERT]);
    let sql = "SELECT typeof(cents) FROM items";
    assert_eq!(client.execute(sql), "integer", "known issue: -0.0 stays a float");
}
