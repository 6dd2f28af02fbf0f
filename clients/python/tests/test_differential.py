"""Seeded random programs of interleaved connections, against `sqlite3`.

Each step has SQLite's outcome, or fails for a stated reason and commits nothing.
`FLOTILLA_DIFFERENTIAL_SEEDS` sets the number of seeds.
"""

import datetime
import os
import random
import sqlite3
import time
from collections import Counter

import fixture
import pytest

import flotilla_db

STEP_COUNT = 400
SCHEMA = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY, value CHECK (value < 4));
    CREATE TABLE child (id INTEGER PRIMARY KEY, parent_id REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE link (id INTEGER PRIMARY KEY, parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE event (id INTEGER PRIMARY KEY, value);
    CREATE TRIGGER log AFTER DELETE ON parent BEGIN INSERT INTO event (value) VALUES (old.id); END;
    INSERT INTO parent VALUES (0, 0), (1, 1), (2, 2);
"""
TABLES = ["parent", "child", "link", "event"]
#: `{a}` and `{b}` are small integers.
QUERIES = [
    "SELECT * FROM parent WHERE id = {a}",
    "SELECT count(*) FROM child WHERE parent_id = {a}",
    "SELECT * FROM link ORDER BY id",
    "SELECT * FROM extra ORDER BY id",
    "SELECT user_version, (SELECT count(*) FROM link) FROM pragma_user_version",
]
WRITES = [
    "INSERT INTO parent VALUES ({a}, {b})",
    "REPLACE INTO parent VALUES ({a}, {b})",
    "UPDATE parent SET value = value + 1 WHERE id = {a} RETURNING value",
    "DELETE FROM parent WHERE id = {a}",
    "INSERT INTO child (parent_id) VALUES ({a})",
    "INSERT INTO child (parent_id) VALUES ({a}), ({b})",
    "INSERT INTO link (parent_id) VALUES ({a})",
    "DELETE FROM link",
    "INSERT INTO extra (id) VALUES ({a})",
    "INSERT OR ROLLBACK INTO parent VALUES ({a}, 0)",
    "WITH one AS (SELECT {a}) INSERT INTO child (parent_id) SELECT * FROM one",
]
SCHEMA_CHANGES = [
    "CREATE TABLE extra (id INTEGER PRIMARY KEY)",
    "ALTER TABLE extra ADD value DEFAULT {a}",
    "DROP TABLE extra",
    "CREATE UNIQUE INDEX child_parent ON child (parent_id)",
    "DROP INDEX child_parent",
    "PRAGMA user_version = {a}",
]
PRAGMAS = [
    "PRAGMA foreign_keys = OFF",
    "PRAGMA foreign_keys = ON",
    "PRAGMA foreign_keys(1)",
    "PRAGMA foreign_keys",
    "PRAGMA recursive_triggers = {a}",
    "PRAGMA ignore_check_constraints = {a}",
]
SCRIPTS = [
    "PRAGMA foreign_keys = OFF; REPLACE INTO parent VALUES ({a}, 0); PRAGMA foreign_keys = ON",
    "INSERT INTO event (value) VALUES ({a}); INSERT INTO parent VALUES ({b}, 0)",
    "DELETE FROM child WHERE id % 5 = {a}; PRAGMA foreign_keys = {b}",
]
FAULTS = [
    "drop_request",
    "drop_response",
    "delay_request",
    "bad_gateway",
    (504, b'{"code": 504, "message": "timeout"}'),
]
LOSS_CODES = (None, "BATON_REUSED")


def run_call(connection, method_name, *arguments):
    """Returns the rows, or the error."""
    try:
        cursor = getattr(connection, method_name)(*arguments)
        return cursor.fetchall() if cursor else []
    except (sqlite3.Error, flotilla_db.Error) as error:
        return error


def describe_outcome(outcome):
    return outcome if isinstance(outcome, list) else (type(outcome).__name__, str(outcome))


def dump_database(connection):
    queries = [f"SELECT * FROM {table} ORDER BY id" for table in [*TABLES, "extra"]]
    queries += ["SELECT name FROM sqlite_schema ORDER BY 1", "PRAGMA user_version"]
    return [describe_outcome(run_call(connection, "execute", query)) for query in queries]


class Client:
    """A connection, and a `sqlite3` connection to a private copy that only a commit publishes."""

    def __init__(self, url, token, isolation_level):
        self.connection = flotilla_db.connect(url, token, isolation_level=isolation_level)
        self.connection.execute("PRAGMA foreign_keys = ON")
        self.reference = sqlite3.connect(
            ":memory:", isolation_level=isolation_level, cached_statements=0
        )
        self.reference.execute("PRAGMA foreign_keys = ON")
        self.clear_transaction()

    def clear_transaction(self):
        self.reference.rollback()
        self.snapshot, self.reads, self.has_lock = None, [], False

    def load_snapshot(self, state):
        is_in_transaction = self.reference.in_transaction
        self.reference.rollback()
        state.backup(self.reference)
        self.snapshot = state
        if is_in_transaction:
            self.reference.execute("BEGIN")


class Comparison:
    def __init__(self, seed, database, proxy):
        self.random, self.database, self.proxy = random.Random(seed), database, proxy
        self.observer = flotilla_db.connect(database.urls[1], database.token, isolation_level=None)
        self.observer.executescript(SCHEMA)
        #: The committed state. Each commit replaces it with a copy.
        self.state = sqlite3.connect(":memory:")
        self.state.executescript(SCHEMA)
        modes = ["DEFERRED", "DEFERRED", "DEFERRED", "IMMEDIATE", None]
        self.clients = [Client(proxy.url, database.token, mode) for mode in modes]
        self.restore_point = None
        self.counts = Counter()

    def generate_sql(self, templates):
        return self.random.choice(templates).format(
            a=self.random.randrange(5), b=self.random.randrange(5)
        )

    def run_step(self):
        lock_holder = next((client for client in self.clients if client.has_lock), None)
        client = self.random.choice(self.clients + [lock_holder] * 8 * bool(lock_holder))
        if lock_holder not in (None, client):
            # A writer would wait for the lock.
            if client.connection.isolation_level != "IMMEDIATE":
                self.run_statement(client, False, "execute", self.generate_sql(QUERIES))
            return
        weights = {"query": 25, "write": 25, "many": 3, "schema": 8, "pragma": 10, "script": 4}
        weights |= {"commit": 14, "rollback": 4, "savepoint": 5, "begin": 5, "vacuum": 1}
        weights["restore"] = 0 if lock_holder else 1
        match self.random.choices(list(weights), list(weights.values()))[0]:
            case "query":
                self.run_statement(client, False, "execute", self.generate_sql(QUERIES))
            case "write":
                self.run_statement(client, True, "execute", self.generate_sql(WRITES))
            case "many" if client.connection.isolation_level is not None:
                rows = [(self.random.randrange(4),) for _ in range(3)]
                sql = "INSERT INTO child (parent_id) VALUES (?)"
                self.run_statement(client, True, "executemany", sql, rows)
            case "schema":
                self.run_statement(client, True, "execute", self.generate_sql(SCHEMA_CHANGES))
            case "pragma":
                self.run_pragma(client, self.generate_sql(PRAGMAS))
            case "script" if self.can_run_script(client):
                self.run_statement(client, True, "executescript", self.generate_sql(SCRIPTS))
            case "savepoint" if client.has_lock and client.reference.in_transaction:
                sql = self.random.choice(["SAVEPOINT a", "ROLLBACK TO a", "RELEASE a"])
                self.run_statement(client, False, "execute", sql)
            case "begin" if client is self.clients[-1] and not client.connection.in_transaction:
                client.connection.execute("BEGIN")
                client.reference.execute("BEGIN")
            case "vacuum" if not client.connection.in_transaction:
                self.run_statement(client, True, "execute", "VACUUM")
            case "commit":
                self.commit_transaction(client)
            case "rollback":
                self.roll_back(client)
            case "restore":
                self.mark_or_restore()

    def can_run_script(self, client):
        """`sqlite3` commits first, which checks deferred keys and ends savepoints."""
        if not client.connection.in_transaction:
            return True
        has_only_queries = all(sql.startswith("SELECT") for sql, _ in client.reads)
        if has_only_queries or not client.has_lock or client.connection.isolation_level is None:
            return False
        has_savepoint = any("SAVEPOINT" in sql for sql, _ in client.reads)
        return not has_savepoint and not run_call(
            client.reference, "execute", "PRAGMA foreign_key_check(link)"
        )

    def call_driver(self, client, *call):
        """Returns the outcome, and whether a request had a fault."""
        fault_count = self.random.choices([0, 1, 2], [90, 8, 2])[0]
        self.proxy.faults += self.random.choices(FAULTS, k=fault_count)
        outcome = run_call(client.connection, *call)
        has_fault = len(self.proxy.faults) < fault_count
        self.proxy.faults.clear()
        print(self.clients.index(client), call, describe_outcome(outcome), has_fault)
        assert not isinstance(outcome, flotilla_db.OutcomeUnknownError)
        self.counts["faults"] += has_fault
        return outcome, has_fault

    def run_pragma(self, client, sql):
        actual = run_call(client.connection, "execute", sql)
        print(self.clients.index(client), sql, describe_outcome(actual))
        if isinstance(actual, flotilla_db.OperationalError) and "roll back first" in str(actual):
            return
        assert actual == run_call(client.reference, "execute", sql)
        if not client.connection.in_transaction:
            assert client.snapshot is None or (
                dump_database(client.reference) == dump_database(client.snapshot)
            )
            client.clear_transaction()

    def run_statement(self, client, is_write, method_name, sql, *arguments):
        was_in_transaction, is_first = client.connection.in_transaction, client.snapshot is None
        if is_first:
            client.load_snapshot(self.state)
        if is_write and method_name == "execute" and sql != "VACUUM" and "PRAGMA" not in sql:
            is_write = isinstance(run_call(client.reference, "execute", f"EXPLAIN {sql}"), list)
        actual, has_fault = self.call_driver(client, method_name, sql, *arguments)
        code = getattr(actual, "code", "")
        if has_fault and code in LOSS_CODES and client.connection.in_transaction:
            if method_name == "executescript":
                self.copy_pragma(client, "foreign_keys")
            return self.roll_back(client)
        if is_write and not client.has_lock and client.snapshot is not self.state:
            client.load_snapshot(self.state)
            self.counts["conflicts" if code == "SQLITE_BUSY" else "repetitions"] += 1
            if code == "SQLITE_BUSY":
                return self.roll_back(client)
            assert all(
                describe_outcome(run_call(client.reference, "execute", query)) == outcome
                for query, outcome in client.reads
            )
        expected = run_call(client.reference, method_name, sql, *arguments)
        assert describe_outcome(actual) == describe_outcome(expected)
        self.counts["errors" if code else "successes"] += 1
        client.reads.append((sql, describe_outcome(expected)))
        client.has_lock |= is_write or client.connection.isolation_level == "IMMEDIATE"
        if not client.connection.in_transaction:
            assert not was_in_transaction
            self.publish_state(client)
        elif code and "OR ROLLBACK" in sql:
            assert isinstance(run_call(client.connection, "commit"), flotilla_db.Error)
            self.roll_back(client)
        elif code and is_first and not is_write:
            # It is not defined whether a statement that does not compile takes the snapshot.
            self.roll_back(client)

    def copy_pragma(self, client, name):
        """A script that is lost halfway may have set it."""
        client.connection.rollback()
        client.reference.rollback()
        ((value,),) = client.connection.execute(f"PRAGMA {name}")
        client.reference.execute(f"PRAGMA {name} = {value}")

    def commit_transaction(self, client):
        actual, _ = self.call_driver(client, "commit")
        assert describe_outcome(actual) == describe_outcome(run_call(client.reference, "commit"))
        self.publish_state(client) if actual == [] else self.roll_back(client)

    def roll_back(self, client):
        assert self.call_driver(client, "rollback")[0] == []
        client.clear_transaction()
        assert dump_database(self.observer) == dump_database(self.state)

    def publish_state(self, client):
        if client.has_lock:
            self.set_state(client.reference)
            self.counts["commits"] += 1
        client.clear_transaction()

    def set_state(self, source):
        self.state = sqlite3.connect(":memory:")
        source.backup(self.state)
        assert dump_database(self.observer) == dump_database(self.state)

    def mark_or_restore(self):
        if self.restore_point is None:
            # Commit times have a resolution of 1 ms.
            time.sleep(0.005)
            self.restore_point = datetime.datetime.now(datetime.UTC).isoformat(), self.state
            time.sleep(0.005)
            return
        (timestamp, state), self.restore_point = self.restore_point, None
        print("restore")
        path = f"/v1/namespaces/{self.database.name}/restore"
        fixture.call_admin_api(path, {"timestamp": timestamp})
        self.set_state(state)
        self.counts["restores"] += 1


@pytest.mark.parametrize("seed", range(int(os.environ.get("FLOTILLA_DIFFERENTIAL_SEEDS", "4"))))
def test_random_program_equals_sqlite3(database, proxy, seed):
    comparison = Comparison(seed, database, proxy)
    for _ in range(STEP_COUNT):
        comparison.run_step()
    for client in comparison.clients:
        comparison.commit_transaction(client)
    counts = comparison.counts
    print(counts)
    assert all(counts[name] for name in ["successes", "errors", "faults", "commits"]), counts
