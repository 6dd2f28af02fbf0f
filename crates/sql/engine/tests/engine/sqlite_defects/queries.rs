//! Queries that SQLite 3.55.0 answers wrongly.

use crate::support::*;

#[test]
fn null_order_holds_for_in_on_an_analyzed_index() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE offers(shop, size, price)",
        "CREATE INDEX by_size ON offers(shop, size, price)",
        "INSERT INTO offers VALUES (7, 'S', 30), (7, 'M', NULL), (7, 'M', 10), (8, 'S', 5), (8, 'L', 6), (9, 'S', 1)",
        "ANALYZE",
    ]);
    let sql = "SELECT min(price) FROM offers WHERE shop = 7 AND size IN ('S', 'M')";
    assert_eq!(client.execute(sql), "10");
}

#[test]
fn second_use_of_a_sorted_cte_assumes_no_order() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE bids(amount)",
        "INSERT INTO bids VALUES (20), (10), (50), (30)",
    ]);
    let sql = "WITH sorted AS (SELECT DISTINCT amount FROM bids ORDER BY amount) SELECT amount FROM sorted
         WHERE amount = (SELECT max(amount) FROM sorted) ORDER BY -amount";
    assert_eq!(client.execute(sql), "50");
}

#[test]
fn distinct_aggregate_filters_every_row() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE visits(site, visitor, is_paid, page)",
        "CREATE INDEX by_visitor ON visits(visitor, is_paid)",
        "CREATE INDEX by_site ON visits(site, visitor, is_paid)",
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 100)
         INSERT INTO visits SELECT 1, n % 2, n > 90, '' FROM numbers",
        "ANALYZE",
    ]);
    let sql = "SELECT count(DISTINCT visitor) FILTER (WHERE is_paid) FROM visits";
    assert_eq!(client.execute(sql), "2");
    let sql = "SELECT count(DISTINCT visitor) FILTER (WHERE is_paid) FROM visits GROUP BY site";
    assert_eq!(client.execute(sql), "2");
}

#[test]
fn following_frame_serves_several_functions_and_filters() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE amounts(n)",
        "INSERT INTO amounts VALUES (1), (2), (4), (8), (16)",
    ]);
    let sql = "SELECT sum(n) OVER later, count(*) OVER later FROM amounts
         WINDOW later AS (ORDER BY n ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING)";
    assert_eq!(client.execute(sql), "12,2;24,2;16,1;null,0;null,0");
    let sql = "SELECT total(n) FILTER (WHERE n > 1) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING
         AND 2 FOLLOWING) FROM amounts";
    assert_eq!(client.execute(sql), "6.0;12.0;24.0;16.0;0.0");
}

#[test]
fn subquery_beside_or_reads_the_current_row() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE orders(id INT, shop INT)",
        "CREATE INDEX by_shop ON orders(shop, id)",
        "CREATE INDEX by_id ON orders(id)",
        "CREATE TABLE states(id INT, name TEXT)",
        "INSERT INTO orders VALUES (3, 10), (4, 20)",
        "INSERT INTO states VALUES (3, 'lost'), (4, 'paid')",
        "CREATE VIEW summary AS SELECT id, shop, (SELECT name FROM states
         WHERE id = orders.id) AS state FROM orders",
    ]);
    let sql =
        "SELECT id FROM summary WHERE (shop = 10 OR id = 4) AND (state = 'paid' OR state = 'sent')";
    assert_eq!(client.execute(sql), "4");
}

#[test]
fn order_by_keeps_its_collation_beside_in() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE tags(name TEXT COLLATE NOCASE)",
        "CREATE INDEX by_name ON tags(name)",
        "INSERT INTO tags VALUES ('Sql'), ('sql'), ('SQL')",
    ]);
    let sql =
        "SELECT name FROM tags WHERE name IN ('sql', 'web') ORDER BY name COLLATE BINARY LIMIT 1";
    assert_eq!(client.execute(sql), "SQL");
}

#[test]
fn or_removes_no_match_of_a_right_join() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE nodes(id INTEGER PRIMARY KEY, kind)",
        "INSERT INTO nodes VALUES (5, 'leaf')",
    ]);
    let sql = "SELECT c.id FROM nodes a JOIN nodes b ON b.id = a.id RIGHT JOIN nodes c
         WHERE unlikely(b.kind = 'root') OR unlikely(b.kind IS NULL) ORDER BY b.kind";
    assert_eq!(client.execute(sql), "");
}

#[test]
fn row_value_in_compares_all_columns_of_its_subquery() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE grants(name TEXT, scope TEXT)",
        "CREATE INDEX by_name ON grants(name)",
        "INSERT INTO grants VALUES ('kim', 'read'), ('KIM', 'write')",
        "CREATE TABLE requests(name TEXT COLLATE NOCASE, scope TEXT)",
        "INSERT INTO requests SELECT * FROM grants",
    ]);
    let sql = "SELECT count(*) FROM grants WHERE (name, scope) IN (SELECT *
         FROM grants EXCEPT VALUES ('kim', 'admin'))";
    assert_eq!(client.execute(sql), "2");
    let sql =
        "SELECT count(*) FROM grants WHERE (name, scope) IN (SELECT DISTINCT * FROM requests)";
    assert_eq!(client.execute(sql), "2");
}

