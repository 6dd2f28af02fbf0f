//! A response inside a write transaction waits only for the commits that it can show.

use flotilla_engine::Volume;

use flotilla_engine::Confirmation::{Fresh, Recent};

use crate::support::*;

const UPDATE_FIRST_ROW: &str = "UPDATE rows SET value = value + 1 WHERE id = 1";
const UPDATE_OTHER_ROW: &str = "UPDATE rows SET value = value + 1 WHERE id = 30";

/// Returns a client whose table `rows` has one row in each page, and the last durable commit.
fn create_client_with_paused_uploads(further_schema: &[&str]) -> (Client, u64) {
    let mut client = Client::with_table();
    client.execute_all(&[
        "CREATE TABLE rows (id INTEGER PRIMARY KEY, value, padding)",
        "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 50) \
         INSERT INTO rows SELECT id, 2, zeroblob(3000) FROM ids",
    ]);
    client.execute_all(further_schema);
    client.volume.set_uploads_paused(true);
    let durable_id = client.volume.get_durable_snapshot().get_transaction_id();
    (client, durable_id)
}

/// Returns the commit for which the last of `statements` waits, each in a request of its own. The first
/// write rules out a replay.
fn find_awaited_commit(client: &Client, statements: &[&str]) -> u64 {
    let mut stream = client.open_stream();
    stream.execute_all(&["BEGIN IMMEDIATE", "DELETE FROM items WHERE 0"]);
    let mut transaction_id = stream.send_statements(&["SELECT 1"]).transaction_id;
    for sql in statements {
        transaction_id = stream.send_statements(&[sql]).transaction_id;
    }
    stream.execute("ROLLBACK");
    transaction_id
}

#[test]
fn transaction_waits_for_the_last_commit_to_a_page_that_it_reads() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&["ANALYZE"]);
    client.execute(UPDATE_FIRST_ROW);
    client.execute("UPDATE rows SET value = 0 WHERE id = 10");
    for (statements, expected) in [
        (&[][..], durable_id),
        (&[UPDATE_OTHER_ROW], durable_id),
        (&["SELECT value FROM rows WHERE id = 30", UPDATE_OTHER_ROW], durable_id),
        (&[UPDATE_FIRST_ROW], durable_id + 1),
        (&["SELECT value FROM rows WHERE id = 1", UPDATE_OTHER_ROW], durable_id + 1),
        (&["SELECT sum(value) FROM rows"], durable_id + 2),
        (&["INSERT INTO rows VALUES (30, 0, 0)"], durable_id + 2),
    ] {
        assert_eq!(find_awaited_commit(&client, statements), expected, "{statements:?}");
    }
}

#[test]
fn use_of_the_freelist_is_no_dependency_unless_a_pragma_shows_it() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&[
        "INSERT INTO items VALUES (zeroblob(100000))",
        "DELETE FROM items",
        "CREATE VIEW free_pages AS SELECT * FROM pragma_freelist_count",
    ]);
    client.execute("INSERT INTO items VALUES (zeroblob(10000))");
    let allocation = "UPDATE rows SET padding = zeroblob(7092) WHERE id = 30";
    assert_eq!(find_awaited_commit(&client, &[allocation]), durable_id);
    for sql in ["PRAGMA page_count", "SELECT * FROM pragma_page_count", "SELECT * FROM free_pages"]
    {
        // The second run uses the cached statement.
        for _ in 0..2 {
            assert_eq!(find_awaited_commit(&client, &[sql]), durable_id + 1, "{sql}");
        }
    }
    assert_eq!(find_awaited_commit(&client, &[UPDATE_OTHER_ROW]), durable_id);
    client
        .volume
        .set_max_size(u64::from(client.volume.get_latest_snapshot().get_page_count()) * 4096);
    assert_eq!(find_awaited_commit(&client, &[allocation]), durable_id + 1);
}

