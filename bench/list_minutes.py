#!/usr/bin/env python3
"""Prints a run's figures for each minute, from the samples.csv and metrics.jsonl in a directory."""

import argparse
import csv
import json
from collections import Counter, defaultdict
from pathlib import Path

from commit_phases import compute_percentiles_ms

Totals = Counter[str]


def read_latencies(path: Path) -> list[list[int]]:
    """Returns the microseconds of the commits, failed ones included, for each minute."""
    with path.open() as lines:
        rows = (row for row in csv.DictReader(lines) if row["class"] == "Commit")
        commits = [(int(row["scheduled_unix_us"]), int(row["latency_us"])) for row in rows]
    start_us, minutes = min(commits)[0], defaultdict(list)
    for time_us, latency_us in commits:
        minutes[(time_us - start_us) // 60_000_000].append(latency_us)
    return [minutes[index] for index in range(len(minutes))]


def read_totals(path: Path) -> dict[int, Totals]:
    """Returns the sums of the nodes' metrics at the start of each minute, and at the end."""
    nodes: dict[int, dict[str, int]] = defaultdict(dict)
    minutes: dict[int, list[dict[str, int]]] = {}
    for line in map(json.loads, path.read_text().splitlines()):
        nodes[line["node"]] = {**nodes[line["node"]], **line["metrics"]}
        # The first sample of each node stands for the start.
        if len(minutes.get(0, [])) < len(nodes):
            minutes[0] = list(nodes.values())
        minutes[int(line["time_s"] + 59.5) // 60] = list(nodes.values())
    return {minute: sum(map(Counter, values), Totals()) for minute, values in minutes.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    totals = read_totals(directory / "metrics.jsonl")
    columns = defaultdict(list)
    for minute, latencies_us in enumerate(read_latencies(directory / "samples.csv")):
        end, count = totals[minute + 1], len(latencies_us)
        increase = end - totals[minute]
        figures = {
            "p99_ms": compute_percentiles_ms(latencies_us, [99])[0],
            "cpu_us": 1e6 * increase["process_cpu_seconds_total"] / count,
        }
        # Earlier releases lack these metrics.
        if stored_bytes := end["flotilla_stored_page_bytes"]:
            figures["stored_per_cached"] = stored_bytes / end["flotilla_cache_disk_bytes"]
            figures["waits_per_1000"] = 1e3 * increase["flotilla_page_wait_requests_total"] / count
        for name, value in figures.items():
            columns[name].append(f"{value:.1f}" if value < 100 else f"{value:.0f}")
    for name, values in columns.items():
        print(f"{name}:", *values)


if __name__ == "__main__":
    main()
