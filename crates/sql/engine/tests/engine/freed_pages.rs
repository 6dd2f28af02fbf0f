//! An overflow page that becomes the trunk of the freelist is not read, and each kind of rollback restores it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::support::cold_volume::ColdCache;
use crate::support::*;

const DELETE: &str = "DELETE FROM items WHERE rowid = 1";
const CHECK: &str = "SELECT value = printf('%.6000c', 'x'), (SELECT * FROM pragma_integrity_check) FROM items WHERE rowid = 1";

/// Returns a client whose first row has one overflow page, page 3.
fn create_client_with_row() -> Client {
    let mut client = Client::with_table();
    client.execute("INSERT INTO items VALUES (printf('%.6000c', 'x'))");
    // It closes the connection, which has the page in its cache.
    client.execute("CREATE TABLE others(value UNIQUE)");
    client
}

#[test]
fn deletion_of_a_row_does_not_read_its_last_overflow_page() {
    let cache = Arc::<ColdCache>::default();
    cache.missing_pages.lock().insert(3);
    let mut client = Client { cold_cache: Some(cache.clone()), ..create_client_with_row() };
    client.execute(DELETE);
    assert_eq!(cache.deferred_count.load(Relaxed), 0);
    assert_eq!(
        client.execute("SELECT * FROM pragma_freelist_count, pragma_integrity_check"),
        "1,ok"
    );
}

#[test]
fn each_rollback_restores_the_unread_page() {
    // It reuses the page, and spills it from the page cache.
    let fill = "INSERT INTO others SELECT randomblob(3000) FROM generate_series(1, 100)";
    let failure = "INSERT INTO others VALUES (1), (1)";
    let trigger = format!(
        "CREATE TRIGGER delete_item AFTER INSERT ON others WHEN new.value = 1 BEGIN {DELETE}; END"
    );
    let cases: [&[&str]; 7] = [
        &["BEGIN", DELETE, "ROLLBACK"],
        &["BEGIN", DELETE, fill, "ROLLBACK"],
        &["BEGIN", "SAVEPOINT point", DELETE, "ROLLBACK TO point", fill, "COMMIT"],
        &["BEGIN", fill, "SAVEPOINT point", DELETE, fill, "ROLLBACK TO point", "COMMIT"],
        &[
            "SAVEPOINT point",
            DELETE,
            "ROLLBACK TO point",
            fill,
            "SAVEPOINT next",
            DELETE,
            "ROLLBACK TO next",
            "COMMIT",
        ],
        &[failure],
        &["BEGIN", fill, failure, fill, "COMMIT"],
    ];
    for statements in cases {
        let mut client = create_client_with_row();
        client.execute(&trigger);
        let results = client.send_statements(statements).results;
        for (result, sql) in results.iter().zip(statements) {
            assert_eq!(result["type"] == "error", *sql == failure, "{result}");
        }
        assert_eq!(client.execute(CHECK), "1,ok", "{statements:?}");
        client.simulate_takeover();
        assert_eq!(client.open_stream().execute(CHECK), "1,ok", "{statements:?}");
    }
}
