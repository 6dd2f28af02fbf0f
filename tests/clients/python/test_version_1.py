"""Clients of /v1/execute and /v1/batch, and of the protocols that are not served."""

import urllib.request
from pathlib import Path
from unittest import mock

import django
import libsql
import libsql_client
import pytest
from django.conf import settings
from django.core.management import call_command
from django.db import DatabaseError, IntegrityError, connection, transaction
from fixture import Database, create_database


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


@pytest.fixture(scope="module")
def migrated_django() -> None:
    database = create_database()
    backend = {"ENGINE": "django_libsql", "NAME": database.urls[0], "AUTH_TOKEN": database.token}
    applications = ["django.contrib.contenttypes", "django.contrib.auth"]
    settings.configure(DATABASES={"default": backend}, INSTALLED_APPS=applications)
    django.setup()
    call_command("migrate", verbosity=0)


@pytest.mark.usefixtures("migrated_django")
def test_django_migrates_and_stores_models() -> None:
    from django.contrib.auth.models import Group, User

    user = User.objects.create(username="ada")
    user.groups.add(Group.objects.create(name="editors"))
    with pytest.raises(IntegrityError):
        User.objects.create(username="ada")
    with transaction.atomic():
        User.objects.filter(groups__name="editors").update(first_name="Ada")
    assert list(User.objects.values_list("username", "first_name")) == [("ada", "Ada")]
    with connection.cursor() as cursor:
        cursor.execute("SELECT %s * 2", [1.25])
        assert cursor.fetchall() == [(2.5,)]
        blobs = (b"", b"\xff", b"\x00\xff", b"abc")
        cursor.execute("SELECT x'', x'ff', x'00ff', x'616263'")
        assert cursor.fetchall() == [blobs]
        cursor.execute("SELECT %s, %s, %s, %s", blobs)
        assert cursor.fetchall() == [blobs]
    User.objects.create(username="grace")
    for has_earlier_write in [True, False]:
        with pytest.raises(DatabaseError) as failure, transaction.atomic():
            if has_earlier_write:
                User.objects.update(last_name="Partial")
            User.objects.update(username="duplicate")
        # Applications continue after an IntegrityError, but any update may belong to an outer block.
        assert not isinstance(failure.value, IntegrityError)
    assert not User.objects.filter(last_name="Partial").exists()


@pytest.mark.usefixtures("migrated_django")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client sends it without BEGIN")
def test_django_rolls_back_a_created_model() -> None:
    from django.contrib.auth.models import Group

    with pytest.raises(KeyError), transaction.atomic():
        Group.objects.create(name="rolled back")
        raise KeyError
    assert not Group.objects.filter(name="rolled back").exists()


@pytest.mark.usefixtures("migrated_django")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client sends no savepoints")
def test_django_keeps_the_outer_block_after_an_inner_error() -> None:
    from django.contrib.auth.models import Group

    for name in ["outer", "inner", "taken"]:
        Group.objects.create(name=name)
    with transaction.atomic():
        Group.objects.filter(name="outer").update(name="kept")
        with pytest.raises(DatabaseError), transaction.atomic():
            Group.objects.filter(name="inner").update(name="taken")
            # A read sends the buffered writes.
            Group.objects.count()
    assert Group.objects.filter(name="kept").exists()


@pytest.mark.usefixtures("migrated_django")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client stays in its transaction")
def test_django_sends_writes_after_a_broken_commit() -> None:
    from django.contrib.auth.models import Group

    Group.objects.create(name="before")
    with (
        mock.patch("urllib.request.urlopen", side_effect=ConnectionResetError),
        pytest.raises(ConnectionResetError),
        transaction.atomic(),
    ):
        Group.objects.filter(name="before").update(name="unknown")
    Group.objects.filter(name__in=["before", "unknown"]).update(name="after")
    connection.close()
    assert Group.objects.filter(name="after").exists()


@pytest.mark.usefixtures("migrated_django")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client sends no INSERT")
def test_django_saves_a_new_model_with_a_primary_key() -> None:
    from django.contrib.auth.models import Group

    with transaction.atomic():
        Group(pk=700, name="saved").save()
    assert Group.objects.filter(pk=700).exists()


@pytest.mark.usefixtures("migrated_django")
def test_django_sends_the_same_request_for_a_save_and_an_update() -> None:
    from django.contrib.auth.models import Group

    with mock.patch("urllib.request.urlopen", wraps=urllib.request.urlopen) as urlopen:
        with transaction.atomic():
            Group(pk=800, name="same").save()
        with transaction.atomic():
            Group.objects.filter(pk=800).update(name="same")
    save_body, update_body = (call.args[0].data for call in urlopen.call_args_list)
    assert save_body == update_body


@pytest.mark.parametrize("is_offline", [False, True])
def test_embedded_replica_is_unsupported(
    database: Database, tmp_path: Path, is_offline: bool
) -> None:
    path, url = str(tmp_path / "replica.db"), database.urls[0]
    with pytest.raises(ValueError, match="does not support embedded replicas"):
        libsql.connect(path, sync_url=url, auth_token=database.token, offline=is_offline).sync()