#[test]
fn change_of_the_schema_or_the_header_is_a_dependency_of_every_transaction() {
    for sql in ["CREATE TABLE other (value)", "PRAGMA user_version = 1"] {
        let (mut client, durable_id) = create_client_with_paused_uploads(&[]);
        client.execute(sql);
        assert_eq!(find_awaited_commit(&client, &[]), durable_id + 1, "{sql}");
    }
}

#[test]
fn database_with_a_virtual_table_waits_for_every_commit() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&[
        "CREATE VIRTUAL TABLE texts USING fts5(body, content = '')",
        "INSERT INTO texts (rowid, body) VALUES (1, 'word')",
    ]);
    client.execute("INSERT INTO texts (texts) VALUES ('delete-all')");
    let search = "SELECT count(*) FROM texts('word')";
    assert_eq!(find_awaited_commit(&client, &[search]), durable_id + 1);
}

#[test]
fn only_a_successful_statement_continues_on_a_recent_confirmation() {
    let (mut client, _) = create_client_with_paused_uploads(&[]);
    for (statements, expected) in [
        (&["BEGIN IMMEDIATE"][..], Fresh),
        (&[UPDATE_FIRST_ROW, "SAVEPOINT point"], Recent),
        (&["UPDATE rows SET value = 1 WHERE id = 1 RETURNING value"], Recent),
        (&[UPDATE_FIRST_ROW, "SELECT 1 FROM rows WHERE id = 0"], Recent),
        (&["SELECT 1", "INSERT INTO rows VALUES (1, 0, 0)"], Fresh),
        (&["ROLLBACK", "BEGIN IMMEDIATE", UPDATE_FIRST_ROW], Fresh),
        (&["ROLLBACK", "BEGIN", "SELECT 1"], Fresh),
        // The constant query has taken no snapshot.
        (&["SELECT count(*) FROM rows"], Fresh),
    ] {
        assert_eq!(client.send_statements(statements).confirmation, expected, "{statements:?}");
    }
}

#[test]
fn response_that_is_equal_on_the_durable_state_waits_for_no_commit() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&[]);
    client.execute_all(&[UPDATE_FIRST_ROW, "INSERT INTO rows VALUES (60, 0, 0)"]);
    let mut find_lowest_commit = |requests: &[&[&str]]| {
        // A busy machine can make one run too slow for a replay.
        let runs = (0..50).map(|_| {
            let responses = requests.iter().map(|statements| client.send_statements(statements));
            let transaction_id = responses.last().unwrap().transaction_id;
            client.execute("ROLLBACK");
            transaction_id
        });
        runs.min().unwrap()
    };
    let (begin, insert) = ("BEGIN IMMEDIATE", "INSERT INTO rows VALUES (70, 0, 0)");
    assert_eq!(find_lowest_commit(&[&[begin], &[UPDATE_FIRST_ROW, insert]]), durable_id);
    assert_eq!(find_lowest_commit(&[&["BEGIN", insert]]), durable_id);
    for sql in [
        "SELECT value FROM rows WHERE id = 1",
        "UPDATE rows SET value = 0 WHERE id = 60",
        "INSERT INTO rows VALUES (60, 0, 0)",
        "INSERT INTO rows VALUES (NULL, 0, 0)",
    ] {
        assert_eq!(find_lowest_commit(&[&[begin], &[sql]]), durable_id + 1, "{sql}");
    }
    // Without the first write, the query would return 2 on the durable state too.
    let copy = "UPDATE rows SET value = (SELECT value - 1 FROM rows WHERE id = 1) WHERE id = 30";
    let query = "SELECT value FROM rows WHERE id = 30";
    assert_eq!(find_lowest_commit(&[&[begin], &[copy], &[query]]), durable_id + 1);
    client.volume.set_uploads_paused(false);
    assert_eq!(client.execute("SELECT count(*), sum(value) FROM rows"), "51,101");
}

