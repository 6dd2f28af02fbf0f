"""The local replica of the package `libsql`."""

import os
from pathlib import Path
from typing import Any

import libsql
import pytest
from changes import apply_changes
from fixture import Database

QUERIES = [
    "SELECT sql FROM sqlite_schema ORDER BY name",
    "SELECT * FROM items ORDER BY id",
    "PRAGMA integrity_check",
]


def test_offline_replica_cannot_push(database: Database, tmp_path: Path) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    replica = libsql.connect(path, sync_url=url, auth_token=database.token, offline=True)
    replica.execute("CREATE TABLE items (value)")
    replica.commit()
    with pytest.raises(ValueError, match="accepts no pushed pages"):
        replica.sync()


def test_replica_reads_its_writes(database: Database, tmp_path: Path) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    replica = libsql.connect(path, sync_url=url, auth_token=database.token, isolation_level=None)
    replica.execute("CREATE TABLE items (value)")
    for count in range(1, 10):
        replica.execute("INSERT INTO items VALUES (1)")
        assert replica.execute("SELECT count(*) FROM items").fetchall() == [(count,)]


def test_replica_cannot_write_a_rounded_integer(database: Database, tmp_path: Path) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    replica = libsql.connect(path, sync_url=url, auth_token=database.token, isolation_level=None)
    replica.execute("CREATE TABLE items (id INTEGER PRIMARY KEY)")
    with pytest.raises(ValueError, match="UNSAFE_REQUEST"):
        replica.execute("INSERT INTO items VALUES (?)", (1234567890123456789,))
    assert replica.execute("SELECT id FROM items").fetchall() == []


# The last test, because it ends two nodes.
def test_replica_equals_the_server_after_each_change(database: Database, tmp_path: Path) -> None:
    token, url = os.environ["FLOTILLA_ADMIN_TOKEN"], database.urls[0]

    def open_replica(file_name: str) -> Any:
        return libsql.connect(str(tmp_path / file_name), sync_url=url, auth_token=token)

    replica = open_replica("replica.db")
    for change in apply_changes(database.name):
        if change.is_recreated:
            with pytest.raises(ValueError, match="delete its files"):
                replica.sync()
            replica = open_replica("new.db")
        elif change.url != url:
            url = change.url
            replica.close()
            replica = open_replica("replica.db")
        replica.sync()
        server = libsql.connect(url, auth_token=token)
        for query in QUERIES:
            is_equal = replica.execute(query).fetchall() == server.execute(query).fetchall()
            assert is_equal, f"{query} differs after {change.description}"
