import contextlib
from typing import Any

import pytest
from connections import ABORTING_INSERT, PARENT_AND_CHILD, connect, start_lossy_proxy
from fixture import Database, create_database

MIGRATION = """
    CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
    CREATE TABLE books (id INTEGER PRIMARY KEY, author_id INTEGER REFERENCES authors);
    ALTER TABLE books ADD COLUMN title TEXT DEFAULT 'untitled';
    PRAGMA user_version = 3;
"""


def test_values_round_trip(database: Database) -> None:
    values = (None, -(2**31), 1.5, "naïve '\"; 😀", b"\x00\xff\x01\x02")
    assert connect(database).execute("SELECT ?, ?, ?, ?, ?", values).fetchall() == [values]


def test_infinite_float_is_parsed(database: Database) -> None:
    row = connect(database).execute("SELECT 9e999, -9e999").fetchone()
    assert [float(value) for value in row] == [float("inf"), float("-inf")]


def test_rebuilding_a_parent_keeps_its_children(database: Database) -> None:
    connection = connect(database)
    connection.executescript(";".join(PARENT_AND_CHILD))
    for sql in [
        "PRAGMA foreign_keys = OFF",
        "CREATE TABLE new_parent (id INTEGER PRIMARY KEY)",
        "INSERT INTO new_parent SELECT id FROM parent",
        "DROP TABLE parent",
        "ALTER TABLE new_parent RENAME TO parent",
    ]:
        connection.execute(sql)
    connection.commit()
    assert connection.execute("SELECT parent_id FROM child").fetchall() == [(1,)]


def test_migration_is_visible_through_every_node(database: Database) -> None:
    connect(database).executescript(MIGRATION)
    for node_index in range(len(database.urls)):
        connection = connect(database, node_index=node_index)
        assert connection.execute("PRAGMA user_version").fetchone() == (3,)
        columns = connection.execute("SELECT * FROM books").description
        assert [column[0] for column in columns] == ["id", "author_id", "title"]


def test_transactions_commit_and_roll_back(database: Database) -> None:
    connection, observer = connect(database), connect(database, node_index=1)
    connection.executescript(MIGRATION)
    connection.executemany("INSERT INTO authors (name) VALUES (?)", [("a",), ("b",)])
    assert connection.in_transaction
    assert observer.execute("SELECT name FROM authors").fetchall() == []
    connection.commit()
    assert connection.execute("INSERT INTO authors (name) VALUES ('c')").lastrowid == 3
    connection.rollback()
    assert observer.execute("SELECT name FROM authors").fetchall() == [("a",), ("b",)]


def test_transaction_is_aborted_after_a_commit_fails_on_a_deferred_key(database: Database) -> None:
    connection, observer = connect(database), connect(database, node_index=1)
    connection.executescript("""
        CREATE TABLE parent (id INTEGER PRIMARY KEY);
        CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    """)
    query = "SELECT (SELECT count(*) FROM parent), (SELECT count(*) FROM child)"
    connection.execute("INSERT INTO child VALUES (7)")
    for _ in range(2):
        with pytest.raises(ValueError, match="FOREIGN KEY constraint failed"):
            connection.commit()
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.execute("INSERT INTO parent VALUES (7)")
    connection.rollback()
    connection.execute("INSERT INTO parent VALUES (7)")
    connection.commit()
    assert observer.execute(query).fetchone() == (1, 0)


@pytest.mark.parametrize("lost_statement", ["COMMIT", "ROLLBACK", "INSERT"])
def test_nothing_autocommits_after_a_lost_response(database: Database, lost_statement: str) -> None:
    observer = connect(database, node_index=1)
    observer.executescript("CREATE TABLE events (name TEXT)")
    with start_lossy_proxy(database, lost_statement) as proxied_database:
        connection = connect(proxied_database)
        with pytest.raises(ValueError, match="connection closed"):
            connection.execute("INSERT INTO events VALUES ('unknown')")
            connection.rollback() if lost_statement == "ROLLBACK" else connection.commit()
        for _ in range(3):
            with contextlib.suppress(ValueError):
                connection.rollback()
            with contextlib.suppress(ValueError):
                connection.execute("INSERT INTO events VALUES ('rolled back')")
        connection.rollback()
        connection.execute("INSERT INTO events VALUES ('committed')")
        connection.commit()
    rows = observer.execute("SELECT name FROM events WHERE name != 'unknown'").fetchall()
    assert rows == [("committed",)]


def test_savepoint_outside_a_transaction_fails(database: Database) -> None:
    connection = connect(database)
    with pytest.raises(ValueError, match="send BEGIN first"):
        connection.execute("SAVEPOINT point")
    assert not connection.in_transaction


def test_large_integer_is_refused_instead_of_rounded(database: Database) -> None:
    connection, value = connect(database), 2**53 + 1
    with pytest.raises(ValueError, match="may have lost digits"):
        connection.execute("SELECT ?", (value,)).fetchone()
    assert connection.execute("SELECT CAST(? AS INTEGER)", (str(value),)).fetchone() == (value,)


