"""Times transactions of eight requests on one database of three nodes. Each reads the last one's row.

Usage: dependent_transactions.py BINARY
"""

import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from local_cluster import TOKEN, run_cluster

CLIENT_COUNT = 16
CONTENDED_DURATION_S = 10
UNCONTENDED_COUNT = 500
# The nodes first balance their shards, and a move would abort a transaction.
SETTLING_TIME_S = 10
READ = "SELECT value FROM counter"


class Stream:
    def __init__(self, url: str) -> None:
        self.connection = HTTPConnection(url.removeprefix("http://"))
        self.baton: str | None = None

    def close(self) -> None:
        self.connection.close()

    def execute(self, sql: str) -> int | None:
        """Returns the first value of the result, if it has a row."""
        body = {"baton": self.baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        headers = {"Authorization": f"Bearer {TOKEN}"}
        self.connection.request("POST", "/db/app/v2/pipeline", json.dumps(body).encode(), headers)
        response = json.load(self.connection.getresponse())
        if response.get("results", [{}])[0].get("type") != "ok":
            raise RuntimeError(f"{sql}: {response}")
        self.baton = response["baton"]
        rows = response["results"][0]["response"]["result"]["rows"]
        return int(rows[0][0]["value"]) if rows else None

    def time_transaction(self) -> float:
        start_time = time.monotonic()
        self.execute("BEGIN IMMEDIATE")
        [value] = {self.execute(READ) for _ in range(4)}
        self.execute(f"UPDATE counter SET value = {value} + 1")
        self.execute(f"INSERT INTO events VALUES ({value})")
        self.execute("COMMIT")
        return time.monotonic() - start_time


def count_transactions(url: str, deadline: float) -> int:
    count = 0
    with closing(Stream(url)) as stream:
        while time.monotonic() < deadline:
            stream.time_transaction()
            count += 1
    return count


def main() -> None:
    [binary] = sys.argv[1:]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(binary).resolve(), directory, 3) as nodes,
    ):
        time.sleep(SETTLING_TIME_S)
        streams = [Stream(node.url) for node in nodes]
        streams[0].execute("CREATE TABLE counter AS SELECT 0 AS value")
        streams[0].execute("CREATE TABLE events (value INTEGER PRIMARY KEY)")
        times = sorted(streams[index % 3].time_transaction() for index in range(UNCONTENDED_COUNT))
        median, p99 = (1000 * times[len(times) * percent // 100] for percent in (50, 99))
        print(f"One at a time: p50 {median:.1f} ms, p99 {p99:.1f} ms")

        start_time = time.monotonic()
        urls = [nodes[index % 3].url for index in range(CLIENT_COUNT)]
        deadlines = [start_time + CONTENDED_DURATION_S] * CLIENT_COUNT
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            count = sum(executor.map(count_transactions, urls, deadlines))
        print(f"{CLIENT_COUNT} clients: {count / (time.monotonic() - start_time):.1f} a second")
        value = Stream(nodes[0].url).execute(READ)
        if value != UNCONTENDED_COUNT + count:
            raise RuntimeError(f"the counter is {value}, expected {UNCONTENDED_COUNT + count}")


if __name__ == "__main__":
    main()