#[test]
fn scalar_compound_is_null_after_its_last_row() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE amounts(n)", "INSERT INTO amounts VALUES (1), (2)"]);
    let sql = "SELECT (SELECT DISTINCT n FROM amounts UNION ALL SELECT 3 LIMIT 1 OFFSET 5) IS NULL";
    assert_eq!(client.execute(sql), "1");
}

#[test]
fn indexed_argument_of_an_aggregate_keeps_affinity_and_collation() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE events(day, code, name)",
        "INSERT INTO events VALUES (1, '404', 'Get'), (1, '500', 'GET ')",
        "CREATE INDEX by_day ON events(day, CAST(code AS INTEGER), trim(name) COLLATE NOCASE)",
    ]);
    let sql = "SELECT sum(CAST(code AS INTEGER) = '404') FROM events GROUP BY day";
    assert_eq!(client.execute(sql), "1");
    let sql = "SELECT count(DISTINCT trim(name) COLLATE NOCASE) FROM events GROUP BY day";
    assert_eq!(client.execute(sql), "1");
}

#[test]
fn integer_result_in_group_by_is_no_column_number_beside_a_window() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE sales(shop, amount)",
        "INSERT INTO sales VALUES ('a', 1), ('a', 2), ('b', 9)",
    ]);
    let sql = "SELECT 2026 AS year, shop, rank() OVER (ORDER BY sum(amount)) FROM sales GROUP BY year, shop";
    assert_eq!(client.execute(sql), "2026,a,1;2026,b,2");
    let sql = "SELECT 1 AS version, count(shop) OVER () FROM sales GROUP BY version";
    assert_eq!(client.execute(sql), "1,1");
}

#[test]
fn filter_on_except_adds_no_row() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE codes(code INTEGER)", "INSERT INTO codes VALUES (404)"]);
    let sql = "SELECT count(*) FROM (SELECT code FROM codes EXCEPT SELECT 404) WHERE code = '404'";
    assert_eq!(client.execute(sql), "0");
}

#[test]
fn collation_of_order_by_merges_no_rows_of_a_union_in_a_trigger() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE events(id)",
        "CREATE TABLE names(name)",
        "CREATE TRIGGER record AFTER INSERT ON events BEGIN INSERT INTO names SELECT 'kim'
         FROM events UNION SELECT 'KIM' FROM events ORDER BY 1 COLLATE NOCASE; END",
        "INSERT INTO events VALUES (1)",
    ]);
    assert_eq!(client.execute("SELECT count(*) FROM names"), "2");
}

#[test]
fn correlated_subquery_in_from_keeps_affinity_and_collation() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(name TEXT COLLATE NOCASE, code TEXT)",
        "INSERT INTO users VALUES ('kim', '7')",
    ]);
    let sql =
        "SELECT (SELECT (a = 'KIM') + (b = 7) FROM (SELECT name AS a, code AS b)) FROM (SELECT *
         FROM users)";
    assert_eq!(client.execute(sql), "2");
}

#[test]
fn using_reads_the_merged_column_of_a_parenthesized_join() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(id)", "CREATE TABLE empty(id)", INSERT]);
    let sql = "SELECT count(*) FROM items
               JOIN (empty JOIN (SELECT 0 AS other) FULL JOIN items AS copy USING (id)) USING (id)";
    assert_eq!(client.execute(sql), "1");
}

#[test]
fn parenthesized_join_agrees_with_its_subquery() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE product AS SELECT value AS id FROM generate_series(1, 4)",
        "CREATE TABLE stock AS SELECT value AS id FROM generate_series(1, 2)",
        "CREATE TABLE price AS SELECT value AS id FROM generate_series(2, 3)",
        "CREATE TABLE shop AS SELECT 'Oslo' AS city",
    ]);
    for kind in ["FULL", "RIGHT", "LEFT", "INNER"] {
        let join = format!("stock JOIN shop {kind} JOIN price USING (id)");
        for join in [&join, &format!("(SELECT 1 AS other) JOIN ({join})")] {
            for source in [
                "product JOIN (@) USING (id)",
                "(SELECT 1) JOIN (@) JOIN product USING (id)",
                "product NATURAL FULL JOIN (@)",
            ] {
                let [rows, expected_rows] = ["", "SELECT * FROM "].map(|prefix| {
                    let source = source.replace('@', &format!("{prefix}{join}"));
                    client.execute(&format!("SELECT product.id, city FROM {source} ORDER BY 1, 2"))
                });
                assert_eq!(rows, expected_rows, "{source}: {join}");
            }
        }
    }
}

#[test]
fn asterisk_has_the_merged_column_of_a_parenthesized_join() {
    let sql = "SELECT * FROM (SELECT 0) JOIN ((SELECT 1 AS id) JOIN (SELECT 'a') FULL JOIN (SELECT 2 AS id) USING (id))";
    assert_eq!(Client::new().execute(sql), "0,1,a;0,2,null");
}
