import pytest
import turso_serverless
from fixture import Database, call_admin_api


def block_reads(database: Database, is_blocked: bool) -> None:
    call_admin_api(f"/v1/namespaces/{database.name}/config", {"block_reads": is_blocked})


def test_refused_commit_does_not_succeed_later(database: Database) -> None:
    connection = turso_serverless.connect(database.urls[0], auth_token=database.token)
    connection.execute("CREATE TABLE items (value)")
    connection.execute("INSERT INTO items VALUES (1)")
    for is_blocked in True, False:
        block_reads(database, is_blocked)
        with pytest.raises(turso_serverless.Error):
            connection.commit()
    connection.rollback()
    assert connection.execute("SELECT * FROM items").fetchall() == []


def test_refusal_keeps_pragmas(database: Database) -> None:
    connection = turso_serverless.connect(database.urls[0], auth_token=database.token)
    connection.execute("PRAGMA foreign_keys = OFF")
    block_reads(database, True)
    for execute in connection.execute, connection.executescript:
        with pytest.raises(turso_serverless.Error):
            execute("SELECT 1")
    block_reads(database, False)
    assert connection.execute("PRAGMA foreign_keys").fetchall() == [(0,)]


def test_text_with_unicode_line_breaks_is_read(database: Database) -> None:
    connection = turso_serverless.connect(database.urls[0], auth_token=database.token)
    text = "a\x85\u2028\u2029b"
    assert connection.execute(f"SELECT '{text}'").fetchall() == [(text,)]


def test_write_after_a_failed_script_joins_no_transaction(database: Database) -> None:
    connection = turso_serverless.connect(
        database.urls[0], auth_token=database.token, isolation_level=None
    )
    connection.execute("CREATE TABLE items (value)")
    with pytest.raises(turso_serverless.Error, match="no such table"):
        connection.executescript("BEGIN; INSERT INTO items VALUES (1); DELETE FROM missing; COMMIT")
    with pytest.raises(turso_serverless.Error, match="ROLLBACK"):
        connection.execute("INSERT INTO items VALUES (2)")
    connection.execute("ROLLBACK")
    assert connection.execute("SELECT * FROM items").fetchall() == []
