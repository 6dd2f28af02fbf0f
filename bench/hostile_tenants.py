"""Runs all loads of hostile_loads.py on one of three nodes, with a store stall and a takeover.

It exits with 1 if a light tenant's commit fails, if a node ends or passes --memory, or if a load has
ended. It needs 20,000 descriptors for each process, and three times --memory plus about 4 GB.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import re
import resource
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from hostile_loads import LOADS, Tenant
from local_cluster import Node, run_cluster, send_request

LIGHT_TENANT_COUNT = 24
COMMIT_INTERVAL_S = 0.1
SETTLING_TIME_S = 10
STALL_TIME_S = 8
# Commits that are in progress during a fault, or this long after it, are no part of the p99.
RECOVERY_TIME_S = 5
MAX_P99_S = 0.05


class Commit(NamedTuple):
    start_time: float
    end_time: float
    error: str | None


def create_tenants(nodes: list[Node], prefix: str) -> Iterator[tuple[Tenant, str]]:
    """Yields new tenants of the first node's port, and the peer addresses of their owners."""
    for index in itertools.count():
        name = f"{prefix}-{index}"
        url = f"{nodes[0].url}/v1/namespaces/{name}"
        owner = send_request(f"{url}/create", {})["owner"]
        tenant = Tenant(
            nodes[0].url, name, send_request(f"{url}/tokens", {"access": "rw"})["token"], print
        )
        tenant.execute_script("CREATE TABLE t(x)")
        yield tenant, owner


def run_load(
    load: Callable[[Tenant], Coroutine[None, None, None]], tenant: Tenant, output: Connection
) -> None:
    """Sends the counts of the load's statuses to `output` at SIGTERM."""
    statuses = Counter[str]()
    tenant.report = lambda status: statuses.update([status])

    def send_statuses(*_: object) -> None:
        output.send(dict(statuses))
        os._exit(0)

    signal.signal(signal.SIGTERM, send_statuses)
    asyncio.run(load(tenant))


def send_commits(tenant: Tenant, deadline: float) -> list[Commit]:
    """Every tenth commit has a new connection."""
    connection, commits = HTTPConnection(tenant.url.removeprefix("http://"), timeout=90), []
    body = json.dumps({"stmt": {"sql": "INSERT INTO t VALUES (randomblob(1000))"}}).encode()
    headers = {"Authorization": f"Bearer {tenant.token}"}
    while (start_time := time.monotonic()) < deadline:
        try:
            connection.request("POST", f"/db/{tenant.name}/v1/execute", body, headers)
            response = connection.getresponse()
            text = response.read().decode()
            error = None if response.status == 200 else f"{response.status} {text[:200]}"
        except (OSError, HTTPException) as exception:
            error = repr(exception)
        commits.append(Commit(start_time, time.monotonic(), error))
        if error or len(commits) % 10 == 0:
            connection.close()
        time.sleep(COMMIT_INTERVAL_S)
    return commits


def inject_faults(nodes: list[Node], duration_s: float) -> list[tuple[float, float]]:
    """Stalls the store, and later kills the last node. Returns the start and end of each fault."""
    control_url = f"{nodes[0].store_url}/_control"
    time.sleep(duration_s / 3)
    stall_time = time.monotonic()
    send_request(control_url, {"add_fault": {"id": 1, "fault": {"effect": "hold"}}})
    time.sleep(STALL_TIME_S)
    send_request(control_url, "clear_faults")
    time.sleep(duration_s / 3)
    os.kill(nodes[-1].process_id, signal.SIGKILL)
    return [(stall_time, stall_time + STALL_TIME_S), (time.monotonic(), time.monotonic())]


def read_peak_bytes(node: Node) -> int | None:
    """Returns `None` if the process has ended."""
    match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process_id}/status").read_text())
    return int(match[1]) * 1024 if match else None


def enforce_memory_limit(nodes: list[Node], max_bytes: int, deadline: float) -> None:
    """Kills a node above `max_bytes`, as a cgroup would."""
    while time.monotonic() < deadline:
        for node in nodes:
            if (read_peak_bytes(node) or 0) > max_bytes:
                print(f"killing {node.url}, whose resident size exceeds {max_bytes} bytes")
                os.kill(node.process_id, signal.SIGKILL)
        time.sleep(0.1)


def report_commits(commits: list[Commit], faults: list[tuple[float, float]]) -> bool:
    """Returns whether all commits have succeeded."""
    latencies = sorted(
        commit.end_time - commit.start_time
        for commit in commits
        if all(commit.end_time < a or commit.start_time > b + RECOVERY_TIME_S for a, b in faults)
    )
    median, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
    print(
        f"light tenants: {len(commits)} commits; outside the faults p50 {median * 1000:.0f} ms,"
        f" p99 {p99 * 1000:.0f} ms (target {MAX_P99_S * 1000:.0f}), max {latencies[-1]:.2f} s"
    )
    first_time = min(commit.start_time for commit in commits)
    failures = sorted(commit for commit in commits if commit.error)
    print(f"failed commits: {len(failures)}")
    for commit in failures[:: len(failures) // 20 + 1]:
        print(f"  at {commit.start_time - first_time:.1f} s: {commit.error}")
    return not failures


def run_tenants(nodes: list[Node], heavy_node: Node, duration_s: float, max_bytes: int) -> bool:
    """Returns whether the run has passed."""
    light_tenants = [
        t for t, _ in itertools.islice(create_tenants(nodes, "light"), LIGHT_TENANT_COUNT)
    ]
    tenants = (t for t, owner in create_tenants(nodes, "heavy") if owner == heavy_node.peer_address)
    context, runs = multiprocessing.get_context("fork"), []
    for load, tenant in list(zip(LOADS, tenants)):
        receiver, sender = context.Pipe(duplex=False)
        process = context.Process(target=run_load, args=(load, tenant, sender), daemon=True)
        process.start()
        runs.append((load.__name__, process, receiver))
    deadline = time.monotonic() + duration_s
    with ThreadPoolExecutor(LIGHT_TENANT_COUNT + 1) as executor:
        executor.submit(enforce_memory_limit, nodes, max_bytes, deadline)
        results = executor.map(lambda tenant: send_commits(tenant, deadline), light_tenants)
        faults = inject_faults(nodes, duration_s)
        has_passed = report_commits([commit for result in results for commit in result], faults)
    for name, process, receiver in runs:
        process.terminate()
        statuses = receiver.recv() if receiver.poll(10) else {}
        print(f"{name}: {statuses}")
        has_passed &= bool(statuses)
    for index, node in enumerate(nodes[:-1]):
        peak_bytes = read_peak_bytes(node)
        print(f"node {index}: peak_resident_bytes={peak_bytes} max_bytes={max_bytes}")
        has_passed &= peak_bytes is not None and peak_bytes <= max_bytes
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--memory-gb", type=int, default=4)
    parser.add_argument(
        "--forwarded", action="store_true", help="another node owns the heavy databases"
    )
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument(
        "--node-wrapper", default="", help="such as 'systemd-run --scope -p MemoryMax=2G'"
    )
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # The test store would keep the whole history in memory.
    flags = f"--memory {arguments.memory_gb}GB --history-retention 0s --disk-cache 256MiB"
    flags += " --core-count 8"
    binary = arguments.binary.resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(binary, directory, 3, flags, arguments.node_wrapper) as nodes,
    ):
        time.sleep(SETTLING_TIME_S)
        heavy_node = nodes[1 if arguments.forwarded else 0]
        has_passed = run_tenants(
            nodes, heavy_node, arguments.duration_s, arguments.memory_gb * 10**9
        )
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
