//! Values that SQLite 3.55.0 converts wrongly to a numeric affinity.

use crate::support::*;

#[test]
fn generated_integer_column_has_negative_zero_as_an_integer() {
    for (storage, options) in
        [("VIRTUAL", ""), ("STORED", ""), ("VIRTUAL", "STRICT"), ("STORED", "STRICT")]
    {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE items(n INT, cents INTEGER AS (-n * 0.0) {storage}) {options}"),
            INSERT,
        ]);
        for setup in ["SELECT 1", "CREATE INDEX by_cents ON items(cents, abs(n))"] {
            client.execute(setup);
            let sql = "SELECT typeof(cents) FROM items WHERE cents = 0";
            assert_eq!(client.execute(sql), "integer", "{storage} {options}: {setup}");
        }
    }
}

/// Earlier releases computed these keys from the float.
#[test]
fn index_that_evaluates_a_virtual_column_keeps_the_keys_of_negative_zero() {
    for (definition, condition) in [
        ("(typeof(cents))", "typeof(cents) = 'real'"),
        ("(kind)", "kind = 'real'"),
        ("(n) WHERE typeof(cents) = 'real'", "n > 0 AND typeof(cents) = 'real'"),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE items(n, cents INTEGER AS (-n * 0.0), kind AS (typeof(cents)))",
            "CREATE INDEX by_cents ON items(cents)",
            INSERT,
            &format!("CREATE INDEX dependent ON items{definition}"),
            INSERT,
        ]);
        for plan in ["INDEXED BY dependent", "NOT INDEXED"] {
            let sql = format!("SELECT count(*) FROM items {plan} WHERE {condition}");
            assert_eq!(client.execute(&sql), "2", "{sql}");
        }
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
        client.execute("DROP INDEX dependent");
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    }
}

/// Earlier releases indexed the text of the float, which a deletion must pass again.
#[test]
fn full_text_index_of_a_virtual_column_keeps_the_tokens_of_negative_zero() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, cents INTEGER AS (-n * 0.0))",
        "CREATE VIRTUAL TABLE search USING fts5(cents, content = items)",
        INSERT,
        "INSERT INTO search(rowid, cents) VALUES (1, -1 * 0.0)",
        "INSERT INTO search(search, rank) VALUES ('integrity-check', 1)",
    ]);
}

/// An index of 0.5.0 on `is_equal` has the key 1.
#[test]
fn comparison_of_a_number_with_a_text_with_a_nul_keeps_its_index_key() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(code, number INTEGER, is_equal AS (code = number))",
        "CREATE INDEX by_equality ON items(is_equal)",
        "INSERT INTO items VALUES ('12' || char(0) || 'x', 12)",
    ]);
    let sql = "SELECT is_equal FROM items";
    assert_eq!(client.execute(sql), "1");
}

#[test]
fn function_of_a_text_with_a_nul_keeps_its_index_key() {
    assert_eq!(Client::new().execute("SELECT ceil('12' || char(0) || 'abc')"), "12");
}

#[test]
fn table_from_a_compound_of_floats_and_integers_keeps_its_values() {
    for (query, expected_types) in [
        ("SELECT CAST(3 AS REAL) AS rate UNION ALL SELECT 0", "integer;integer"),
        ("SELECT * FROM (SELECT CAST(3 AS REAL) AS rate UNION ALL SELECT 0.5)", "integer;real"),
        (
            "SELECT * FROM (SELECT CAST(3 AS REAL) AS rate UNION SELECT CAST(4 AS REAL))",
            "real;real",
        ),
    ] {
        let mut client = Client::new();
        client.execute(&format!("CREATE TABLE rates AS {query}"));
        let sql = "SELECT rate / 2 FROM rates";
        let expected_rows = client.execute(sql);
        client.execute("UPDATE rates SET rate = rate");
        assert_eq!(client.execute(sql), expected_rows, "{query}");
        assert_eq!(client.execute("SELECT typeof(rate) FROM rates"), expected_types, "{query}");
    }
}
