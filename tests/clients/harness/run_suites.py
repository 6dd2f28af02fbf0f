"""Runs each suite against a three-node `flotilla dev` of its own, and prints the totals."""

import argparse
import json
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fixture import STREAM_IDLE_TIMEOUT_SECONDS, TIMEOUT_SECONDS

ROOT = Path(__file__).resolve().parent.parent
CLUSTER_SIZE = 3
NODE_OPTIONS = ["--stream-idle-timeout", f"{STREAM_IDLE_TIMEOUT_SECONDS}s"]
SUITE_TIMEOUT_SECONDS = 600
LOG_TAIL_LINE_COUNT = 20

NODE = ["node", "--import=tsx", "--test-reporter=spec"]
PYTEST = [sys.executable, "-m", "pytest", "--verbose", "--tb=short", "-p", "no:cacheprovider"]
CARGO_TEST = ["cargo", "test", "--locked"]
# Name: (directory, command). A failover suite kills a node.
SUITES = {
    "libsql-client": ("javascript", [*NODE, "libsql-client.test.ts"]),
    "request-size": ("javascript", [*NODE, "request-size.test.ts"]),
    "serverless": ("javascript", [*NODE, "serverless.test.ts"]),
    "drizzle": ("javascript", [*NODE, "drizzle.test.ts"]),
    "kysely": ("javascript", [*NODE, "kysely.test.ts"]),
    "prisma": ("javascript", [*NODE, "prisma.test.ts"]),
    "vector-stores": ("javascript", [*NODE, "vector-stores.test.ts"]),
    "browser": ("javascript", [*NODE, "browser.test.ts"]),
    "python-functions": ("python", [*PYTEST, "test_functions.py"]),
    "python": (
        "python",
        [
            *PYTEST,
            "test_libsql.py",
            "test_serverless.py",
            "test_sqlalchemy.py",
            "test_client_defects.py",
        ],
    ),
    "javascript-defects": ("javascript", [*NODE, "client-defects.test.ts"]),
    "python-version-1": ("python", [*PYTEST, "test_version_1.py"]),
    "rust": ("rust", [*CARGO_TEST, "--test", "libsql"]),
    "javascript-failover": ("javascript", [*NODE, "failover.test.ts"]),
    "javascript-replicas": ("javascript", [*NODE, "replica.test.ts"]),
    "replica-writes": ("javascript", [*NODE, "replica-writes.test.ts"]),
    "replica-differential": ("javascript", [*NODE, "replica-differential.test.ts"]),
    "python-replicas": ("python", [*PYTEST, "test_replica.py"]),
    "owner-routing": ("javascript", [*NODE, "owner-routing.test.ts"]),
    "stalls": ("javascript", [*NODE, "stalls.test.ts"]),
    "frozen-owner": ("javascript", [*NODE, "frozen-owner.test.ts"]),
    "drain": ("javascript", [*NODE, "drain.test.ts"]),
    "python-failover": ("python", [*PYTEST, "test_failover.py"]),
    "rust-replicas": ("rust", [*CARGO_TEST, "--test", "replica"]),
    "rust-failover": ("rust", [*CARGO_TEST, "--test", "failover"]),
}
# A stall of 100 ms can make its requests cross a close frame, so no other suite runs beside it.
EXCLUSIVE_SUITES = {"drain"}
BENCHMARKS = {"timing": ("javascript", [*NODE, "measure-interfaces.ts"])}


@dataclass
class SuiteResult:
    passed_count: int
    failed_count: int
    output: str


def wait_until_balanced(urls: list[str], admin_token: str) -> None:
    """Nodes are ready before balancing ends, and a later move would change a database's owner."""
    headers = {"Authorization": f"Bearer {admin_token}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for url in urls:
        request = urllib.request.Request(f"{url}/v1/status", headers=headers)
        while True:
            with opener.open(request, timeout=TIMEOUT_SECONDS) as response:
                status = json.load(response)
            counts = [member["shard_count"] for member in status["members"]]
            is_complete = len(counts) == len(urls) and sum(counts) == status["shard_count"]
            if is_complete and max(counts) - min(counts) <= 1:
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"the nodes own {counts} shards after {TIMEOUT_SECONDS} s")
            time.sleep(0.05)


