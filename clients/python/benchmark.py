"""Compares the driver with a bare HTTP request, and with `libsql`, in alternating rounds."""

import argparse
import http.client
import json
import os
import random
import statistics
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import libsql

import flotilla_db

ROW_COUNT = 100_000
SCHEMA = f"""
DROP TABLE IF EXISTS benchmark_rows;
CREATE TABLE benchmark_rows (id INTEGER PRIMARY KEY, name TEXT, score REAL, quantity INTEGER);
INSERT INTO benchmark_rows SELECT value, hex(randomblob(12)), random() / 1e15, random() % 1000
FROM generate_series(1, {ROW_COUNT})
"""
LOOKUP = "SELECT * FROM benchmark_rows WHERE id = ?"
SCAN = "SELECT * FROM benchmark_rows"


def compare_actions(title: str, round_count: int, actions: dict[str, Callable[[], bool]]) -> None:
    """Each action returns whether its result is correct."""
    samples: dict[str, list[tuple[float, float]]] = {name: [] for name in actions}
    for _ in range(round_count):
        for name, action in random.sample(list(actions.items()), len(actions)):
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            if not action():
                raise RuntimeError(f"{name} has a wrong result")
            cpu_seconds = time.process_time() - start_cpu_time
            samples[name].append((time.perf_counter() - start_time, cpu_seconds))
    print(f"{title}, medians of {round_count} rounds")
    for name, pairs in samples.items():
        wall_ms, cpu_ms = (1000 * statistics.median(times) for times in zip(*pairs, strict=True))
        print(f"  {name}: {wall_ms:.3f} ms, {cpu_ms:.3f} ms of client CPU")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="a scratch database; the token is FLOTILLA_ADMIN_TOKEN")
    url, token = parser.parse_args().url, os.environ["FLOTILLA_ADMIN_TOKEN"]
    # All sides use the same node, so that routing gives the driver no advantage.
    driver = flotilla_db.connect(url, token, isolation_level=None, direct_routing=False)
    driver.executescript(SCHEMA)
    expected_rows = driver.execute(SCAN).fetchall()
    bare_connection = http.client.HTTPConnection(urlsplit(url).netloc)
    libsql_connection = libsql.connect(url, auth_token=token)

    def look_up_with_driver() -> bool:
        row = random.choice(expected_rows)
        return driver.execute(LOOKUP, row[:1]).fetchall() == [row]

    def look_up_with_request() -> bool:
        row = random.choice(expected_rows)
        statement = {"sql": LOOKUP, "args": [{"type": "integer", "value": str(row[0])}]}
        body = json.dumps({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]})
        path, headers = urlsplit(url).path + "v3/pipeline", {"Authorization": f"Bearer {token}"}
        bare_connection.request("POST", path, body.encode(), headers)
        return row[1].encode() in bare_connection.getresponse().read()

    lookups = {"flotilla_db": look_up_with_driver, "http.client": look_up_with_request}
    compare_actions("Primary-key query", 3000, lookups)
    scans = {
        "flotilla_db": lambda: driver.execute(SCAN).fetchall()[-1] == expected_rows[-1],
        "libsql": lambda: (
            libsql_connection.execute(SCAN).fetchall()[-1][:2] == expected_rows[-1][:2]
        ),
    }
    compare_actions(f"{ROW_COUNT} rows", 15, scans)


if __name__ == "__main__":
    main()
