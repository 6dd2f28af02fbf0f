"""Times statements on one large table, on a node with default settings and in plain SQLite.

Usage: large_statements.py BINARY DIRECTORY MEGABYTES

DIRECTORY gets the node's cache and scratch files, and then SQLite's file. The store has its
standard latency, and keeps about five times MEGABYTES in memory.
"""

import json
import os
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

TOKEN = "large-statements-admin-token"
ROW_BYTES = 273
ROWS_PER_INSERT = 400_000
START_TIMEOUT_S = 30
REQUEST_TIMEOUT_S = 1800
CREATE_TABLE = "CREATE TABLE items(id INTEGER PRIMARY KEY, rank, state, note, payload)"
INSERT_ROWS = """
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {count})
    INSERT INTO items
    SELECT NULL, random(), 0, hex(randomblob(10)), hex(randomblob(110)) FROM numbers"""
SCRIPTS = {
    "CREATE INDEX": "CREATE INDEX items_rank ON items(rank)",
    "UPDATE": "UPDATE items SET state = 2",
    "DROP COLUMN": "ALTER TABLE items DROP COLUMN note",
    "Rebuild": """BEGIN; CREATE TABLE new_items(id INTEGER PRIMARY KEY, rank, state, payload, tag);
        INSERT INTO new_items SELECT *, 0 FROM items; DROP TABLE items;
        ALTER TABLE new_items RENAME TO items; COMMIT""",
    "VACUUM": "VACUUM",
}


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def send_request(url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {TOKEN}"})
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
        return json.loads(response.read()) if data else None


@contextmanager
def run_process(arguments: list[str], environment: dict[str, str]) -> Iterator[int]:
    with subprocess.Popen(arguments, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_until_healthy(url: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            send_request(f"{url}/health")
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def time_scripts(execute: Callable[[str], object], row_count: int) -> dict[str, float]:
    execute(CREATE_TABLE)
    for start in range(0, row_count, ROWS_PER_INSERT):
        execute(INSERT_ROWS.format(count=min(ROWS_PER_INSERT, row_count - start)))
    times = {}
    for name, script in SCRIPTS.items():
        start_time = time.monotonic()
        execute(script)
        times[name] = time.monotonic() - start_time
    return times


def time_node(binary: str, directory: str, row_count: int) -> dict[str, float]:
    store, client, peer = (find_free_address() for _ in range(3))
    environment = {
        "AWS_ENDPOINT_URL": f"http://{store}",
        "AWS_REGION": "local",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "FLOTILLA_ADMIN_TOKEN": TOKEN,
        "RUST_LOG": "warn",
    }
    node_arguments = [binary, "node", "--store", "s3://flotilla/large", "--cache-dir", directory]
    node_arguments += ["--listen", client, "--peer-listen", peer]

    def execute(sql: str) -> None:
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        result = send_request(f"http://{client}/db/app/v2/pipeline", body)["results"][0]
        if result["type"] != "ok":
            raise RuntimeError(f"{sql}: {result}")

    with (
        run_process([binary, "test-store", "--listen", store], {}),
        run_process(node_arguments, environment) as node_id,
    ):
        wait_until_healthy(f"http://{client}")
        send_request(f"http://{client}/v1/namespaces/app/create", {})
        times = time_scripts(execute, row_count)
        status = Path(f"/proc/{node_id}/status").read_text().splitlines()
        print(next(line for line in status if line.startswith("VmHWM")))
        return times


def time_sqlite(directory: str, row_count: int) -> dict[str, float]:
    with closing(sqlite3.connect(f"{directory}/plain.db", isolation_level=None)) as connection:
        connection.execute(f"PRAGMA temp_store_directory = '{directory}'")
        connection.execute("PRAGMA secure_delete = OFF")
        return time_scripts(connection.executescript, row_count)


def main() -> None:
    binary, parent_directory, megabytes = sys.argv[1:]
    row_count = int(megabytes) * 1_000_000 // ROW_BYTES
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        node_times = time_node(os.path.abspath(binary), directory, row_count)
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        sqlite_times = time_sqlite(directory, row_count)
    for name, node_time in node_times.items():
        print(f"{name:<14} SQLite {sqlite_times[name]:7.2f} s   Flotilla {node_time:7.2f} s")


if __name__ == "__main__":
    main()
