"""Compares functions with those of libSQL and sqlean, and imports databases that libSQL wrote."""

import itertools
import json
import os
import random
import secrets
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import libsql
import pytest
import sqlean
from connections import connect
from fixture import TIMEOUT_SECONDS, Database, get_nodes

CONVERSIONS = ["vector32", "vector64", "vector16", "vectorb16", "vector8", "vector1bit"]
EXPRESSIONS_PER_QUERY = 500
TEXTS = ["''", "'a'", "'ab'", "' héllo, wörld_x 1a '", "'ab,ab,,ΣÉ'", "','", "12.5", "NULL"]
INTEGERS = ["-30", "-2", "-1", "0", "1", "2", "5", "30"]
VECTOR_SCHEMA = [
    "CREATE TABLE items (id INTEGER PRIMARY KEY, embedding F32_BLOB(8))",
    "CREATE INDEX by_angle ON items (libsql_vector_idx(embedding))",
    "CREATE INDEX by_distance ON items (libsql_vector_idx(embedding, 'metric=l2'))",
    "CREATE TABLE secrets (name TEXT) RANDOM ROWID",
    "INSERT INTO secrets (rowid, name) VALUES (123456789, 'a')",
]


def generate_vector(generator: random.Random, dimensions: int) -> str:
    return f"'{[round(generator.gauss(0, 1), 6) for _ in range(dimensions)]}'"


def assert_equal_results(database: Database, reference: Any, expressions: list[str]) -> None:
    connection = connect(database)
    differences = []
    for start in range(0, len(expressions), EXPRESSIONS_PER_QUERY):
        group = expressions[start : start + EXPRESSIONS_PER_QUERY]
        query = f"SELECT {', '.join(group)}"
        rows = [source.execute(query).fetchone() for source in (connection, reference)]
        differences += [item for item in zip(group, *rows, strict=True) if item[1] != item[2]]
    assert not differences, "\n".join(map(str, differences))


def test_vector_functions_equal_libsql(database: Database) -> None:
    generator = random.Random(1)
    expressions = []
    for dimensions, name in itertools.product([2, 3, 7, 8, 9, 16, 33, 768], CONVERSIONS):
        left, right = (f"{name}({generate_vector(generator, dimensions)})" for _ in range(2))
        # Scaling by a power of two makes the distance an integer, and keeps all its bits.
        metrics = ["cos"] if name == "vector1bit" else ["cos", "l2"]
        expressions += [
            f"CAST(vector_distance_{metric}({left}, {right}) * (1 << 50) AS INTEGER) || ''"
            for metric in metrics
        ]
        for target in CONVERSIONS:
            expressions.append(f"vector_extract({target}({left}))")
            # libSQL leaves the padding of `vector8` uninitialized, and its parser of decimal
            # numbers can differ in the last bit of a 64-bit float.
            is_padded = target == "vector8" and dimensions % 4 != 0
            is_comparable = not is_padded and not name == target == "vector64"
            expressions.append(f"{'hex' if is_comparable else 'length'}({target}({left}))")
    assert_equal_results(database, libsql.connect(":memory:"), expressions)


def test_text_and_hash_functions_equal_sqlean(database: Database) -> None:
    uuids = ["'018FF383-3e37-7615-b764-c241f544e573'", "x'000102030405460708090a0b0c0d0e0f'"]
    separators = ["','", "'ab'"]
    signatures = {
        "md5 sha1 sha256 sha384 sha512 crypto_blake3": [[*TEXTS, "zeroblob(100000)"]],
        "uuid_str uuid_blob uuid7_timestamp_ms": [[*uuids, *TEXTS]],
        "text_upper text_lower text_title text_casefold reverse btrim": [TEXTS],
        "char_length text_size bit_length": [TEXTS],
        "text_substring text_slice text_left text_right repeat lpad rpad": [TEXTS, INTEGERS],
        "text_substring text_slice": [TEXTS, INTEGERS, INTEGERS[3:]],
        "text_slice": [TEXTS, INTEGERS, INTEGERS[:3]],
        "strpos text_contains starts_with text_has_suffix": [TEXTS, TEXTS],
        # For an empty second argument, this sqlean differs from the older one in libSQL.
        "text_last_index text_count": [TEXTS, TEXTS[1:]],
        "text_trim text_ltrim text_rtrim text_concat": [TEXTS, TEXTS],
        "text_like": [["'%'", "'A_'", "'%WÖRLD%'", "'a%é'", "'%x'"], TEXTS],
        "text_join": [TEXTS, TEXTS, TEXTS[3:]],
        "split_part": [TEXTS[2:], separators, INTEGERS[:3] + INTEGERS[4:]],
        "lpad rpad": [TEXTS, INTEGERS, ["''", "'xé'"]],
        "text_replace": [TEXTS, separators, TEXTS],
        "text_replace ": [TEXTS, separators, ["'x'"], INTEGERS],
        "translate": [TEXTS, ["'aé,'"], ["''", "'X'", "'XYΩ!'"]],
        "encode": [TEXTS[1:], ["'base32'", "'base64'", "'base85'", "'hex'", "'url'"]],
    }
    expressions = [
        f"quote({name}({', '.join(arguments)}))"
        for names, parameters in signatures.items()
        for name in names.split()
        for arguments in itertools.product(*parameters)
    ]
    sqlean.extensions.enable("crypto", "text", "uuid")
    assert_equal_results(database, sqlean.connect(":memory:"), expressions)


