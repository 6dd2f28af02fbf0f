#!/usr/bin/env python3
"""Computes the path floor of a run from the output of probe_network.py.

It is the sum of a round trip from a generator to a node, one between nodes, and a bare PUT from a
node, without the slowest tenth of the nodes' machines. See README.md.
"""

import argparse
import json
import random
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

HOPS = ("client_round_trip", "peer_round_trip", "put")
SUM_COUNT = 500_000


class Sample(NamedTuple):
    hop: str
    source: str
    target: str
    duration_ms: float


def load_samples(paths: list[Path], start_unix_s: float, end_unix_s: float) -> list[Sample]:
    periods = (json.loads(line) for path in paths for line in path.read_text().splitlines())
    return [
        Sample(period["name"], period["host"], target, duration_ms)
        for period in periods
        if start_unix_s <= period["start_unix_s"] < end_unix_s
        for target, durations_ms in period["samples_ms"].items()
        for duration_ms in durations_ms
    ]


def compute_percentile(values: list[float], share: float) -> float:
    return sorted(values)[int(len(values) * share)]


def find_slow_hosts(samples: list[Sample]) -> set[str]:
    """Ranks the nodes' machines by the sum of their own two probes' p99."""
    durations_ms: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for sample in samples:
        if sample.hop != "client_round_trip":
            durations_ms[sample.source][sample.hop].append(sample.duration_ms)

    def sum_p99(host: str) -> float:
        return sum(compute_percentile(values, 0.99) for values in durations_ms[host].values())

    return set(sorted(durations_ms, key=sum_p99, reverse=True)[: len(durations_ms) // 10])


def print_percentiles(name: str, values: list[float]) -> None:
    columns = (f"{compute_percentile(values, share):8.1f}" for share in (0.5, 0.99, 0.999))
    print(f"{name:18}{''.join(columns)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the run's JSON report")
    parser.add_argument("probes", type=Path, nargs="+")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    start_unix_s = report["start_unix_ms"] / 1000
    samples = load_samples(arguments.probes, start_unix_s, start_unix_s + report["duration_s"])
    slow_hosts = find_slow_hosts(samples)
    samples = [sample for sample in samples if not {sample.source, sample.target} & slow_hosts]
    print(f"left out: {' '.join(sorted(slow_hosts))}\n{'ms':18}     p50     p99   p99.9")
    generator = random.Random(0)
    draws = []
    for hop in HOPS:
        durations_ms = [sample.duration_ms for sample in samples if sample.hop == hop]
        print_percentiles(hop, durations_ms)
        draws.append(generator.choices(durations_ms, k=SUM_COUNT))
    print_percentiles("path floor", [sum(hops) for hops in zip(*draws, strict=True)])


if __name__ == "__main__":
    main()