@contextmanager
def start_cluster(binary: Path, data_directory: Path) -> Iterator[dict[str, str]]:
    """Yields the environment through which `fixture.py` finds the cluster."""
    environment = os.environ | {"FLOTILLA_ADMIN_TOKEN": secrets.token_hex(16)}
    command = [str(binary), "dev", "--nodes", str(CLUSTER_SIZE), "--port", "0"]
    command += ["--data-dir", str(data_directory), "--", *NODE_OPTIONS]
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            assert process.stdout is not None
            output = ""
            while len(nodes := re.findall(r"(http://\S+) \(pid (\d+)\)", output)) < CLUSTER_SIZE:
                if not (line := process.stdout.readline()):
                    raise RuntimeError(f"flotilla dev did not start:\n{output}")
                output += line
            child_pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
            (store_pid,) = set(child_pids.split()) - {pid for _, pid in nodes}
            wait_until_balanced([url for url, _ in nodes], environment["FLOTILLA_ADMIN_TOKEN"])
            yield environment | {
                "FLOTILLA_STORE_PID": store_pid,
                "FLOTILLA_NODES": json.dumps([{"url": url, "pid": int(pid)} for url, pid in nodes]),
                "FLOTILLA_FIXTURE": str(ROOT / "harness" / "fixture.py"),
                "NO_PROXY": "127.0.0.1",
            }
        finally:
            process.terminate()


def count_tests(outcome_pattern: str, output: str) -> int:
    """Sums the counts in the summary lines of node:test, pytest and cargo test."""
    summaries = re.findall(r"^(?:ℹ .*|=+ .* in [\d.]+s.*|test result: .*)$", output, re.MULTILINE)
    pattern = rf"ℹ (?:{outcome_pattern}) (\d+)|(\d+) (?:{outcome_pattern})"
    return sum(int(left or right) for left, right in re.findall(pattern, "\n".join(summaries)))


def run_suite(binary: Path, name: str) -> SuiteResult:
    directory, command = (SUITES | BENCHMARKS)[name]
    with tempfile.TemporaryDirectory(prefix="flotilla-clients-") as data_directory:
        try:
            with start_cluster(binary, Path(data_directory)) as environment:
                process = subprocess.run(
                    command,
                    cwd=ROOT / directory,
                    env=environment | {"NO_COLOR": "1", "CARGO_TERM_COLOR": "never"},
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                    timeout=SUITE_TIMEOUT_SECONDS,
                    check=False,
                )
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            return SuiteResult(0, 1, str(error))
        output = process.stdout
        passed_count = count_tests("pass", output)
        failed_count = count_tests("fail|error|cancelled", output)
        if process.returncode != 0 or (passed_count == 0 and name in SUITES):
            failed_count = max(failed_count, 1)
            for log in sorted(Path(data_directory).glob("logs/*.log")):
                tail = log.read_text().splitlines()[-LOG_TAIL_LINE_COUNT:]
                output += "\n".join([f"\n--- {log.name}", *tail])
        return SuiteResult(passed_count, failed_count, output)


def run_suites(binary: Path, names: list[str]) -> Iterator[tuple[str, SuiteResult]]:
    concurrent_names = [name for name in names if name not in EXCLUSIVE_SUITES]
    with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 4)) as executor:
        yield from executor.map(lambda name: (name, run_suite(binary, name)), concurrent_names)
    yield from ((name, run_suite(binary, name)) for name in names if name in EXCLUSIVE_SUITES)


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/clients/run", description=__doc__)
    parser.add_argument("binary", type=Path, help="the flotilla executable")
    parser.add_argument("suites", nargs="*", help=f"any of: {', '.join(SUITES | BENCHMARKS)}")
    parser.add_argument(
        "--group",
        choices=["concurrent", "exclusive"],
        help="only the suites that tolerate other work on the machine, or only the others",
    )
    arguments = parser.parse_args()
    names: list[str] = arguments.suites or list(SUITES)
    if arguments.group:
        is_exclusive = arguments.group == "exclusive"
        names = [name for name in names if (name in EXCLUSIVE_SUITES) == is_exclusive]
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} does not exist")
    if unknown_names := set(names) - set(SUITES | BENCHMARKS):
        parser.error(f"unknown suites: {', '.join(sorted(unknown_names))}")
    if any(name.startswith("rust") for name in names):
        subprocess.run([*CARGO_TEST, "--quiet", "--no-run"], cwd=ROOT / "rust", check=True)

    # The running suites then finish and stop their clusters.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    passed_count = failed_count = 0
    for name, result in run_suites(arguments.binary.resolve(), names):
        if result.failed_count or name in BENCHMARKS:
            print(result.output)
        print(f"{name}: {result.passed_count} ok, {result.failed_count} not ok", flush=True)
        passed_count += result.passed_count
        failed_count += result.failed_count
    print(f"{passed_count} passed, {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
