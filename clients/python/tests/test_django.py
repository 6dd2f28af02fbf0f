"""The Django backend. The alias `reference` is Django's own SQLite backend."""

import datetime
import json
import os
import random
import re
import subprocess
import sys
import textwrap
import warnings
import zoneinfo
from concurrent.futures import ThreadPoolExecutor

import django
import fixture
import pytest
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, connections, models, transaction
from django.db.models import F, Value, functions
from django.test.utils import CaptureQueriesContext


@pytest.fixture(scope="module")
def application(cluster):
    database = fixture.create_database()
    settings.configure(
        DATABASES={
            "default": {
                "ENGINE": "flotilla_db.django",
                "NAME": database.urls[0],
                "OPTIONS": {"auth_token": database.token},
            },
            "reference": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
        },
        INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "shop"],
        DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    )
    django.setup()
    for alias in connections:
        call_command("migrate", run_syncdb=True, database=alias, verbosity=0)
    from shop import models

    return models


@pytest.fixture
def shop(application):
    for alias in connections:
        application.Customer.objects.using(alias).all().delete()
    return application


def get_names(shop):
    return sorted(shop.Customer.objects.values_list("name", flat=True))


def test_atomic_rolls_back_and_an_inner_error_keeps_the_outer_block(shop):
    with pytest.raises(KeyError), transaction.atomic():
        shop.Customer.objects.create(name="undone")
        assert get_names(shop) == ["undone"]
        raise KeyError
    with transaction.atomic():
        shop.Customer.objects.create(name="outer")
        with pytest.raises(IntegrityError), transaction.atomic():
            shop.Customer.objects.create(name="inner")
            shop.Customer.objects.create(name="outer")
        assert shop.Customer.objects.filter(name="missing").update(balance=1) == 0
        shop.Customer(pk=2**62 + 1, name="saved").save()
    assert get_names(shop) == ["outer", "saved"]
    assert shop.Customer.objects.get(name="saved").pk == 2**62 + 1


def test_failed_commit_leaves_the_connection_in_autocommit_mode(shop):
    with pytest.raises(IntegrityError), transaction.atomic():
        shop.Order.objects.create(customer_id=404)
    shop.Customer.objects.create(name="later")
    connection.close()
    assert (get_names(shop), shop.Order.objects.count()) == (["later"], 0)


def test_concurrent_blocks_that_read_first_do_not_conflict(shop):
    shop.Customer.objects.create(name="shared")

    def add_to_balance(_):
        with transaction.atomic():
            customer = shop.Customer.objects.get()
            customer.balance += 1
            customer.save()
        connection.close()

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_to_balance, range(40)))
    assert shop.Customer.objects.get().balance == 40


def test_loaddata_stores_its_rows(shop, tmp_path):
    path = tmp_path / "rows.json"
    order = {"model": "shop.order", "pk": 1, "fields": {"customer": 9}}
    customer = {"model": "shop.customer", "pk": 9, "fields": {"name": "loaded"}}
    path.write_text(json.dumps([order, customer]))
    call_command("loaddata", path, verbosity=0)
    assert shop.Order.objects.get().customer.name == "loaded"


def test_rebuild_of_a_parent_keeps_its_children_and_foreign_keys(shop):
    shop.Order.objects.create(customer=shop.Customer.objects.create(name="parent"))
    old_field = shop.Customer._meta.get_field("name")
    new_field = models.CharField(max_length=80, unique=True)
    new_field.set_attributes_from_name("name")
    new_field.model = shop.Customer
    with connection.schema_editor() as editor:
        editor.alter_field(shop.Customer, old_field, new_field)
    assert shop.Order.objects.get().customer.name == "parent"
    with pytest.raises(IntegrityError):
        shop.Order.objects.create(customer_id=404)


def test_raw_query_has_placeholders_types_and_a_log_entry(shop):
    due_on = datetime.date(2024, 2, 29)
    shop.Order.objects.create(customer=shop.Customer.objects.create(name="a"), due_on=due_on)
    with CaptureQueriesContext(connection) as queries, connection.cursor() as cursor:
        cursor.execute("SELECT due_on, '%%s', %s FROM shop_order", ["it's"])
        assert cursor.fetchall() == [(due_on, "%s", "it's")]
        cursor.execute("SELECT %(x)s + %(x)s", {"x": 2})
        assert cursor.fetchall() == [(4,)]
    assert queries[0]["sql"] == "SELECT due_on, '%s', 'it''s' FROM shop_order"


