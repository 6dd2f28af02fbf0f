"""Statements of the manual that need no fault: routes, codes, tokens, SQL and limits."""

import contextlib
import subprocess
import time
from dataclasses import replace
from typing import Any

from client import ADMIN_TOKEN, LONG_TIMEOUT, Client, Rows, build_pipeline
from cluster import Cluster
from history import Report
from websocket import WebSocketStream

ADMIN_PATH = "/v1/namespaces"
PIPELINE_PATH = "/db/manual/v2/pipeline"
QUERY = build_pipeline("SELECT 1")

# The method, path, body and headers, and the expected status and code.
ROUTE_CASES: list[tuple[str, str, Any, dict[str, str], int, str]] = [
    ("POST", PIPELINE_PATH, QUERY, {"x-namespace": "absent"}, 200, ""),
    ("POST", "/v3/pipeline", QUERY, {"x-namespace": "manual"}, 200, ""),
    ("POST", "/v2/pipeline", QUERY, {}, 400, "DATABASE_NOT_SELECTED"),
    ("POST", "/db/absent/v2/pipeline", QUERY, {}, 404, "DATABASE_NOT_FOUND"),
    ("POST", PIPELINE_PATH, b"{", {}, 400, "BAD_REQUEST"),
    ("POST", PIPELINE_PATH, {**QUERY, "baton": "invalid"}, {}, 400, "BATON_INVALID"),
    ("POST", PIPELINE_PATH, None, {"Content-Length": "33554433"}, 413, "REQUEST_TOO_LARGE"),
    ("POST", PIPELINE_PATH, QUERY, {"Idempotency-Key": "k" * 128}, 200, ""),
    ("POST", PIPELINE_PATH, QUERY, {"Idempotency-Key": "k" * 129}, 400, "BAD_REQUEST"),
    ("GET", PIPELINE_PATH, None, {}, 405, "METHOD_NOT_ALLOWED"),
    ("GET", "/absent", None, {}, 404, "ROUTE_NOT_FOUND"),
    ("GET", ADMIN_PATH, None, {"Authorization": f"Basic {ADMIN_TOKEN}"}, 200, ""),
    ("POST", f"{ADMIN_PATH}/{'n' * 63}/create", {"max_db_size": "64KiB"}, {}, 200, ""),
    ("POST", f"{ADMIN_PATH}/{'n' * 64}/create", {}, {}, 400, "NAME_INVALID"),
    ("POST", f"{ADMIN_PATH}/Upper/create", {}, {}, 400, "NAME_INVALID"),
    ("POST", f"{ADMIN_PATH}/other/create", {"max_size_bytes": 65535}, {}, 400, "BAD_REQUEST"),
    ("POST", f"{ADMIN_PATH}/other/create", {"dump_url": "x"}, {}, 400, "BAD_REQUEST"),
    (
        "POST",
        f"{ADMIN_PATH}/other/import",
        b"BEGIN;\nCREATE TABLE t(x);",
        {},
        400,
        "TRANSFER_INVALID",
    ),
    ("GET", f"{ADMIN_PATH}/other", None, {}, 404, "DATABASE_NOT_FOUND"),
    ("POST", f"{ADMIN_PATH}/manual/fork/manual", None, {}, 400, "DATABASE_EXISTS"),
]
# The statements of one stream, and the rows of the last one or the first error's code.
SQL_CASES: list[tuple[list[str], Rows | str]] = [
    (
        [
            "CREATE VIRTUAL TABLE f USING fts5(x)",
            "INSERT INTO f VALUES ('a b')",
            "SELECT x FROM f('b')",
        ],
        [["a b"]],
    ),
    (["CREATE VIRTUAL TABLE r USING rtree(id, low, high)", "SELECT * FROM r"], []),
    (["SELECT json(jsonb('[1]')), sqrt(4), 'abc' REGEXP '^a.c$'"], [["[1]", 2.0, 1]]),
    (["PRAGMA foreign_keys"], [[1]]),
    (["PRAGMA journal_mode = off", "PRAGMA journal_mode"], [["wal"]]),
    (["PRAGMA page_size = 512", "VACUUM", "PRAGMA page_size"], [[4096]]),
    (["PRAGMA user_version = 7"], []),
    (["PRAGMA user_version"], [[7]]),
    (["CREATE TEMP TABLE private(x)", "SELECT * FROM private"], []),
    (["SELECT * FROM private"], "SQLITE_ERROR"),
    (["PRAGMA writable_schema = 1", "DELETE FROM sqlite_schema"], "SQLITE_ERROR"),
    (["ATTACH ':memory:' AS other"], "SQLITE_AUTH"),
    (["BEGIN READONLY", "INSERT INTO t VALUES (1)"], "SQLITE_READONLY"),
    (
        ["ALTER TABLE t ALTER COLUMN x TO x INTEGER NOT NULL", "INSERT INTO t VALUES (NULL)"],
        "SQLITE_CONSTRAINT",
    ),
    (["SELECT 1; SELECT 2"], "SQL_MANY_STATEMENTS"),
    (["SELECT ?"], "ARGS_INVALID"),
    (["SELECT length(zeroblob(33554433))"], "SQLITE_TOOBIG"),
    (["SELECT zeroblob(20000000), zeroblob(10000000)"], "RESPONSE_TOO_LARGE"),
]


