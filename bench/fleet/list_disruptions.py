#!/usr/bin/env python3
"""Lists the periods of a flotilla-load report in which commits waited on most nodes.

Every node forwards to every owner, so a takeover or a move shows on most nodes, while a commit
that waits behind an import shows on few. See README.md.
"""

import argparse
import json
import statistics
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

Bucket = dict[str, Any]

MAX_GAP_S = 1.0
FAILURE_FIELDS = ("refused_count", "unknown_count", "timeout_count")


def group_slow_buckets(buckets: list[Bucket], threshold_ms: float) -> list[list[Bucket]]:
    groups: list[list[Bucket]] = []
    for bucket in buckets:
        maxima = [max_ms for max_ms in bucket["commit_max_ms_by_node"] if max_ms > 0]
        if not maxima or statistics.median(maxima) < threshold_ms:
            continue
        if not groups or bucket["time_s"] - groups[-1][-1]["time_s"] > MAX_GAP_S:
            groups.append([])
        groups[-1].append(bucket)
    return groups


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--threshold-ms", type=float, default=150)
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    print("start (UTC)  run time (s)  length (s)  longest commit (ms)  failed commits")
    for group in group_slow_buckets(report["buckets"], arguments.threshold_ms):
        start_s, end_s = group[0]["time_s"], group[-1]["time_s"] + report["bucket_s"]
        start = datetime.fromtimestamp(report["start_unix_ms"] / 1000 + start_s, UTC)
        longest_ms = max(bucket["surviving_commit_max_ms"] for bucket in group)
        failure_count = sum(bucket["commit"][field] for bucket in group for field in FAILURE_FIELDS)
        print(
            f"{start:%H:%M:%S}{start_s:17.1f}{end_s - start_s:12.1f}"
            f"{longest_ms:21.0f}{failure_count:16}"
        )


if __name__ == "__main__":
    main()