def build_expressions():
    expressions = [F("placed_at") + F("delay"), F("placed_at") - F("delay"), F("delay") * 3]
    expressions += [F("due_on") + F("delay"), F("due_on") - F("delay"), F("id").bitxor(21)]
    expressions = [
        models.ExpressionWrapper(expression, models.TextField()) for expression in expressions
    ]
    expressions += [F("placed_at") - Value(datetime.datetime(2001, 2, 3, tzinfo=datetime.UTC))]
    date_units = ["year", "quarter", "month", "week", "day"]
    expressions += [functions.Trunc("due_on", unit) for unit in date_units]
    zones = list(map(zoneinfo.ZoneInfo, ["UTC", "America/New_York", "Australia/Lord_Howe"]))
    for zone in [*zones, datetime.timezone(-datetime.timedelta(hours=3, minutes=30))]:
        units = [*date_units, "hour", "minute", "second"]
        expressions += [functions.Trunc("placed_at", unit, tzinfo=zone) for unit in units]
        units += ["iso_year", "week_day", "iso_week_day"]
        expressions += [functions.Extract("placed_at", unit, tzinfo=zone) for unit in units]
        expressions += [functions.TruncDate("placed_at", tzinfo=zone)]
        expressions += [functions.TruncTime("placed_at", tzinfo=zone)]
    text = functions.Cast("due_on", models.TextField())
    expressions += [getattr(functions, name)(text) for name in ("MD5", "SHA1", "SHA224", "SHA512")]
    expressions += [functions.LPad(text, F("id") % 20, Value("é-")), functions.Reverse(text)]
    return [*expressions, functions.Repeat(text, F("id") % 3), functions.RPad(text, None)]


def test_functions_equal_those_of_the_sqlite_backend(shop):
    results = []
    for alias in connections:
        generator = random.Random(1)
        customer = shop.Customer.objects.using(alias).create(name="a")
        orders = [shop.Order(id=1000, customer=customer)]
        for index in range(1, 400):
            seconds = generator.randrange(0, 2 * 10**9) + generator.choice([0, generator.random()])
            moment = datetime.datetime.fromtimestamp(seconds, datetime.UTC)
            delay = datetime.timedelta(microseconds=generator.randint(-(10**13), 10**13))
            orders.append(shop.Order(index, customer.id, moment, moment.date(), delay))
        rows = shop.Order.objects.using(alias)
        rows.bulk_create(orders)
        statistics = rows.aggregate(models.StdDev("id"), models.Variance("id", sample=True))
        results.append((list(rows.order_by("id").values_list(*build_expressions())), statistics))
    assert results[0][0] == results[1][0]
    assert results[0][1] == pytest.approx(results[1][1], rel=1e-12)


def test_test_runner_creates_forks_and_deletes_its_databases(database, tmp_path):
    project = f"""
        import os
        DATABASES = {{"default": {{
            "ENGINE": "flotilla_db.django",
            "NAME": {database.urls[0]!r},
            "OPTIONS": {{"auth_token": os.environ["FLOTILLA_ADMIN_TOKEN"]}},
        }}}}
        INSTALLED_APPS = ["django.contrib.contenttypes"]
    """
    cases = """
        from django.db import connection
        from django.test import TestCase

        class First(TestCase):
            def test_name(self):
                self.assertRegex(connection.settings_dict["NAME"], "/db/test_.*_[12]/")
                connection.cursor().execute("SELECT * FROM django_content_type")

        class Second(First):
            pass
    """
    (tmp_path / "project.py").write_text(textwrap.dedent(project))
    (tmp_path / "test_cases.py").write_text(textwrap.dedent(cases))
    command = [sys.executable, "-m", "django", "test", "--settings=project", "--parallel=2"]
    process = subprocess.run(
        command, cwd=tmp_path, env=os.environ, capture_output=True, text=True, check=False
    )
    assert process.returncode == 0 and "Ran 2 tests" in process.stderr, process.stderr
    names = [entry["name"] for entry in fixture.call_admin_api("/v1/namespaces")["namespaces"]]
    assert [name for name in names if database.name in name] == [database.name]


