"""Checks a flotilla binary against its documented promises, under load and faults."""

import argparse
import dataclasses
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import appends
import bank
import counter
import doctoring
import faults
import interface
import lifecycle
import recovery
from client import Client
from cluster import Cluster, Node
from history import History, Report

Workload = Callable[[History, Client, int, random.Random], None]

# Each node gets one client per row: the workload, and the mean seconds between its operations.
WORKLOADS: list[tuple[Workload, float]] = [
    *[(appends.run_small_request, 0.03)] * 4,
    (appends.run_transaction, 0.1),
    (appends.run_websocket_transaction, 0.1),
    (appends.run_large_request, 8),
    (appends.run_export, 4),
    (bank.run_transfer, 0.05),
    (bank.run_audit, 0.1),
    (counter.run_increment, 0.05),
    (counter.run_claim, 0.1),
]
SCHEMAS = {
    **dict.fromkeys(appends.DATABASES, appends.SCHEMA),
    **dict.fromkeys(bank.DATABASES, bank.SCHEMA),
    counter.COUNTER_DATABASE: counter.COUNTER_SCHEMA,
    counter.CLAIM_DATABASE: counter.CLAIM_SCHEMA,
}


def run_load_and_faults(
    cluster: Cluster, history: History, report: Report, seed: int, duration: float
) -> None:
    stop = threading.Event()
    rng = random.Random(seed)

    def run_workload(workload: Workload, node: Node, client_rng: random.Random) -> None:
        client = node.create_client(client_rng.choice((2, 30)))
        workload(history, client, node.index, client_rng)

    def repeat_action(action: Callable[[random.Random], None], pause: float, index: int) -> None:
        client_rng = random.Random(f"{seed} {index}")
        while not stop.wait(client_rng.uniform(0, 2 * pause)):
            action(client_rng)

    actions: list[tuple[Callable[[random.Random], None], float]] = []
    for node in cluster.nodes:
        actions += [(partial(run_workload, workload, node), pause) for workload, pause in WORKLOADS]
        script = partial(lifecycle.run_script, history, cluster.nodes, is_stopped=stop.is_set)
        actions.append((script, 0.2))

    executor = ThreadPoolExecutor(512)
    clients = [executor.submit(repeat_action, *row, index) for index, row in enumerate(actions)]
    injector = faults.FaultInjector(cluster, history, report, rng, executor)
    start_time = time.monotonic()
    schedule = rng.sample(injector.list_faults(), len(injector.list_faults()))
    try:
        while schedule or time.monotonic() - start_time < duration:
            time.sleep(rng.uniform(0.5, 2))
            inject_fault = schedule.pop() if schedule else rng.choice(injector.list_faults())
            print(f"{time.monotonic() - start_time:5.1f} s  {inject_fault.__name__}", flush=True)
            inject_fault()
            cluster.wait_until_ready()
            report.check_counts["faults"] += 1  # Both calls raise an error otherwise.
    except BaseException:
        cluster.stop_processes()  # Ends the requests that the executor would wait for.
        raise
    finally:
        stop.set()
        executor.shutdown()
    for future in clients + injector.probes:
        future.result()


def check_history(history: History, report: Report) -> None:
    appends.check_history(history, report)
    bank.check_history(history, report)
    counter.check_history(history, report)
    lifecycle.check_history(history, report)
    faults.check_history(history, report)


def run_checks(
    cluster: Cluster, history: History, report: Report, seed: int, duration: float
) -> None:
    cluster.start_store()
    interface.check_refused_starts(cluster, report)
    cluster.start_nodes(cluster.nodes, delete_caches=True)
    cluster.wait_until_ready()
    interface.check_interface(cluster, report)
    client = cluster.nodes[0].create_client()
    for database, schema in SCHEMAS.items():
        client.send_required("POST", f"/v1/namespaces/{database}/create", {})
        client.execute_required(database, *schema)

    run_load_and_faults(cluster, history, report, seed, duration)
    interface.check_secrets(cluster, report)
    recovery.read_final_state(cluster, history, report)
    check_history(history, report)
    doctoring.check_sensitivity(history, report, check_history)
    recovery.check_damaged_bucket(cluster, history, report)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "--duration", type=float, default=65, help="seconds of load; each fault runs at least once"
    )
    parser.add_argument("--seed", type=int, default=1, help="fixes the choices, not their timing")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    directory = Path(tempfile.mkdtemp(prefix="flotilla-acceptance-"))
    cluster, history, report = Cluster(arguments.binary.resolve(), directory), History(), Report()
    try:
        run_checks(cluster, history, report, arguments.seed, arguments.duration)
    except (RuntimeError, OSError, LookupError, subprocess.SubprocessError) as error:
        traceback.print_exc()
        report.check_condition("faults", False, "the run did not finish:", error)
    finally:
        cluster.stop_processes()

    outcomes = Counter(f"{item.outcome} {item.code}".strip() for item in history.operations)
    print(f"seed {arguments.seed}:", ", ".join(f"{n} {key}" for key, n in outcomes.most_common()))
    if any(report.violations.values()):
        (directory / "history.json").write_text(json.dumps(dataclasses.asdict(history)))
        print(f"The logs and the history are in {directory}")
    else:
        shutil.rmtree(directory)
    return 0 if report.print_results() else 1


if __name__ == "__main__":
    sys.exit(main())
