import pytest
from connections import connect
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
