"""Values, cursors and errors."""

import contextlib
import datetime
import decimal
import enum
import math
import random
import sqlite3

import pytest

import flotilla_db
from flotilla_db.statements import StatementKind, classify_statement, find_parameter_names

INSERT = "INSERT INTO items (value) VALUES (?)"


def test_values_equal_those_of_sqlite3(connection):
    generator = random.Random(1)
    values = [None, True, 2**63 - 1, -(2**63), 1234567890123456789, 0.1, 1.0, -0.0, 5e-324, 1e308]
    values += [
        math.inf,
        -math.inf,
        math.nan,
        "",
        "NaN",
        "Infinity",
        'a\0"\n\u2028😀',
        "x" * 300_000,
    ]
    values += [bytearray(b"a"), memoryview(b"ab"), enum.IntEnum("Level", "LOW").LOW]
    values += [generator.randbytes(size) for size in range(8)]
    values += [generator.uniform(-1, 1) * 10 ** generator.randint(-300, 300) for _ in range(2000)]
    results = []
    reference = sqlite3.connect(":memory:")
    reference.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, value)")
    for target in (connection, reference):
        target.executemany(INSERT, [(value,) for value in values])
        rows = target.execute("SELECT value, typeof(value) FROM items").fetchall()
        results.append(list(map(repr, rows)))
    assert results[0] == results[1]


def test_rows_that_look_like_the_protocol_are_unchanged(connection):
    generator = random.Random(1)
    fragments = ['{"type":"row","row":[', '},{"type":"null"', "}]}\n", '{"type":"blob","base64":"']
    fragments += ['},{"type":"integer","value":"1"', "\\", '"', "},{", "type", "", "é"]

    def generate_value():
        text = "".join(generator.choices(fragments, k=generator.randrange(4)))
        return generator.choice([text, text, text.encode(), None, 0, -(2**63), 1.5e300])

    rows = [(generate_value(), generate_value(), generate_value()) for _ in range(5000)]
    connection.execute("""CREATE TABLE mixed (a, b, '{"type":"row","row":[')""")
    connection.executemany("INSERT INTO mixed VALUES (?, ?, ?)", rows)
    assert connection.execute("SELECT * FROM mixed").fetchall() == rows


def test_dates_and_decimals_are_texts(connection):
    moment = datetime.datetime.fromisoformat("2024-01-02 03:04:05")
    row = connection.execute("SELECT ?, ?, ?", [moment, moment.date(), decimal.Decimal("1.10")])
    assert row.fetchone() == ("2024-01-02 03:04:05", "2024-01-02", "1.10")


@pytest.mark.parametrize(
    ("sql", "parameters", "error_class"),
    [
        ("INSERT INTO items VALUES (1, 1), (1, 2)", (), flotilla_db.IntegrityError),
        ("SELECT missing", (), flotilla_db.OperationalError),
        ("SELECT ?", (), flotilla_db.ProgrammingError),
        ("SELECT ?", (1, 2), flotilla_db.ProgrammingError),
        ("SELECT :name", {"other": 1}, flotilla_db.ProgrammingError),
        ("SELECT ?", (object(),), flotilla_db.ProgrammingError),
        ("SELECT ?", (2**63,), OverflowError),
        ("SELECT ?", ("\ud800",), UnicodeEncodeError),
        ("SELECT 1; DELETE FROM items", (), flotilla_db.ProgrammingError),
        ("COMMIT; DELETE FROM items", (), flotilla_db.ProgrammingError),
        ("SELECT zeroblob(1 << 30)", (), flotilla_db.DataError),
    ],
)
def test_error_has_its_class_and_keeps_the_transaction(
    connection, read_values, sql, parameters, error_class
):
    connection.execute("INSERT INTO items VALUES (7, 'kept')")
    with pytest.raises(error_class):
        connection.execute(sql, parameters)
    connection.commit()
    assert read_values() == ["kept"]


def test_cursor_attributes(connection):
    cursor = connection.execute("INSERT INTO items VALUES (1, 'a'), (5, 'b') RETURNING id")
    assert (cursor.rowcount, cursor.lastrowid, cursor.fetchall()) == (2, 5, [(1,), (5,)])
    cursor.execute("WITH ids AS (SELECT 1) UPDATE items SET value = 0 WHERE id IN ids")
    assert (cursor.rowcount, cursor.description) == (1, None)
    cursor.execute("SELECT id, :x || ':y' AS label FROM items", {"x": "a", "unused": 1})
    assert [column[0] for column in cursor.description] == ["id", "label"]
    assert cursor.description[0][1] == flotilla_db.NUMBER != cursor.description[1][1]
    assert (cursor.rowcount, cursor.fetchmany()) == (-1, [(1, "a:y")])
    assert (list(cursor), cursor.fetchone()) == ([(5, "a:y")], None)
    assert cursor.execute("-- nothing").fetchall() == []
    cursor.close()
    with pytest.raises(flotilla_db.ProgrammingError):
        cursor.fetchone()


def test_executemany_is_one_request_and_stops_at_an_error(database, proxy, read_values):
    connection = flotilla_db.connect(proxy.url, database.token)
    assert connection.executemany(INSERT, ([index] for index in range(5000))).rowcount == 5000
    assert len(proxy.requests) == 1
    connection.rollback()
    rows = [(1, "a"), (1, "b"), (2, "c")]
    with pytest.raises(flotilla_db.IntegrityError):
        connection.executemany("INSERT INTO items VALUES (?, ?)", rows)
    connection.commit()
    assert read_values() == ["a"]


