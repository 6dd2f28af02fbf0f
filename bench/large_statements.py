"""Times statements on one large table, on a node with default settings and in plain SQLite.

DIRECTORY gets the node's cache and scratch files, and then SQLite's file. The store has its
standard latency, and keeps about five times MEGABYTES in memory.
"""

import argparse
import csv
import math
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from local_cluster import TOKEN, run_cluster, send_request

ROW_BYTES = 273
ROWS_PER_INSERT = 400_000
NEIGHBOR_WORKLOAD = ["--databases", "2000", "--active", "2000", "--import-concurrency", "0"]
NEIGHBOR_START_DELAY_S = 5
NEIGHBOR_WARM_UP_S = 3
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

# The Unix times at which each script began and ended.
Intervals = dict[str, tuple[float, float]]


def fill_table(execute: Callable[[str], object], row_count: int) -> None:
    execute(CREATE_TABLE)
    for start in range(0, row_count, ROWS_PER_INSERT):
        execute(INSERT_ROWS.format(count=min(ROWS_PER_INSERT, row_count - start)))


def time_scripts(execute: Callable[[str], object]) -> Intervals:
    intervals = {}
    for name, script in SCRIPTS.items():
        start_time = time.time()
        execute(script)
        intervals[name] = (start_time, time.time())
    return intervals


def time_beside_neighbors(
    execute: Callable[[str], object], options: argparse.Namespace, url: str, directory: str
) -> Intervals:
    """Times the scripts beside the standard workload, and prints the latency of its commits."""
    samples_path = Path(directory, "samples.csv")
    command = [options.binary.with_name("flotilla-load"), "standard", "--nodes", url]
    command += [*NEIGHBOR_WORKLOAD, "--state", f"{directory}/state.bin"]
    environment = {"FLOTILLA_ADMIN_TOKEN": TOKEN}
    subprocess.run([*command, "--phases", "setup"], env=environment, check=True)
    start_time = int(time.time()) + NEIGHBOR_START_DELAY_S
    command += ["--phases", "run,verify", "--start-at", str(start_time), "--samples", samples_path]
    command += ["--duration", f"{options.neighbor_seconds}s"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as generator:
        # The workload's first accesses are not the scripts' doing.
        time.sleep(start_time + NEIGHBOR_WARM_UP_S - time.time())
        intervals = time_scripts(execute)
    if generator.returncode:
        raise RuntimeError(f"flotilla-load exited with status {generator.returncode}")
    with samples_path.open() as file:
        commits = [row for row in csv.DictReader(file) if row["class"] == "Commit"]
    last_end = max(end for _, end in intervals.values())
    for name, (start, end) in {**intervals, "Afterward": (last_end, math.inf)}.items():
        rows = [row for row in commits if start <= int(row["scheduled_unix_us"]) / 1e6 < end]
        if latencies := sorted(int(row["latency_us"]) / 1000 for row in rows):
            failed_count = sum(row["outcome"] != "Success" for row in rows)
            print(
                f"{name:<14} neighbors: {len(rows)} commits, {failed_count} failed, "
                f"p99 {latencies[len(rows) * 99 // 100]:.1f} ms, max {latencies[-1]:.1f} ms"
            )
    return intervals


def time_node(options: argparse.Namespace, directory: str, row_count: int) -> Intervals:
    with run_cluster(options.binary, directory, 1, options.node_flags) as [(url, node_id, _, _)]:

        def execute(sql: str) -> None:
            body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
            result = send_request(f"{url}/db/app/v2/pipeline", body)["results"][0]
            if result["type"] != "ok":
                raise RuntimeError(f"{sql}: {result}")

        fill_table(execute, row_count)
        if options.neighbor_seconds:
            intervals = time_beside_neighbors(execute, options, url, directory)
        else:
            intervals = time_scripts(execute)
        status = Path(f"/proc/{node_id}/status").read_text().splitlines()
        print(next(line for line in status if line.startswith("VmHWM")))
        return intervals


def time_sqlite(directory: str, row_count: int) -> Intervals:
    with closing(sqlite3.connect(f"{directory}/plain.db", isolation_level=None)) as connection:
        connection.execute(f"PRAGMA temp_store_directory = '{directory}'")
        connection.execute("PRAGMA secure_delete = OFF")
        fill_table(connection.executescript, row_count)
        return time_scripts(connection.executescript)


def print_durations(system: str, intervals: Intervals) -> None:
    durations = (f"{name} {end - start:.2f} s" for name, (start, end) in intervals.items())
    print(f"{system}: {', '.join(durations)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", metavar="BINARY", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", metavar="DIRECTORY")
    parser.add_argument("megabytes", metavar="MEGABYTES", type=int)
    parser.add_argument("--only", choices=["flotilla", "sqlite"], help="time only this system")
    parser.add_argument("--node-flags", default="", help="further arguments of the node")
    parser.add_argument(
        "--neighbor-seconds",
        type=int,
        help="run the standard workload's commits and reads on the node for this long",
    )
    options = parser.parse_args()
    row_count = options.megabytes * 1_000_000 // ROW_BYTES
    if options.only != "sqlite":
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            print_durations("Flotilla", time_node(options, directory, row_count))
    if options.only != "flotilla":
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            print_durations("SQLite", time_sqlite(directory, row_count))


if __name__ == "__main__":
    main()