#[test]
fn commit_without_changes_waits_for_the_commit_that_made_its_write_redundant() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&[]);
    let update = "UPDATE rows SET value = 5 WHERE id = 1";
    client.execute(update);
    client.execute_all(&["BEGIN IMMEDIATE", update]);
    let response = client.send_statements(&["COMMIT"]);
    assert_eq!(client.volume.get_transaction_id(), durable_id + 1);
    assert_eq!((response.transaction_id, response.confirmation), (durable_id + 1, Fresh));
}

#[test]
fn root_page_of_a_new_table_waits_for_the_commit_that_freed_it() {
    let (mut client, durable_id) =
        create_client_with_paused_uploads(&["CREATE TABLE blobs AS SELECT zeroblob(10000) AS a"]);
    client.execute("DELETE FROM blobs");
    let statements = ["CREATE TABLE other(a)", "SELECT rootpage FROM sqlite_schema"];
    assert_eq!(find_awaited_commit(&client, &statements), durable_id + 1);
}

#[test]
fn replayed_responses_of_a_transaction_show_one_durable_state() {
    // A busy machine can make one run too slow for a replay.
    for _ in 0..10 {
        let (mut client, durable_id) = create_client_with_paused_uploads(&[]);
        client.execute("UPDATE rows SET value = 3, padding = 'new' WHERE id = 1");
        let intermediate_snapshot = client.volume.get_latest_snapshot();
        client.execute("UPDATE rows SET value = 2 WHERE id = 1");
        let first =
            client.send_statements(&["BEGIN IMMEDIATE", "SELECT value FROM rows WHERE id = 1"]);
        client.volume.set_durable_snapshot(intermediate_snapshot);
        let second = client.send_statements(&["SELECT padding FROM rows WHERE id = 1"]);
        // Only the last commit has both values.
        assert_eq!(first.transaction_id.max(second.transaction_id), durable_id + 2);
    }
}

#[test]
fn page_numbers_wait_for_the_commit_that_extended_the_file() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&[]);
    client.execute("UPDATE rows SET padding = zeroblob(100000) WHERE id = 30");
    let statements = [
        "INSERT INTO items VALUES (zeroblob(5000))",
        "SELECT max(pageno) FROM dbstat WHERE name = 'items'",
    ];
    // The second run uses the cached statement.
    for _ in 0..2 {
        assert_eq!(find_awaited_commit(&client, &statements), durable_id + 1);
    }
    let query = "SELECT count(*) FROM json_each('[1]'), generate_series(1, 2)";
    assert_eq!(find_awaited_commit(&client, &[query]), durable_id);
}

#[test]
fn plan_shows_only_durable_statistics() {
    // The index that the planner chooses determines the order.
    const QUERY: &str = "SELECT c FROM pairs WHERE a = 1 AND b = 1";
    let (mut client, durable_id) = create_client_with_paused_uploads(&[
        "CREATE TABLE pairs(a, b, c)",
        "CREATE INDEX by_a ON pairs(a, c)",
        "CREATE INDEX by_b ON pairs(b, c DESC)",
        "INSERT INTO pairs SELECT value / 2, 1, value FROM generate_series(1, 200)",
        "ANALYZE",
    ]);
    client.execute_all(&[
        "UPDATE pairs SET a = b, b = a",
        "ANALYZE",
        "UPDATE pairs SET a = b, b = a",
    ]);
    let response = client.send_statements(&["BEGIN IMMEDIATE", QUERY, "ROLLBACK"]);
    assert_eq!(format_rows(&response.results[1]), "3;2");
    let response = client.open_stream().send_statements(&[QUERY]);
    assert_eq!((&*format_rows(&response.results[0]), response.transaction_id), ("2;3", durable_id));
}

#[test]
fn transaction_waits_for_the_statistics_of_its_plan() {
    let (mut client, durable_id) = create_client_with_paused_uploads(&["ANALYZE"]);
    client.execute_all(&["UPDATE sqlite_stat1 SET stat = '1000'", "ANALYZE sqlite_schema"]);
    assert_eq!(find_awaited_commit(&client, &[UPDATE_OTHER_ROW]), durable_id + 1);
}
