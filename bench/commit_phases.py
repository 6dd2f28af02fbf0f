#!/usr/bin/env python3
"""Prints where commits spend their time, by joining the generator's samples to the owners' traces.

Run the nodes with --log-filter info,commit_phases=trace and flotilla-load with --samples FILE.
"""

import argparse
import csv
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean

# "pages" is the commit's own wait for the store, and "lock" its wait for other writers.
OWNER_PHASES = ["pages", "lock", "execution", "batch", "store", "release"]
# "transit" is the rest: both directions between the generator, the entry node and the owner.
PHASES = ["generator", "transit", *OWNER_PHASES]
TRACE_PATTERN = re.compile(r"^(\S+) TRACE commit_phases: body_bytes=(\d+) database=(\S+) (.*)")
MAX_CLOCK_SKEW_US = 200_000
# Another commit's execution takes less, unless it is an import or waits for a page.
MIN_LOCK_WAIT_US = 5000
SEQUENCE_ROW_COUNT = 12


@dataclass
class Trace:
    owner: Path
    unix_us: float
    phases_us: dict[str, int]
    # What each dependent store read has fetched.
    round_trips: list[str]


@dataclass
class Commit:
    owner: Path
    latency_us: int
    phases_us: dict[str, int]
    round_trips: list[str]


def read_traces(paths: list[Path], stride: int) -> dict[tuple[str, int], list[Trace]]:
    traces = defaultdict(list)
    for path in paths:
        with path.open(errors="replace") as lines:
            for match in filter(None, map(TRACE_PATTERN.match, lines)):
                if int(match[2]) % stride == 0:
                    phases = {name: int(us) for name, us in re.findall(r"(\w+)_us=(\d+)", match[4])}
                    unix_us = datetime.fromisoformat(match[1]).timestamp() * 1e6
                    round_trips = re.findall(r"\w+", match[4].partition("round_trips=")[2])
                    trace = Trace(path, unix_us, phases, round_trips)
                    traces[match[3], int(match[2])].append(trace)
    return traces


def read_samples(paths: list[Path], stride: int) -> Iterator[dict[str, str]]:
    for path in paths:
        with path.open() as lines:
            for row in csv.DictReader(lines):
                if row["class"] == "Commit" and int(row["body_bytes"]) % stride == 0:
                    yield row


def join_sample(sample: dict[str, str], traces: list[Trace]) -> Commit | None:
    latency_us, lag_us = int(sample["latency_us"]), int(sample["lag_us"])
    start_us = int(sample["scheduled_unix_us"]) - MAX_CLOCK_SKEW_US
    end_us = start_us + latency_us + 2 * MAX_CLOCK_SKEW_US
    matches = [trace for trace in traces if start_us <= trace.unix_us <= end_us]
    if sample["outcome"] != "Success" or len(matches) != 1:
        return None
    phases_us = matches[0].phases_us
    transit_us = latency_us - lag_us - sum(phases_us.values())
    phases_us = {"generator": lag_us, "transit": transit_us, **phases_us}
    return Commit(matches[0].owner, latency_us, phases_us, matches[0].round_trips)


def compute_percentiles_ms(values_us: Sequence[float], percents: list[float]) -> list[float]:
    ordered = sorted(values_us)
    return [ordered[int((len(ordered) - 1) * percent / 100)] / 1000 for percent in percents]


def print_row(name: str, values: list[float]) -> None:
    print(f"| {name} | " + " | ".join(f"{value:.2f}" for value in values) + " |")


def print_tables(commits: list[Commit]) -> None:
    slowest = sorted(commits, key=lambda commit: commit.latency_us)[len(commits) * 99 // 100 :]
    medians_ms = {
        phase: compute_percentiles_ms([commit.phases_us[phase] for commit in commits], [50])[0]
        for phase in PHASES
    }
    causes = Counter(
        max(PHASES, key=lambda phase: commit.phases_us[phase] / 1000 - medians_ms[phase])
        for commit in slowest
    )
    print("| ms | p50 | p90 | p99 | Mean of the slowest 1% | Their largest excess (%) |")
    print("|---|---|---|---|---|---|")
    for phase in PHASES:
        row = compute_percentiles_ms([commit.phases_us[phase] for commit in commits], [50, 90, 99])
        mean_ms = fmean(commit.phases_us[phase] for commit in slowest) / 1000
        print_row(phase, [*row, mean_ms, 100 * causes[phase] / len(slowest)])
    row = compute_percentiles_ms([commit.latency_us for commit in commits], [50, 90, 99])
    print_row("total", [*row, fmean(commit.latency_us for commit in slowest) / 1000, 100])

    commits_by_owner = defaultdict(list)
    for commit in commits:
        commits_by_owner[commit.owner].append(commit)
    print("\n| p99 of an owner, ms | Fastest | Half | 90% | Slowest |\n|---|---|---|---|---|")
    for phase in [*PHASES, "total"]:
        p99s_us = [
            1000 * compute_percentiles_ms(values, [99])[0]
            for owned in commits_by_owner.values()
            for values in [[commit.phases_us.get(phase, commit.latency_us) for commit in owned]]
        ]
        print_row(phase, compute_percentiles_ms(p99s_us, [0, 50, 90, 100]))


def classify_wait(commit: Commit) -> str:
    lock_us = commit.phases_us["lock"]
    if lock_us >= max(MIN_LOCK_WAIT_US, commit.phases_us["pages"]):
        return "behind another writer"
    return ["none", "1 round trip", "2 round trips", "3 or more"][min(len(commit.round_trips), 3)]


def print_waits(commits: list[Commit]) -> None:
    slowest = sorted(commits, key=lambda commit: commit.latency_us)[len(commits) * 99 // 100 :]
    slowest_counts = Counter(map(classify_wait, slowest))
    latencies_us = defaultdict(list)
    for commit in commits:
        latencies_us[classify_wait(commit)].append(commit.latency_us)
    print(
        "\n| Wait | Commits (%) | The slowest 1% (%) | p50, ms | p99, ms |\n|---|---|---|---|---|"
    )
    for name, values_us in sorted(latencies_us.items()):
        shares = [100 * len(values_us) / len(commits), 100 * slowest_counts[name] / len(slowest)]
        print_row(name, [*shares, *compute_percentiles_ms(values_us, [50, 99])])

    sequences = Counter(", ".join(commit.round_trips) for commit in commits if commit.round_trips)
    print("\n| Round trips | Commits (%) |\n|---|---|")
    for sequence, count in sequences.most_common(SEQUENCE_ROW_COUNT):
        print_row(sequence, [100 * count / len(commits)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=Path, nargs="+", required=True)
    parser.add_argument("--logs", type=Path, nargs="+", required=True, help="one for each node")
    parser.add_argument(
        "--stride", type=int, default=1, help="use only bodies whose size is a multiple of this"
    )
    parser.add_argument("--skip", type=float, default=0, help="leave out the first seconds")
    arguments = parser.parse_args()
    traces = read_traces(arguments.logs, arguments.stride)
    samples = list(read_samples(arguments.samples, arguments.stride))
    start_us = min((int(sample["scheduled_unix_us"]) for sample in samples), default=0)
    results = [
        join_sample(sample, traces[sample["database"], int(sample["body_bytes"])])
        for sample in samples
        if int(sample["scheduled_unix_us"]) >= start_us + arguments.skip * 1e6
    ]
    commits = [commit for commit in results if commit]
    print(f"{len(commits)} of {len(results)} commits succeeded and have exactly one trace.\n")
    if commits:
        print_tables(commits)
        print_waits(commits)


if __name__ == "__main__":
    main()
