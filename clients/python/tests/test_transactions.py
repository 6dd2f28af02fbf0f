"""Transactions, also with lost requests and responses."""

import contextlib
import os
import time
from unittest import mock

import pytest

import flotilla_db

INSERT = "INSERT INTO items (value) VALUES (?)"
LOSSES = ["drop_request", "drop_response", "bad_gateway"]


def assert_write_lock_is_free(database):
    """The server would take the lock from its holder only after 5 s."""
    writer = flotilla_db.connect(database.urls[0], database.token, timeout=4)
    writer.execute("BEGIN IMMEDIATE")
    writer.close()


@pytest.mark.parametrize(
    "sql",
    [
        "REPLACE INTO items VALUES (1, 1)",
        "/* comment */ INSERT INTO items VALUES (1, 1)",
        "WITH one AS (SELECT 1, 1) INSERT INTO items SELECT * FROM one",
        "DROP TABLE items",
        "PRAGMA user_version = 1",
    ],
)
def test_rollback_undoes_any_first_write(connection, read_values, sql):
    connection.execute(sql)
    connection.rollback()
    assert read_values() == []
    assert connection.execute("PRAGMA user_version").fetchone() == (0,)


def test_write_after_a_stale_read_fails(database, connection):
    connection.execute("SELECT count(*) FROM items")
    with flotilla_db.connect(database.urls[1], database.token) as other:
        other.execute(INSERT, [1])
    with pytest.raises(flotilla_db.OperationalError) as error:
        connection.execute(INSERT, [2])
    assert error.value.code == "SQLITE_BUSY"


def test_begin_may_follow_queries_but_no_write(connection):
    connection.execute("SELECT count(*) FROM items")
    connection.execute("BEGIN IMMEDIATE")
    connection.rollback()
    connection.execute(INSERT, [1])
    with pytest.raises(flotilla_db.OperationalError, match="within a transaction"):
        connection.execute("BEGIN")


def test_foreign_keys_pragma_after_a_query_takes_effect(connection):
    connection.execute("SELECT count(*) FROM items")
    connection.execute("PRAGMA foreign_keys = OFF")
    assert connection.execute("PRAGMA foreign_keys").fetchone() == (0,)


def test_conflict_rollback_aborts_the_rest(connection, read_values):
    connection.execute("INSERT INTO items VALUES (1, 'first')")
    with pytest.raises(flotilla_db.IntegrityError):
        connection.execute("INSERT OR ROLLBACK INTO items VALUES (1, 'second')")
    for action in (lambda: connection.execute(INSERT, ["rest"]), connection.commit):
        with pytest.raises(flotilla_db.DatabaseError):
            action()
    with connection:
        connection.execute(INSERT, ["next"])
    assert read_values() == ["next"]


def test_failed_commit_rolls_back(connection, read_values):
    connection.executescript(
        "CREATE TABLE links (id REFERENCES items DEFERRABLE INITIALLY DEFERRED)"
    )
    connection.execute("INSERT INTO links VALUES (1)")
    with pytest.raises(flotilla_db.IntegrityError):
        connection.commit()
    with connection:
        connection.execute(INSERT, ["parent"])
    assert connection.execute("SELECT * FROM links").fetchall() == []


def test_script_reports_its_error_and_stays_in_the_transaction(connection, read_values):
    connection.execute(INSERT, [1])
    with pytest.raises(flotilla_db.OperationalError, match="no such table"):
        connection.executescript("INSERT INTO items VALUES (2, 2); DELETE FROM missing")
    connection.rollback()
    assert read_values() == []


def test_only_requests_that_can_commit_have_a_key(database, proxy, connection):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None)
    statements = [
        ("SELECT 1", False),
        ("PRAGMA table_info(items)", False),
        ("DELETE FROM items", True),
        ("BEGIN", False),
        ("SAVEPOINT a", False),
        ("DELETE FROM items", False),
        ("RELEASE a", False),
        ("COMMIT", True),
        ("SAVEPOINT a", False),
        ("DELETE FROM items", False),
        ("RELEASE a", True),
        ("BEGIN", False),
        ("SELECT 1", False),
        ("COMMIT", False),
    ]
    for sql, _ in statements:
        connection.execute(sql)
    assert [bool(request.key) for request in proxy.requests] == [key for _, key in statements]


@pytest.mark.parametrize("fault", LOSSES)
def test_commit_takes_effect_once(database, proxy, read_values, fault):
    connection = flotilla_db.connect(proxy.url, database.token)
    connection.execute(INSERT, ["transaction"])
    proxy.faults += [fault] * 5
    connection.commit()
    connection.isolation_level = None
    proxy.faults += [fault] * 5
    assert connection.execute(INSERT, ["statement"]).lastrowid == 2
    proxy.faults += [fault] * 5
    connection.executemany(INSERT, [["many"]])
    proxy.faults += [fault] * 5
    connection.executescript("INSERT INTO items (value) VALUES ('script')")
    assert read_values() == ["transaction", "statement", "many", "script"]


@pytest.mark.parametrize(
    "fault",
    [
        (504, b'{"code": 504, "message": "timeout"}'),
        (502, b'{"code": "BAD_GATEWAY", "message": "a", "error": "a"}'),
        (500, b'{"code": "INTERNAL_ERROR", "message": "a"}'),
        (403, b"<html>blocked</html>"),
    ],
)
def test_error_of_a_proxy_hides_no_commit(database, proxy, read_values, fault):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None)
    proxy.faults.append(fault)
    connection.execute(INSERT, ["once"])
    assert read_values() == ["once"]


