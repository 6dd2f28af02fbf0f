import os
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path
from unittest import mock

import fixture
import pytest
from fault_proxy import FaultProxy
from run_suites import start_cluster

import flotilla_db


@contextmanager
def run_cluster():
    """Points the functions of `fixture` at a new cluster of three nodes."""
    with (
        tempfile.TemporaryDirectory(prefix="flotilla-python-") as directory,
        start_cluster(Path(os.environ["FLOTILLA_BINARY"]), Path(directory)) as environment,
        mock.patch.dict(os.environ, environment),
    ):
        yield


@pytest.fixture(scope="session")
def cluster():
    with run_cluster():
        yield


@pytest.fixture
def private_cluster():
    with run_cluster():
        yield


@pytest.fixture
def database(cluster):
    return fixture.create_database()


@pytest.fixture
def connection(database):
    """A connection to a database with the empty table `items`."""
    with closing(flotilla_db.connect(database.urls[0], auth_token=database.token)) as connection:
        connection.executescript("CREATE TABLE items (id INTEGER PRIMARY KEY, value)")
        yield connection


@pytest.fixture
def read_values(database, connection):
    """Returns a function that reads the committed values of `items`."""
    observer = flotilla_db.connect(database.urls[1], database.token, isolation_level=None)
    return lambda: [value for (value,) in observer.execute("SELECT value FROM items ORDER BY id")]


@pytest.fixture
def proxy(database):
    with FaultProxy(database.urls[0]) as proxy:
        yield proxy