@pytest.mark.parametrize("value_size", [1, 1 << 20])
def test_executemany_in_autocommit_mode_is_atomic(connection, value_size):
    connection.isolation_level = None
    rows = [(index, "x" * value_size) for index in range(35)]
    with pytest.raises(flotilla_db.IntegrityError):
        connection.executemany("INSERT INTO items VALUES (?, ?)", [*rows, rows[0]])
    assert connection.execute("SELECT count(*) FROM items").fetchone() == (0,)
    assert connection.executemany("INSERT INTO items VALUES (?, ?)", rows).rowcount == 35
    assert not connection.in_transaction
    assert connection.execute("SELECT count(*) FROM items").fetchone() == (35,)


@pytest.mark.parametrize("isolation_level", [None, "DEFERRED"])
def test_cursor_streams_with_other_statements_in_between(
    database, proxy, read_values, isolation_level
):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=isolation_level)
    proxy.faults.append("stream")
    cursor = connection.execute("SELECT value FROM generate_series(1, 200000)")
    # The proxy still holds back the second half.
    assert cursor.fetchmany(50_000)[-1] == (50_000,)
    proxy.stream_gate.set()
    connection.execute(INSERT, ["between"])
    connection.commit()
    assert [value for (value,) in cursor] == list(range(50_001, 200_001))
    assert read_values() == ["between"]


def test_closed_cursor_does_not_delay_the_next_statement(database, proxy):
    connection = flotilla_db.connect(proxy.url, database.token, isolation_level=None, timeout=20)
    proxy.faults.append("stream")
    assert connection.execute("SELECT value FROM generate_series(1, 1000)").fetchone() == (1,)
    assert connection.execute("SELECT 2").fetchall() == [(2,)]


def test_closed_cursors_end_their_queries_on_the_server(database, connection):
    query = "SELECT value, hex(zeroblob(5000)) FROM generate_series(1, ?)"
    # A database streams at most 16 results at once.
    idle_connections = [
        flotilla_db.connect(database.urls[-1], database.token, isolation_level=None)
        for _ in range(16)
    ]
    for idle_connection in idle_connections:
        idle_connection.execute(query, [2**40]).close()

    def can_stream():
        with contextlib.suppress(flotilla_db.OperationalError), connection:
            return len(connection.execute(query, [4000]).fetchall()) == 4000

    assert any(can_stream() for _ in range(10))


def test_truncated_result_is_an_error_and_aborts_the_transaction(database, proxy, read_values):
    connection = flotilla_db.connect(proxy.url, database.token)
    connection.execute(INSERT, ["lost"])
    proxy.faults.append("cut_stream")
    cursor = connection.execute("SELECT value FROM generate_series(1, 10000)")
    with pytest.raises(flotilla_db.OperationalError, match="incomplete"):
        cursor.fetchall()
    with pytest.raises(flotilla_db.OperationalError, match="aborted"):
        connection.commit()
    assert read_values() == []


@pytest.mark.parametrize(
    "url", ["", "shop.db", "libsql://host/", "http://host:port/", "http://host/?authToken=secret"]
)
def test_invalid_url_is_refused(url):
    with pytest.raises(flotilla_db.InterfaceError) as error:
        flotilla_db.connect(url)
    assert "secret" not in str(error.value)


def test_refusal_has_its_code(database, connection):
    for token, code in [("wrong", "AUTH_INVALID"), (database.read_only_token, "FORBIDDEN")]:
        other = flotilla_db.connect(database.urls[0].rstrip("/"), token, isolation_level=None)
        with pytest.raises(flotilla_db.OperationalError) as error:
            other.execute(INSERT, [1])
        assert error.value.code == code


def test_classification_ignores_comments_literals_and_letter_case():
    statements = {
        "WITH a ( x ) AS ( SELECT ')' , \"delete\" ) , b AS ( SELECT 1 ) SELECT 1": "QUERY",
        "WITH RECURSIVE [select] AS MATERIALIZED ( SELECT 1 ) REPLACE INTO t SELECT 1": "INSERT",
        "WITH a AS ( SELECT ':x' ) DELETE FROM t": "UPDATE_OR_DELETE",
        "; ROLLBACK TRANSACTION TO a": "ROLLBACK_TO",
        "ROLLBACK": "ROLLBACK",
        "END": "COMMIT",
        'PRAGMA main . "user_version" = 1': "OTHER",
        "PRAGMA foreign_keys = OFF": "FOREIGN_KEYS",
        "PRAGMA foreign_keys ( 'SUSPEND' )": "TRANSACTION_PRAGMA",
        "PRAGMA foreign_keys ; PRAGMA user_version = 1": "PRAGMA",
        "PRAGMA table_info ( optimize )": "PRAGMA",
        "PRAGMA optimize": "MAINTENANCE",
    }
    separators = [" ", "\r\n", "\t\ufeff", "/* insert ' ( :a */", "-- to ) :b\n"]
    generator = random.Random(1)
    for statement, kind in list(statements.items()) * 200:
        tokens = [generator.choice([token, token.lower()]) for token in statement.split()]
        sql = "".join(generator.choice(separators) + token for token in tokens)
        assert (classify_statement(sql), find_parameter_names(sql)) == (StatementKind[kind], ())


def test_result_beyond_the_response_limit_is_read_or_abandoned(connection):
    query = "SELECT value, hex(zeroblob(5000)) FROM generate_series(1, ?)"
    assert [row[0] for row in connection.execute(query, [5000])] == list(range(1, 5001))
    connection.execute(INSERT, ["kept"])
    assert connection.execute(query, [5000]).fetchone()[0] == 1
    connection.commit()
    assert connection.execute(query, [2**40]).fetchone()[0] == 1
    connection.rollback()
    assert connection.execute("SELECT value FROM items").fetchall() == [("kept",)]
