#!/usr/bin/env python3
"""Plots the JSON reports of flotilla-load. See testing/load/README.md."""

import argparse
import json
import math
import re
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

Report = dict[str, Any]

SECONDS_PER_MONTH = 30 * 86_400
# List prices of S3 Express One Zone, in US dollars.
PRICE_PER_REQUEST = {"put": 1.13e-6, "list": 1.13e-6, "get": 0.03e-6, "delete": 0.0}
PRICE_PER_UPLOADED_BYTE = 0.0032e-9
PRICE_PER_DOWNLOADED_BYTE = 0.0006e-9


def load_report(path: str) -> Report:
    try:
        report = json.loads(Path(path).read_text())
    except (OSError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"cannot read {path}: {error}") from error
    if not isinstance(report, dict) or not report.get("buckets"):
        raise argparse.ArgumentTypeError(f"{path} is not the report of a run")
    return report


def format_title(report: Report) -> str:
    node_count = len(report["node_addresses"])
    commit_rate = report["derived"]["commits_per_s"]
    return f"{report['scenario']}: {node_count} nodes, {commit_rate:,.0f} commits/s"


def mark_events(axes: Axes, report: Report) -> None:
    for outage in report["outages"]:
        axes.axvspan(outage["start_s"], outage["end_s"], color="tab:red", alpha=0.08)
    for event in report["events"]:
        axes.axvline(event["time_s"], color="gray", linestyle=":")
        axes.annotate(
            event["description"],
            (event["time_s"], 0.98),
            xycoords=("data", "axes fraction"),
            annotation_clip=True,
            rotation=90,
            verticalalignment="top",
            fontsize="small",
        )


def plot_latency(figure: Figure, report: Report, start_s: float, end_s: float) -> None:
    axes = figure.subplots()
    buckets = [row for row in report["buckets"] if start_s <= row["time_s"] <= end_s]
    if not buckets:
        raise SystemExit(f"no bucket lies between --start {start_s} and --end {end_s}")
    times = [bucket["time_s"] for bucket in buckets]
    lines = {
        "longest commit through live nodes": [
            bucket["surviving_commit_max_ms"] for bucket in buckets
        ],
        "commit p99": [bucket["commit"]["p99_ms"] for bucket in buckets],
        "commit p50": [bucket["commit"]["p50_ms"] for bucket in buckets],
    }
    # A value of 0 means that the bucket has no such request.
    for label, values in lines.items():
        axes.plot(times, [value or math.nan for value in values], label=label, lw=1)
    for label, field, marker in [
        ("longest bare PUT", "floor_max_ms", "k."),
        ("import", "import_max_ms", "mv"),
    ]:
        values = [bucket[field] or math.nan for bucket in buckets]
        axes.plot(times, values, marker, label=label, markersize=4, alpha=0.6)
    mark_events(axes, report)
    axes.set(xlabel="scheduled time (s)", ylabel="latency (ms)", yscale="log")
    axes.set(title=format_title(report), xlim=(times[0], times[-1] + report["bucket_s"]))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.grid(which="both", alpha=0.2)
    figure.legend(loc="outside lower center", ncols=5, fontsize="small")


def plot_resources(figure: Figure, report: Report) -> None:
    *node_axes, store_axes = figure.subplots(4, sharex=True)
    samples = report["resources"]["samples"]
    times = [sample["time_s"] for sample in samples]
    series = [
        ("memory (MB)", "memory_bytes", 1e6),
        ("descriptors", "descriptor_count", 1.0),
        ("backlog (MB)", "backlog_bytes", 1e6),
    ]
    for axes, (label, field, unit) in zip(node_axes, series, strict=True):
        rows = [
            [node[field] / unit if node else math.nan for node in sample["nodes"]]
            for sample in samples
        ]
        axes.plot(times, rows, lw=1)
        axes.set(ylabel=label, ylim=0)
    stored_gb = [(sample["stored_bytes"] or math.nan) / 1e9 for sample in samples]
    store_axes.plot(times, stored_gb, lw=1)
    store_axes.set(xlabel="time (s)", ylabel="stored (GB)", ylim=0)
    figure.suptitle(format_title(report))


def compute_monthly_cost_per_node(report: Report) -> float:
    """Returns the cost of requests and transfer, without storage."""
    usages = report["resources"]["store_usage"]
    if not usages:
        raise SystemExit("a report has no store counters: run it with --stores")
    run_cost = sum(
        usage["request_count"] * PRICE_PER_REQUEST[usage["kind"]]
        + usage["uploaded_bytes"] * PRICE_PER_UPLOADED_BYTE
        + usage["downloaded_bytes"] * PRICE_PER_DOWNLOADED_BYTE
        for usage in usages
    )
    node_seconds = report["duration_s"] * len(report["node_addresses"])
    return float(run_cost / node_seconds * SECONDS_PER_MONTH)


def find_batch_interval(report: Report) -> str:
    match = re.search(r"--batch-interval[ =](\S+)", " ".join(report["node_flags"]))
    return match[1] if match else "default"


def plot_cost(figure: Figure, reports: list[Report], node_count: int) -> None:
    axes = figure.subplots()
    points = sorted(
        (
            compute_monthly_cost_per_node(report) * node_count,
            report["latencies"]["commit"]["p99_ms"],
            find_batch_interval(report),
        )
        for report in reports
    )
    axes.plot([point[0] for point in points], [point[1] for point in points], "o-")
    for cost, p99_ms, interval in points:
        axes.annotate(interval, (cost, p99_ms), (5, 5), textcoords="offset points")
        print(f"batch interval {interval}: p99 {p99_ms:.2f} ms, ${cost:,.0f} a month")
    axes.set(
        title="Commit latency against cost, by batch interval",
        xlabel=f"S3 Express requests and transfer for {node_count} nodes (USD a month)",
        ylabel="commit p99 (ms)",
    )
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.grid(alpha=0.2)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    plots = parser.add_subparsers(dest="plot", required=True)
    latency = plots.add_parser("latency", help="latency over time")
    latency.add_argument("report", type=load_report)
    latency.add_argument("--start", type=float, default=0.0, metavar="SECONDS")
    latency.add_argument("--end", type=float, default=math.inf, metavar="SECONDS")
    resources = plots.add_parser("resources", help="resource use over time")
    resources.add_argument("report", type=load_report)
    cost = plots.add_parser("cost", help="p99 against monthly cost, a point per report")
    cost.add_argument("reports", type=load_report, nargs="+")
    cost.add_argument("--nodes", type=int, default=40, help="the fleet size to price")
    for subparser in (latency, resources, cost):
        subparser.add_argument("-o", "--output", required=True, help="PNG or SVG file")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    figure = Figure(figsize=(10, 5), layout="constrained")
    if arguments.plot == "latency":
        plot_latency(figure, arguments.report, arguments.start, arguments.end)
    elif arguments.plot == "resources":
        plot_resources(figure, arguments.report)
    else:
        plot_cost(figure, arguments.reports, arguments.nodes)
    figure.savefig(arguments.output, dpi=120)


if __name__ == "__main__":
    main()