def test_pragma_applies_to_the_next_statement(database: Database) -> None:
    connection = connect(database)
    connection.executescript(";".join(PARENT_AND_CHILD))
    connection.execute("PRAGMA foreign_keys = OFF")
    connection.execute("DELETE FROM parent")
    connection.commit()
    assert connection.execute("SELECT parent_id FROM child").fetchall() == [(1,)]


def test_script_of_a_cursor_reports_its_error(database: Database) -> None:
    connection = connect(database)
    connection.executescript(";".join(PARENT_AND_CHILD))
    with pytest.raises(ValueError, match="no such table: missing"):
        connection.cursor().executescript("DELETE FROM missing;")


def test_connection_is_usable_after_errors(database: Database) -> None:
    connection = connect(database)
    connection.executescript(MIGRATION)
    with pytest.raises(ValueError, match="FOREIGN KEY constraint failed"):
        connection.execute("INSERT INTO books (author_id) VALUES (7)")
    with pytest.raises(ValueError, match="no such table: missing"):
        connection.execute("SELECT * FROM missing")
    connection.rollback()
    assert connection.execute("SELECT count(*) FROM books").fetchone() == (0,)


def test_tokens_are_limited_to_their_database_and_access(database: Database) -> None:
    connect(database).executescript(MIGRATION)
    for token in ("", create_database().token):
        with pytest.raises(ValueError, match="status=40[13]"):
            connect(database, token).execute("SELECT 1")
    reader = connect(database, database.read_only_token)
    with pytest.raises(ValueError, match="read-?only"):
        reader.execute("DROP TABLE books")
    assert reader.execute("SELECT count(*) FROM books").fetchone() == (0,)


def test_rollback_undoes_a_write_after_the_conflict_clause_of_a_cursor(database: Database) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (value NOT NULL)")
    with pytest.raises(ValueError, match="NOT NULL"):
        connection.execute("INSERT OR ROLLBACK INTO items VALUES (NULL) RETURNING 1").fetchall()
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.execute("INSERT INTO items VALUES (1)")
    connection.rollback()
    assert connect(database).execute("SELECT value FROM items").fetchall() == []


@pytest.mark.parametrize("suffix", ["", "BEGIN; DELETE FROM items; DELETE FROM missing; COMMIT;"])
def test_script_runs_after_the_commit_of_an_aborted_transaction(
    database: Database, suffix: str
) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (value NOT NULL)")
    connection.execute("INSERT INTO items VALUES (0)")
    with pytest.raises(ValueError, match="response"):
        connection.execute(ABORTING_INSERT).fetchall()
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.commit()
    connection.executescript(f"INSERT INTO items VALUES (1);{suffix}")
    assert not connection.in_transaction
    connection.commit()
    assert connect(database).execute("SELECT value FROM items").fetchall() == [(1,)]


def connect_with_failed_commit(database: Database) -> Any:
    connection = connect(database)
    connection.executescript("CREATE TABLE items (value UNIQUE); INSERT INTO items VALUES (1);")
    with pytest.raises(ValueError, match="UNIQUE"):
        connection.execute("INSERT OR ROLLBACK INTO items VALUES (1)")
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.commit()
    return connection


@pytest.mark.parametrize(
    ("begin", "end"),
    [
        ("BEGIN", "COMMIT"),
        ("SAVEPOINT a", "RELEASE SAVEPOINT A"),
        ("SAVEPOINT a; SAVEPOINT b", "RELEASE b; RELEASE a"),
        ("SAVEPOINT a; RELEASE a; SAVEPOINT b", "RELEASE b"),
    ],
)
def test_failed_script_after_a_failed_commit_commits_nothing(
    database: Database, begin: str, end: str
) -> None:
    connection = connect_with_failed_commit(database)
    inserts = "INSERT INTO items VALUES (2); INSERT INTO items VALUES (1)"
    connection.executescript(f"{begin}; {inserts}; {end};")
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.commit()
    assert connect(database).execute("SELECT value FROM items").fetchall() == [(1,)]


def test_transaction_of_a_script_replaces_that_of_a_failed_commit(database: Database) -> None:
    connection = connect_with_failed_commit(database)
    connection.executescript("BEGIN; INSERT INTO items VALUES (2); COMMIT;")
    connection.execute("INSERT INTO items VALUES (3)")
    connection.commit()
    assert connect(database).execute("SELECT value FROM items").fetchall() == [(1,), (2,), (3,)]


def test_script_after_a_deferred_violation_runs_and_repairs_nothing(database: Database) -> None:
    connection = connect(database)
    connection.executescript("""
        CREATE TABLE parent (id INTEGER PRIMARY KEY);
        CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    """)
    with pytest.raises(ValueError, match="FOREIGN KEY"), connection:
        connection.execute("INSERT INTO child VALUES (7)")
    connection.executescript("INSERT INTO parent VALUES (7);")
    assert connect(database).execute("SELECT id FROM parent").fetchall() == [(7,)]
    with pytest.raises(ValueError, match="ROLLBACK"):
        connection.commit()
