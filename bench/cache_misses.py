#!/usr/bin/env python3
"""Prints the commits that waited for pages by cause, beside the misses of an offline optimal cache.

Run the nodes with --log-filter info,commit_phases=trace.
"""

import argparse
import re
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from commit_phases import MIN_LOCK_WAIT_US, TRACE_PATTERN

# A commit after this idle time is the first of a newly active database.
IDLE_TIME_S = 120
# Later misses within this time count as waits for that database's load.
LOAD_TIME_S = 5


@dataclass
class Access:
    time_s: float
    # Since the database's previous commit, or else since the log's first one.
    interval_s: float
    stored_bytes: int
    cause: str
    has_waited: bool


def read_accesses(path: Path) -> list[Access]:
    accesses: list[Access] = []
    last_times: dict[str, float] = {}
    activation_times: dict[str, float] = {}
    with path.open(errors="replace") as lines:
        for match in filter(None, map(TRACE_PATTERN.match, lines)):
            time_s, database = datetime.fromisoformat(match[1]).timestamp(), match[3]
            fields = {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", match[4])}
            start_s = accesses[0].time_s if accesses else time_s
            interval_s = time_s - last_times.get(database, start_s)
            last_times[database] = time_s
            if interval_s > IDLE_TIME_S:
                activation_times[database], cause = time_s, "first commit after an idle time"
            elif time_s < activation_times.get(database, 0) + LOAD_TIME_S:
                cause = "during that database's load"
            else:
                cause = "active database"
            has_waited = not match[4].rstrip().endswith("round_trips=")
            if not has_waited and fields["lock_us"] >= MIN_LOCK_WAIT_US:
                has_waited, cause = True, "behind another writer"
            accesses.append(Access(time_s, interval_s, fields["stored_bytes"], cause, has_waited))
    return accesses


def list_optimal_misses(accesses: list[Access], cache_bytes: int) -> list[Access]:
    """A lower bound for any cache of whole databases that loads them on a miss, in no time.

    A hit needs the database's size for the interval before it. The cheapest hits are bought until
    they fill the cache on average. In a steady state, the intervals that end in the measured time
    cost as much as those that lie in it.
    """
    budget = cache_bytes * (accesses[-1].time_s - accesses[0].time_s)
    ranking = sorted(accesses, key=lambda access: access.stored_bytes * access.interval_s)
    for index, access in enumerate(ranking):
        budget -= access.stored_bytes * access.interval_s
        if budget < 0:
            return ranking[index:]
    return []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=Path, nargs="+", required=True)
    parser.add_argument("--cache-bytes", type=int, required=True)
    parser.add_argument("--last", type=float, default=120, help="the measured seconds")
    arguments = parser.parse_args()
    commit_count, actual, optimal = 0, Counter[str](), Counter[str]()
    for path in arguments.logs:
        accesses = read_accesses(path)
        start_s = accesses[-1].time_s - arguments.last
        accesses = [access for access in accesses if access.time_s >= start_s]
        commit_count += len(accesses)
        actual.update(access.cause for access in accesses if access.has_waited)
        optimal.update(miss.cause for miss in list_optimal_misses(accesses, arguments.cache_bytes))
    print("| Cause | Commits that waited (%) | Offline optimum (%) |\n|---|---|---|")
    rows = [(cause, actual[cause], optimal[cause]) for cause in sorted(actual | optimal)]
    for cause, *counts in [*rows, ("total", actual.total(), optimal.total())]:
        shares = " | ".join(f"{100 * count / commit_count:.2f}" for count in counts)
        print(f"| {cause} | {shares} |")


if __name__ == "__main__":
    main()
