"""Clients of /v1/execute and /v1/batch."""

from collections.abc import Callable

import django
import libsql_client
import pytest
from django.conf import settings
from django.core.management import call_command
from django.db import connection, connections, transaction
from django.db.models import F
from fixture import Database

INSERT_GROUP = "INSERT INTO auth_group VALUES (%s, %s)"


def test_libsql_client_executes_statements_and_atomic_batches(database: Database) -> None:
    with libsql_client.create_client_sync(database.urls[0], auth_token=database.token) as client:
        client.execute("CREATE TABLE items (value UNIQUE)")
        values: list[libsql_client.InValue] = [2**62, 1.5, "é", b"\x00\xff", bytes(16), None]
        results = client.batch([("INSERT INTO items VALUES (?)", [value]) for value in values])
        assert [result.last_insert_rowid for result in results] == [1, 2, 3, 4, 5, 6]
        with pytest.raises(libsql_client.LibsqlError, match="UNIQUE"):
            client.batch(["DELETE FROM items WHERE rowid = 1", "INSERT INTO items VALUES (1.5)"])
        with pytest.raises(libsql_client.LibsqlError, match="no such table: missing"):
            client.execute("SELECT * FROM missing")
        rows = client.execute("SELECT value FROM items ORDER BY rowid").rows
        assert [row[0] for row in rows] == values


def test_django_libsql_backend_is_refused_where_it_would_lose_writes(database: Database) -> None:
    with libsql_client.create_client_sync(database.urls[0], auth_token=database.token) as client:
        client.execute("CREATE TABLE auth_group (id INTEGER PRIMARY KEY, name)")
        client.execute("INSERT INTO auth_group VALUES (1, 'old')")
    backend = {"ENGINE": "django_libsql", "NAME": database.urls[0], "AUTH_TOKEN": database.token}
    applications = ["django.contrib.contenttypes", "django.contrib.auth"]
    socket_backend = backend | {"NAME": database.urls[0].replace("http", "ws")}
    databases = {"default": backend, "socket": socket_backend}
    settings.configure(DATABASES=databases, INSTALLED_APPS=applications)
    django.setup()
    from django.contrib.auth.models import Group

    writes: list[Callable[[], object]] = [
        lambda: call_command("migrate", verbosity=0),
        lambda: Group.objects.update(name=F("id")),
        transaction.atomic(lambda: Group.objects.create(name="new")),
        transaction.atomic(lambda: Group(pk=7, name="new").save()),
        lambda: connection.cursor().executemany(INSERT_GROUP, [(7, "a"), (1, "b"), (8, "c")]),
        lambda: Group.objects.using("socket").create(name="new"),
        lambda: Group.objects.using("socket").update(name="new"),
    ]
    for write in writes:
        with pytest.raises(Exception, match="flotilla_db"):
            write()
    with transaction.atomic(using="socket"):
        Group.objects.using("socket").create(name="atomic")
    connections["socket"].close()
    assert list(Group.objects.values_list("name")) == [("old",), ("atomic",)]
    with connection.cursor() as cursor:
        cursor.execute("SELECT x'', x'ff', x'00ff', x'616263'")
        assert cursor.fetchall() == [(b"", b"\xff", b"\x00\xff", b"abc")]
        cursor.executemany(INSERT_GROUP, [(7, "a"), (8, "b")])
    assert Group.objects.count() == 4