def check_value(report: Report, actual: object, expected: object, *context: object) -> None:
    report.check_condition("interface", actual == expected, actual, "expected", expected, *context)


def check_refused_starts(cluster: Cluster, report: Report) -> None:
    arguments = cluster.build_node_arguments(cluster.nodes[0])
    result = subprocess.run(
        [cluster.binary, *arguments],
        env={**cluster.build_environment("command"), "FLOTILLA_ADMIN_TOKEN": ""},
        capture_output=True,
        timeout=LONG_TIMEOUT,
        check=False,
    )
    check_value(report, result.returncode != 0 and b"FLOTILLA_ADMIN_TOKEN" in result.stderr, True)
    # Another prefix, since this store's objects are not to be trusted.
    arguments[2] += "-unconditional"
    with cluster.inject_store_fault("ignore_conditions"):
        check_value(report, cluster.run_command(*arguments).returncode, 1, "without conditions")


def check_tokens(admin: Client, report: Report) -> None:
    def create_client(**claims: object) -> Client:
        response = admin.send_required("POST", f"{ADMIN_PATH}/manual/tokens", claims)
        return replace(admin, token=response.parse_json()["token"])

    expiring = create_client(access="rw", expires_in_seconds=1)
    writer, reader = create_client(access="rw"), create_client(access="ro")
    anonymous = replace(admin, token=None)
    for path in ("/health", "/metrics", "/version", "/v2", "/v3"):
        check_value(report, anonymous.send_request("GET", path).status, 200, path)
    check_value(report, writer.send_request("GET", ADMIN_PATH).code, "FORBIDDEN")
    check_value(report, reader.send_request("GET", f"{ADMIN_PATH}/manual/export").status, 200)
    time.sleep(2)
    insert = "INSERT INTO t VALUES (1)"
    for client, database, sql, code in [
        (anonymous, "manual", "SELECT 1", "AUTH_MISSING"),
        (replace(admin, token="invalid"), "manual", "SELECT 1", "AUTH_INVALID"),
        (expiring, "manual", "SELECT 1", "AUTH_EXPIRED"),
        (writer, "manual", insert, ""),
        (writer, "n" * 63, "SELECT 1", "FORBIDDEN"),
        (reader, "manual", "SELECT * FROM t", ""),
        (reader, "manual", insert, "FORBIDDEN"),
        (admin, "n" * 63, "CREATE TABLE t AS SELECT zeroblob(70000)", "SQLITE_FULL"),
    ]:
        check_value(report, client.execute_pipeline(database, sql).code, code, sql)

    baton = writer.execute_pipeline("manual", "BEGIN", insert, close=False).baton
    with contextlib.closing(WebSocketStream(reader, "manual")) as stream:
        check_value(report, stream.execute_statement("SELECT 1").results, [[[1]]])
        admin.send_required("POST", f"{ADMIN_PATH}/manual/tokens/revoke")
        check_value(report, stream.execute_statement("SELECT 1").code, "UNAUTHORIZED", "WebSocket")
    response = writer.execute_pipeline("manual", "COMMIT", baton=baton)
    check_value(report, response.code, "UNAUTHORIZED", "COMMIT after a revocation")


def check_streams(client: Client, report: Report) -> None:
    insert = "INSERT INTO t VALUES (2)"
    baton = client.execute_pipeline("manual", "BEGIN", "SELECT * FROM t", close=False).baton
    client.execute_pipeline("manual", insert, idempotency_key="key")
    check_value(report, client.execute_pipeline("manual", insert, baton=baton).code, "SQLITE_BUSY")
    check_value(report, client.execute_pipeline("manual", insert, baton=baton).code, "BATON_REUSED")
    response = client.execute_pipeline("manual", "DELETE FROM t", idempotency_key="key")
    check_value(report, (response.status, response.code), (422, "IDEMPOTENCY_KEY_REUSED"))


def check_interface(cluster: Cluster, report: Report) -> None:
    client = cluster.nodes[1].create_client()
    client.send_required("POST", f"{ADMIN_PATH}/manual/create", {})
    client.execute_required("manual", "CREATE TABLE t(x)")
    for method, path, body, headers, status, code in ROUTE_CASES:
        response = client.send_request(method, path, body, headers)
        check_value(report, (response.status, response.code), (status, code), path, response.body)
    for statements, expected in SQL_CASES:
        result = client.execute_pipeline("manual", *statements)
        check_value(report, result.code or result.results[-1], expected, statements)
    check_streams(client, report)
    check_tokens(client, report)


def check_secrets(cluster: Cluster, report: Report) -> None:
    secret_key = cluster.build_environment("")["AWS_SECRET_ACCESS_KEY"]
    for node in cluster.nodes:
        text = (cluster.directory / f"{node.name}.log").read_text()
        text += node.fetch_resource("/metrics").body.decode()
        for secret in (ADMIN_TOKEN, secret_key, "eyJ"):  # Every JWT starts with "eyJ".
            report.check_condition("secrets", secret not in text, node.name, "shows", secret)
