"""A first write after another's commit continues if the transaction's reads are still the same."""

import pytest
from test_transactions import assert_write_lock_is_free

import flotilla_db

READ = "SELECT value FROM items WHERE id = 1"
WRITE = "UPDATE items SET value = 'written' WHERE id = 1"


@pytest.fixture
def other(database, connection):
    connection.executescript("INSERT INTO items VALUES (1, 0.0), (2, 0)")
    return flotilla_db.connect(database.urls[1], database.token, isolation_level=None)


@pytest.mark.parametrize("begin_sql", ["", "BEGIN"])
@pytest.mark.parametrize("uses_executemany", [False, True])
def test_commit_of_another_row_fails_no_write(
    connection, other, read_values, begin_sql, uses_executemany
):
    for sql in [begin_sql, READ, "PRAGMA table_info(items)", "SAVEPOINT a", "SELECT 9e999, x'00'"]:
        connection.execute(sql)
    cursor = connection.execute("SELECT value FROM generate_series(1, 40000)")
    other.execute("UPDATE items SET value = 'other' WHERE id = 2")
    connection.executemany(WRITE, [()]) if uses_executemany else connection.execute(WRITE)
    connection.execute("RELEASE a")
    assert read_values() == [0.0, "other"]
    connection.commit()
    assert read_values() == ["written", "other"]
    assert len(cursor.fetchall()) == 40000


@pytest.mark.parametrize(
    ("query", "change"),
    [
        (READ, "UPDATE items SET value = -0.0"),
        (READ, "UPDATE items SET value = 0"),
        (READ, "ALTER TABLE items RENAME value TO other"),
        ("SELECT * FROM items WHERE id = 3", "INSERT INTO items VALUES (3, 0)"),
        ("PRAGMA user_version", "PRAGMA user_version = 1"),
    ],
)
def test_changed_result_fails_the_write_and_the_rest(database, connection, other, query, change):
    connection.execute("SELECT 1")
    connection.execute(query)
    connection.execute("SELECT 2")
    other.execute(change)
    for sql in ["DELETE FROM items", "SELECT 1", "COMMIT"]:
        with pytest.raises(flotilla_db.OperationalError) as error:
            connection.execute(sql)
        assert error.value.code == "SQLITE_BUSY"
        assert_write_lock_is_free(database)


def test_result_that_was_not_recorded_fails_the_write(connection, other):
    connection.execute("SELECT hex(zeroblob(500)) FROM generate_series(1, 5000)").fetchall()
    other.execute("DELETE FROM items WHERE id = 2")
    with pytest.raises(flotilla_db.OperationalError, match="locked"):
        connection.execute(WRITE)


def test_error_that_the_application_has_seen_fails_the_write(connection, other):
    connection.execute(READ)
    with pytest.raises(flotilla_db.OperationalError, match="no such table"):
        connection.execute("SELECT * FROM later")
    other.execute("CREATE TABLE later (x)")
    with pytest.raises(flotilla_db.OperationalError, match="locked"):
        connection.execute("DELETE FROM items")


def test_lock_after_a_read_gives_later_reads_the_latest_state(connection, other):
    connection.execute(READ)
    other.execute("UPDATE items SET value = 'other' WHERE id = 2")
    connection.acquire_write_lock()
    assert connection.execute("SELECT value FROM items WHERE id = 2").fetchall() == [("other",)]


def test_lock_after_a_random_result_succeeds_without_another_commit(connection, other, read_values):
    for sql in [READ, "SAVEPOINT a", "SELECT random() FROM items"]:
        connection.execute(sql)
    connection.acquire_write_lock()
    for sql in ["DELETE FROM items", "ROLLBACK TO a", WRITE, "COMMIT"]:
        connection.execute(sql)
    assert read_values() == ["written", 0]


def test_lock_fails_if_another_commit_has_changed_a_result(database, connection, other):
    connection.execute(READ)
    other.execute(WRITE)
    with pytest.raises(flotilla_db.OperationalError, match="changed what this one has read"):
        connection.acquire_write_lock()
    assert_write_lock_is_free(database)