@pytest.mark.parametrize("encoding", ["base32", "base64", "base85", "hex", "url"])
def test_decode_reverses_encode(database: Database, encoding: str) -> None:
    connection, generator = connect(database), random.Random(2)
    for size in [*range(8), 100_001]:
        data = bytes(generator.choices(b"\0\0\0\0+%a\xff", k=size))
        query = "SELECT hex(decode(encode(?1, ?2), ?2))"
        assert connection.execute(query, (data, encoding)).fetchone() == (data.hex().upper(),)


def import_database(content: bytes) -> Any:
    name, url = f"test-{secrets.token_hex(6)}", get_nodes()[0]["url"]
    token = os.environ["FLOTILLA_ADMIN_TOKEN"]
    request = urllib.request.Request(
        f"{url}/v1/namespaces/{name}/import", content, {"Authorization": f"Bearer {token}"}
    )
    urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()
    return libsql.connect(f"{url}/db/{name}/", auth_token=token)


def dump_database(connection: Any) -> bytes:
    lines = []
    objects = "SELECT type, name, sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY type DESC"
    for kind, name, sql in connection.execute(objects).fetchall():
        lines.append(f"{sql};")
        if kind == "table":
            columns = connection.execute(f"SELECT name FROM pragma_table_info('{name}')").fetchall()
            values = " || ',' || ".join(f"quote({column})" for (column,) in columns)
            rows = connection.execute(f"SELECT {values} FROM {name}").fetchall()
            lines += [f"INSERT INTO {name} VALUES ({row});" for (row,) in rows]
    return "\n".join(lines).encode()


@pytest.mark.parametrize("is_dump", [False, True])
def test_libsql_database_imports_and_is_searched(tmp_path: Path, is_dump: bool) -> None:
    path, generator = tmp_path / "source.db", random.Random(3)
    reference = libsql.connect(str(path))
    for sql in VECTOR_SCHEMA:
        reference.execute(sql)
    for _ in range(60):
        reference.execute(
            f"INSERT INTO items VALUES (NULL, vector({generate_vector(generator, 8)}))"
        )
    reference.commit()
    imported = import_database(dump_database(reference) if is_dump else path.read_bytes())
    for connection in (reference, imported):
        connection.execute("DELETE FROM items WHERE id % 7 = 0")
        connection.commit()
    for index, _ in itertools.product(["by_angle", "by_distance"], range(10)):
        query = f"SELECT id FROM vector_top_k('{index}', {generate_vector(generator, 8)}, 5)"
        assert imported.execute(query).fetchall() == reference.execute(query).fetchall()
    names = imported.execute("SELECT name FROM sqlite_schema ORDER BY name").fetchall()
    assert names == [("by_angle",), ("by_distance",), ("items",), ("secrets",)]
    assert imported.execute("SELECT name FROM secrets").fetchall() == [("a",)]


def test_import_names_a_missing_function(tmp_path: Path) -> None:
    schema = "CREATE TABLE t (a); CREATE INDEX i ON t (custom(a))"
    source = sqlean.connect(tmp_path / "source.db")
    source.create_function("custom", 1, abs, deterministic=True)
    source.executescript(f"{schema}; INSERT INTO t VALUES (1)")
    for content, expected in [
        ((tmp_path / "source.db").read_bytes(), "that Flotilla lacks: unknown function: custom()"),
        (f"{schema};".encode(), "line 1: no such function: custom"),
    ]:
        with pytest.raises(urllib.error.HTTPError) as error:
            import_database(content)
        assert expected in json.load(error.value)["message"]
