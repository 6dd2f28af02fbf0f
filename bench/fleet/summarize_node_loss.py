#!/usr/bin/env python3
"""Summarizes the commits around the loss of some nodes. See README.md.

`reduce` shrinks one generator's --samples file to a few kilobytes, and `merge` prints the tables of all.
"""

import argparse
import csv
import json
import math
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

WINDOW_EDGES_S = [-40, -20, 0, 1, 2, 3, 4, 5, 6, 8, 10, 15, 25, 35, 45, 60]
# No takeover after a silent fault ends within this time.
DETECTION_TIME_S = 0.6
BUCKET_RATIO = 1.02


class Commit(NamedTuple):
    start_s: float
    end_s: float
    database: str
    node: int
    outcome: str


def read_commits(path: Path) -> list[Commit]:
    with path.open() as file:
        return [
            Commit(
                int(row[1]) / 1e6, (int(row[1]) + int(row[2])) / 1e6, row[4], int(row[5]), row[7]
            )
            for row in csv.reader(file)
            if row[6] == "Commit"
        ]


def reduce_samples(path: Path, lost_nodes: set[int]) -> dict[str, Any]:
    commits = read_commits(path)
    fault_s = max(c.end_s for c in commits if c.node in lost_nodes and c.outcome == "Success")
    commits = sorted(commit for commit in commits if commit.node not in lost_nodes)
    first_commits: dict[str, Commit] = {}
    for commit in commits:
        if fault_s <= commit.start_s < fault_s + DETECTION_TIME_S:
            first_commits.setdefault(commit.database, commit)
    windows = []
    for start_s, end_s in pairwise(WINDOW_EDGES_S):
        window = [commit for commit in commits if start_s <= commit.start_s - fault_s < end_s]
        latencies = (math.ceil(math.log(c.end_s - c.start_s, BUCKET_RATIO)) for c in window)
        outcomes = Counter(commit.outcome for commit in window)
        windows.append({"latencies": Counter(latencies), "outcomes": outcomes})
    waits = [c for c in first_commits.values() if c.end_s > fault_s + DETECTION_TIME_S]
    return {
        "fault_time_s": fault_s,
        "windows": windows,
        "first_commit_times_s": [c.end_s - fault_s for c in waits if c.outcome == "Success"],
        "failed_first_commit_count": sum(commit.outcome != "Success" for commit in waits),
    }


def compute_percentile_ms(latencies: Counter[str], share: float) -> float:
    remaining_count = share * latencies.total()
    for bucket in sorted(latencies, key=int):
        remaining_count -= latencies[bucket]
        if remaining_count <= 0:
            return 1000 * BUCKET_RATIO ** int(bucket)
    return math.nan


def print_tables(summaries: list[dict[str, Any]]) -> None:
    print("The nodes stopped answering at", summaries[0]["fault_time_s"])
    print("from (s)  commits  p50 (ms)  p90 (ms)  p99 (ms)  failed")
    for index, start_s in enumerate(WINDOW_EDGES_S[:-1]):
        latencies, outcomes = (
            sum((Counter(summary["windows"][index][name]) for summary in summaries), Counter())
            for name in ("latencies", "outcomes")
        )
        percentiles = "".join(
            f"{compute_percentile_ms(latencies, s):10.0f}" for s in (0.5, 0.9, 0.99)
        )
        del outcomes["Success"]
        print(f"{start_s:8}{latencies.total():9}{percentiles}  {dict(outcomes)}")
    times_s = sorted(time_s for summary in summaries for time_s in summary["first_commit_times_s"])
    failed_count = sum(summary["failed_first_commit_count"] for summary in summaries)
    print(f"The first commits of {len(times_s)} databases waited, and {failed_count} more failed.")
    for share in (0, 0.5, 0.9, 0.99, 1):
        print(f"{share:4.0%} had ended after {times_s[round(share * (len(times_s) - 1))]:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    reduce_parser = commands.add_parser("reduce")
    reduce_parser.add_argument("samples", type=Path)
    reduce_parser.add_argument("lost_nodes", type=int, nargs="+", help="indexes in --nodes")
    commands.add_parser("merge").add_argument("summaries", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "reduce":
        print(json.dumps(reduce_samples(arguments.samples, set(arguments.lost_nodes))))
    else:
        print_tables([json.loads(path.read_text()) for path in arguments.summaries])


if __name__ == "__main__":
    main()
