"""Connections that stay open while their streams expire, and then while their owner is killed."""

import pytest
from connections import connect, create_libsql_engine
from fixture import Database, kill_owner, wait_for_stream_expiry


@pytest.mark.parametrize("event", ["expiry", "kill"])
def test_idle_connections_continue_and_open_transactions_fail(
    database: Database, event: str
) -> None:
    idle, interrupted, engine = connect(database), connect(database), create_libsql_engine(database)
    idle.executescript("CREATE TABLE events (name TEXT); INSERT INTO events VALUES ('before');")
    # These clients keep their baton after a query.
    assert idle.execute("SELECT name FROM events").fetchall() == [("before",)]
    with engine.connect() as pooled:
        assert pooled.exec_driver_sql("SELECT count(*) FROM events").scalar() == 1
    interrupted.execute("INSERT INTO events VALUES ('lost')")

    if event == "kill":
        kill_owner(database.name)
    else:
        wait_for_stream_expiry()

    # No later statement of the transaction may autocommit.
    for _ in range(2):
        with pytest.raises(ValueError, match="transaction"):
            interrupted.execute("INSERT INTO events VALUES ('lost too')")
    with pytest.raises(ValueError, match="transaction"):
        interrupted.commit()
    idle.execute("INSERT INTO events VALUES ('libsql')")
    idle.commit()
    with engine.begin() as pooled:
        pooled.exec_driver_sql("INSERT INTO events VALUES ('sqlalchemy')")
    interrupted.rollback()
    interrupted.execute("INSERT INTO events VALUES ('rolled back')")
    interrupted.rollback()
    rows = interrupted.execute("SELECT name FROM events").fetchall()
    assert rows == [("before",), ("libsql",), ("sqlalchemy",)]
