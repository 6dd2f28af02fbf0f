"""The local replica of the package `libsql`."""

import random
from pathlib import Path

import libsql
import pytest
from fixture import Database, kill_owner

QUERY = "SELECT id, value FROM items ORDER BY id"


def test_offline_replica_cannot_push(database: Database, tmp_path: Path) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    replica = libsql.connect(path, sync_url=url, auth_token=database.token, offline=True)
    replica.execute("CREATE TABLE items (value)")
    replica.commit()
    with pytest.raises(ValueError, match="accepts no pushed pages"):
        replica.sync()


def test_replica_equals_the_server_across_a_kill(database: Database, tmp_path: Path) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    server = libsql.connect(url, auth_token=database.token, isolation_level=None)
    replica = libsql.connect(path, sync_url=url, auth_token=database.token, isolation_level=None)
    replica.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, value)")
    generator = random.Random(1)
    for round_index in range(40):
        count = generator.randrange(1, 300)
        statements = [
            f"INSERT INTO items (value) SELECT randomblob(3000) FROM generate_series(1, {count})",
            f"UPDATE items SET value = {count} WHERE id % 300 = {count}",
            f"DELETE FROM items WHERE id % 3 = {count % 3}",
            f"ALTER TABLE items ADD COLUMN column_{round_index}",
        ]
        server.execute(generator.choice(statements))
        if round_index == 20:
            kill_owner(database.name)
        replica.sync()
        assert replica.execute(QUERY).fetchall() == server.execute(QUERY).fetchall()
        assert replica.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