def test_bulk_operations_exceed_the_limits_of_one_statement(shop):
    customers = shop.Customer.objects
    rows = customers.bulk_create(shop.Customer(name=f"'%s{index}") for index in range(33_000))
    assert len(customers.filter(balance=0).in_bulk(row.pk for row in rows)) == 33_000
    assert customers.filter(name__in=[row.name for row in rows] + ["\0"]).count() == 33_000
    assert len(customers.prefetch_related("order_set")) == 33_000
    assert customers.bulk_update(rows[:8500], ["name", "balance"]) == 8500
    large_rows = [shop.Customer(name=f"{index}" + "x" * (1 << 20)) for index in range(36)]
    assert customers.bulk_update(customers.bulk_create(large_rows), ["name"]) == 36


def test_bulk_operations_take_few_statements(shop):
    """Each round trip counts against the time limit of the write lock."""
    customers = shop.Customer.objects
    with CaptureQueriesContext(connection) as queries:
        rows = customers.bulk_create(shop.Customer(name=f"{index}") for index in range(15_000))
        customers.bulk_update(rows[:1000], ["name", "balance"])
    verbs = [query["sql"].split()[0] for query in queries]
    assert (verbs.count("INSERT"), verbs.count("UPDATE")) == (1, 1)


def test_bulk_create_leaves_room_for_the_parameters_of_expressions(shop):
    name = functions.Concat(*map(Value, "abcdefgh"))
    rows = (shop.Customer(name=functions.Concat(name, Value(f"{index}"))) for index in range(2000))
    assert len(shop.Customer.objects.bulk_create(rows)) == 2000


def test_bulk_create_counts_the_parameters_of_defaults_and_functions(shop):
    default = models.expressions.DatabaseDefault(Value(1), models.BigIntegerField())
    for balance in [default, Value(1), functions.Now()]:
        rows = [shop.Customer(name=Value("a"), balance=balance)] * 15_000
        fields = [shop.Customer._meta.get_field(name) for name in ["name", "balance"]]
        assert connection.ops.bulk_batch_size(fields, rows) == 15_000


def test_bulk_create_of_one_field_leaves_room_for_a_subquery(shop):
    subquery = models.Subquery(shop.Customer.objects.filter(pk__in=range(40)).values("name"))
    rows = [shop.Customer(name=subquery)] * 1000
    batch_size = connection.ops.bulk_batch_size([shop.Customer._meta.get_field("name")], rows)
    assert batch_size * 40 <= 32_766


def test_regex_lookups_have_the_meaning_of_python(shop):
    generator = random.Random(1)
    characters = "ab1 \n\r<>[]{}&-:_,é\u0130\u0131iI²\u0301\x1c"
    names = {"".join(generator.choices(characters, k=generator.randint(1, 4))) for _ in range(300)}
    names |= {name + "\n" for name in sorted(names)[::3]}
    shop.Customer.objects.bulk_create(shop.Customer(name=name) for name in names)
    elements = [*characters, *"$$$^.*+?|", "(?m:$)", "(?s:.)", "(a|$)", "(?x: a#b\n)", "(?-i:i)"]
    elements += [f"\\{letter}" for letter in "<>bbBZAwWsSdn0"] + [r"\x61", r"\u00e9", r"\141"]
    elements += ["[[:alpha:]]", "[a&&b]", "[^\\w]", "[]a]", "[h-j-]", "[^I]", "{,2}", "{1}", "{ 1}"]
    compared_count = 0
    for index in range(500):
        pattern = "".join(generator.choices(elements, k=generator.randint(1, 4)))
        lookup, flags = [("name__regex", 0), ("name__iregex", re.IGNORECASE)][index % 2]
        try:
            with warnings.catch_warnings(action="ignore"):
                expected = set(filter(re.compile(pattern, flags).search, names))
        except re.error:
            continue
        query = shop.Customer.objects.filter(**{lookup: pattern}).values_list("name", flat=True)
        try:
            assert set(query) == expected, (lookup, pattern)
            compared_count += 1
        except django.db.OperationalError as error:
            assert "possessive" in str(error), pattern
    assert compared_count > 400