def test_lasting_refusal_of_a_proxy_leaves_the_outcome_unknown(database, proxy, connection):
    proxy.faults += [(404, b"not found")] * 4
    with pytest.raises(flotilla_db.OutcomeUnknownError, match="404"):
        flotilla_db.connect(proxy.url, database.token, isolation_level=None).execute(INSERT, [1])
    assert len(proxy.requests) == 3


@pytest.mark.parametrize("ending", ["commit", "rollback"])
@pytest.mark.parametrize("failure", [OSError("disk full"), KeyboardInterrupt()])
def test_failure_of_the_temporary_file_loses_no_later_write(
    database, proxy, read_values, ending, failure
):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None)
    connection.begin()
    connection.execute(INSERT, ["first"])
    proxy.faults.append("stream")
    cursor = connection.execute("SELECT value FROM generate_series(1, 100000)")
    proxy.stream_gate.set()
    is_interrupted = isinstance(failure, KeyboardInterrupt)
    with (
        mock.patch("tempfile.SpooledTemporaryFile.write", side_effect=failure),
        pytest.raises(KeyboardInterrupt) if is_interrupted else contextlib.nullcontext(),
    ):
        getattr(connection, ending)()
    connection.execute(INSERT, ["later"])
    assert read_values() == ["first"] * (ending == "commit" and not is_interrupted) + ["later"]
    with pytest.raises(flotilla_db.OperationalError, match="incomplete"):
        cursor.fetchall()


@pytest.mark.parametrize("fault", LOSSES)
def test_lost_statement_aborts_its_transaction(database, proxy, read_values, fault):
    connection = flotilla_db.connect(proxy.url, database.token)
    connection.execute("PRAGMA foreign_keys = OFF")
    connection.execute(INSERT, ["first"])
    proxy.faults.append(fault)
    for action in [lambda: connection.execute(INSERT, ["rest"])] * 2 + [connection.commit]:
        with pytest.raises(flotilla_db.OperationalError) as error:
            action()
        assert not isinstance(error.value, flotilla_db.OutcomeUnknownError)
    assert_write_lock_is_free(database)
    assert connection.execute("PRAGMA foreign_keys").fetchone() == (0,)
    assert read_values() == []


@pytest.mark.parametrize("fault", LOSSES)
def test_request_that_continues_no_transaction_is_repeated(database, proxy, read_values, fault):
    connection = flotilla_db.connect(proxy.url, database.token)
    connection.execute("PRAGMA foreign_keys = OFF")
    for sql in [
        "PRAGMA foreign_keys",
        "SELECT count(*) FROM items",
        "DELETE FROM items RETURNING 0",
    ]:
        proxy.faults.append(fault)
        assert connection.execute(sql).fetchall() == ([] if "DELETE" in sql else [(0,)])
        connection.commit()
    proxy.faults.append(fault)
    with connection:
        connection.execute(INSERT, ["once"])
    assert read_values() == ["once"]


def test_commit_without_any_response_has_an_unknown_outcome(database, proxy, read_values):
    connection = flotilla_db.connect(proxy.url, database.token, timeout=3)
    connection.execute(INSERT, ["committed"])
    proxy.faults += ["drop_response"] * 1000
    with pytest.raises(flotilla_db.OutcomeUnknownError):
        connection.commit()
    proxy.faults.clear()
    assert connection.execute("SELECT value FROM items").fetchall() == [("committed",)]


def test_unreachable_server_is_a_plain_error(database, proxy):
    proxy.__exit__()
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None)
    start_time = time.monotonic()
    with pytest.raises(flotilla_db.OperationalError) as error:
        connection.execute("CREATE TABLE t (x)")
    assert not isinstance(error.value, flotilla_db.OutcomeUnknownError)
    assert time.monotonic() - start_time < 30


def test_lost_temporary_objects_close_the_connection(database, proxy):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None)
    connection.execute("CREATE TEMP TABLE scratch (x)")
    proxy.faults.append("drop_response")
    with pytest.raises(flotilla_db.OperationalError):
        connection.execute("SELECT * FROM scratch")
    assert connection.closed


@pytest.mark.parametrize("is_closed", [True, False])
def test_discarded_connection_frees_the_write_lock(database, read_values, is_closed):
    connection = flotilla_db.connect(database.urls[0], database.token)
    connection.execute(INSERT, [1])
    if is_closed:
        connection.close()
    del connection
    assert_write_lock_is_free(database)
    assert read_values() == []


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_process_shares_no_socket_and_no_transaction(database, connection, read_values):
    connection.execute(INSERT, ["parent"])
    child_pid = os.fork()
    is_correct = False
    try:
        reader = flotilla_db.connect(database.urls[0], database.token, timeout=20)
        pid_rows = [reader.execute("SELECT ?", [os.getpid()]).fetchone() for _ in range(50)]
        is_correct = set(pid_rows) == {(os.getpid(),)}
    finally:
        if child_pid == 0:
            connection.close()
            os._exit(not is_correct)
    assert is_correct and os.waitpid(child_pid, 0)[1] == 0
    connection.commit()
    assert read_values() == ["parent"]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("method_name", ["commit", "rollback"])
def test_forked_process_cannot_end_the_transaction_of_its_parent(
    connection, read_values, method_name
):
    connection.execute(INSERT, ["first"])
    if (child_pid := os.fork()) == 0:
        try:
            getattr(connection, method_name)()
        finally:
            os._exit(not connection.closed)
    assert os.waitpid(child_pid, 0)[1] == 0
    assert read_values() == []
    connection.execute(INSERT, ["second"])
    connection.commit()
    assert read_values() == ["first", "second"]
