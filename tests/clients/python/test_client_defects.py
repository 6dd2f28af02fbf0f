"""Defects of stock clients that no response corrects (journal/client-defects.md)."""

import django
import pytest
from connections import ABORTING_INSERT, connect, create_libsql_engine
from django.conf import settings
from fixture import Database
from sqlalchemy import text
from sqlalchemy.orm import Session


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client sends it without BEGIN")
@pytest.mark.parametrize("prefix", ["REPLACE", "WITH unused AS (SELECT 1) INSERT", "/**/ INSERT"])
def test_rollback_undoes_the_first_write(database: Database, prefix: str) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (value)")
    connection.execute(f"{prefix} INTO items VALUES (1)")
    connection.rollback()
    assert connection.execute("SELECT value FROM items").fetchall() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client hides a script's errors")
def test_script_in_an_aborted_transaction_runs_or_fails(database: Database) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (value NOT NULL)")
    with pytest.raises(ValueError, match="response"):
        connection.execute(ABORTING_INSERT).fetchall()
    try:
        connection.executescript("INSERT INTO items VALUES (1);")
    except ValueError:
        return
    assert connect(database).execute("SELECT value FROM items").fetchall() == [(1,)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the client discards it")
def test_script_reports_its_error(database: Database) -> None:
    with pytest.raises(ValueError, match="no such table"):
        connect(database).executescript("DELETE FROM missing;")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client sends a float")
def test_integer_above_32_bits_keeps_its_type(database: Database) -> None:
    assert connect(database).execute("SELECT typeof(?)", (2**31,)).fetchone() == ("integer",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client ignores a cursor's rowid")
def test_lastrowid_follows_an_insert_with_returning(database: Database) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (id INTEGER PRIMARY KEY)")
    cursor = connection.execute("INSERT INTO items VALUES (7) RETURNING id")
    cursor.fetchall()
    assert cursor.lastrowid == 7


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the pool gets it without a rollback")
def test_aborted_transaction_fails_no_later_session(database: Database) -> None:
    engine = create_libsql_engine(database)
    with engine.begin() as connection:
        connection.exec_driver_sql("CREATE TABLE items (value NOT NULL)")
    with pytest.raises(ValueError, match="ROLLBACK"), Session(engine) as session:
        session.execute(text("INSERT INTO items VALUES (0)"))
        with pytest.raises(ValueError, match="response"):
            session.execute(text(ABORTING_INSERT)).all()
        session.commit()
    with Session(engine) as session:
        assert session.scalar(text("SELECT count(*) FROM items")) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client keeps Hrana's string")
def test_created_django_model_has_an_integer_key(database: Database) -> None:
    connect(database).execute("CREATE TABLE auth_group (id INTEGER PRIMARY KEY, name)")
    backend = {"ENGINE": "django_libsql", "NAME": database.urls[0], "AUTH_TOKEN": database.token}
    applications = ["django.contrib.contenttypes", "django.contrib.auth"]
    settings.configure(DATABASES={"default": backend}, INSTALLED_APPS=applications)
    django.setup()
    from django.contrib.auth.models import Group

    assert Group.objects.create(name="new").pk == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client hides a script's errors")
def test_script_with_an_open_savepoint_commits_or_fails(database: Database) -> None:
    connection = connect(database)
    connection.execute("CREATE TABLE items (value)")
    try:
        connection.executescript("SAVEPOINT point; INSERT INTO items VALUES (1);")
        connection.commit()
    except ValueError:
        return
    assert connect(database).execute("SELECT value FROM items").fetchall() == [(1,)]
