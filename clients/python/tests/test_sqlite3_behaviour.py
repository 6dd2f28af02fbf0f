"""The attributes and pragmas of `sqlite3` have their effect, or raise an error."""

import os
import sqlite3

import pytest

import flotilla_db

FAMILY = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1), (2);
    INSERT INTO child VALUES (1), (2);
"""
KEYS_OFF = "PRAGMA foreign_keys = OFF"


def read_children(connection):
    return connection.execute("SELECT id FROM child").fetchall()


@pytest.mark.parametrize("name", ["autocommit", "row_factory", "text_factory", "total_changes"])
def test_attribute_without_an_effect_cannot_be_assigned(name):
    connection = flotilla_db.connect("http://host/db/a/", check_same_thread=False)
    for target in (connection, connection.cursor()):
        with pytest.raises(AttributeError, match=name):
            setattr(target, name, True)


def test_subclass_cannot_assign_autocommit():
    class Subclass(flotilla_db.Connection):
        pass

    with pytest.raises(AttributeError, match="isolation_level"):
        Subclass("http://host/db/a/").autocommit = True


@pytest.mark.parametrize("ending", ["commit", "rollback"])
@pytest.mark.parametrize(
    "calls",
    [
        ["ALTER TABLE parent ADD name", KEYS_OFF],
        ["CREATE TABLE a (x)", KEYS_OFF, "PRAGMA main.foreign_keys('yes')"],
        ["WITH a AS (SELECT 3) INSERT INTO parent SELECT * FROM a", KEYS_OFF],
        ["INSERT INTO parent VALUES (3)", KEYS_OFF],
        ["INSERT INTO parent VALUES (3)", f"{KEYS_OFF};"],
        ["BEGIN", f"{KEYS_OFF};"],
        ["BEGIN", "INSERT INTO parent VALUES (3)", f"{KEYS_OFF};"],
        ["BEGIN IMMEDIATE", "SELECT 1;", KEYS_OFF],
        ["BEGIN;", KEYS_OFF],
        [f"BEGIN; {KEYS_OFF};"],
        ["BEGIN;", f"{KEYS_OFF};"],
        ["SELECT 1", f"CREATE TRIGGER t INSERT ON child BEGIN SELECT 1; END; {KEYS_OFF};"],
    ],
)
def test_foreign_keys_pragma_applies_where_it_does_in_sqlite3(connection, calls, ending):
    outcomes = []
    reference = sqlite3.connect(":memory:")
    reference.execute("PRAGMA foreign_keys = ON")
    for target in (connection, reference):
        target.executescript(FAMILY)
        for sql in calls:
            target.executescript(sql) if sql.endswith(";") else target.execute(sql)
        target.execute("DELETE FROM parent WHERE id = 1")
        outcomes.append([read_children(target)])
        getattr(target, ending)()
        target.execute("DELETE FROM parent WHERE id = 2")
        outcomes[-1].append(read_children(target))
    assert outcomes[0] == outcomes[1]


def test_foreign_keys_pragma_after_a_savepoint_is_an_error(connection):
    for sql in ["SAVEPOINT a", "INSERT INTO items VALUES (1, 1)", "RELEASE a"]:
        connection.execute(sql)
    with pytest.raises(flotilla_db.OperationalError, match="commit or roll back first"):
        connection.execute(KEYS_OFF)


def test_foreign_keys_pragma_after_an_invalid_write_is_an_error(connection):
    with pytest.raises(flotilla_db.OperationalError, match="no such table"):
        connection.execute("DELETE FROM missing")
    with pytest.raises(flotilla_db.OperationalError, match="commit or roll back first"):
        connection.execute(KEYS_OFF)


def test_suspension_as_the_first_statement_ends_with_its_transaction(connection):
    connection.executescript(FAMILY)
    with connection:
        connection.execute("PRAGMA foreign_keys = SUSPEND")
        connection.execute("REPLACE INTO parent VALUES (1)")
        connection.execute("PRAGMA foreign_keys = RESUME")
    connection.execute("DELETE FROM parent WHERE id = 2")
    assert read_children(connection) == [(1,)]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_process_does_not_continue_without_the_foreign_keys_pragma(database):
    connection = flotilla_db.connect(database.urls[0], database.token)
    connection.execute(KEYS_OFF)
    if (child_pid := os.fork()) == 0:
        os._exit(not connection.closed)
    assert os.waitpid(child_pid, 0)[1] == 0
