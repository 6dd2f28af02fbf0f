//! Defects of SQLite 3.55.0 without a correction (journal/sqlite-wrong-answers.md).

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: an index drops the JSON subtype")]
fn virtual_column_is_json_with_and_without_an_index() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, list AS (json_array(n)))", INSERT]);
    let sql = "SELECT json_object('list', list) FROM items WHERE list > ''";
    let expected_rows = client.execute(sql);
    client.execute("CREATE INDEX by_list ON items(list)");
    assert_eq!(client.execute(sql), expected_rows, "known issue: an index drops the JSON subtype");
}

#[test]
#[should_panic(expected = "known issue: USING reads the first table")]
fn using_reads_the_merged_column_of_a_parenthesized_join() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(id)", "CREATE TABLE empty(id)", INSERT]);
    let sql = "SELECT count(*) FROM items
               JOIN (empty JOIN (SELECT 0 AS other) FULL JOIN items AS copy USING (id)) USING (id)";
    assert_eq!(client.execute(sql), "1", "known issue: USING reads the first table");
}

#[test]
#[should_panic(expected = "known issue: RETURNING shows the inserted NULL")]
fn insert_returns_the_generated_id_of_an_rtree() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)");
    let sql = "INSERT INTO boxes VALUES (NULL, 1, 2) RETURNING id";
    assert_eq!(client.execute(sql), "1", "known issue: RETURNING shows the inserted NULL");
}
