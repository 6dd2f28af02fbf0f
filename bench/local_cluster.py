"""A test store with its standard latency, and nodes on loopback."""

import itertools
import json
import os
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

TOKEN = "local-cluster-admin-token"
START_TIMEOUT_S = 30
REQUEST_TIMEOUT_S = 1800
# Without BASE_PORT, the kernel chooses each port.
PORTS: Iterator[int] = (
    itertools.count(int(os.environ["BASE_PORT"]))
    if "BASE_PORT" in os.environ
    else itertools.repeat(0)
)


class Node(NamedTuple):
    url: str
    process_id: int
    peer_address: str
    store_url: str


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", next(PORTS))) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def send_request(url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {TOKEN}"})
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
        return json.loads(response.read()) if data else None


@contextmanager
def run_process(arguments: list[str], environment: dict[str, str]) -> Iterator[int]:
    with subprocess.Popen(arguments, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_until_healthy(url: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            send_request(f"{url}/health")
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


@contextmanager
def run_cluster(
    binary: Path, directory: str, node_count: int, node_flags: str = "", node_wrapper: str = ""
) -> Iterator[list[Node]]:
    """Yields healthy nodes, which have the empty database `app` and their caches in `directory`.

    `node_wrapper` precedes each node's command, and must replace itself with that process.
    """
    store = find_free_address()
    environment = {
        "AWS_ENDPOINT_URL": f"http://{store}",
        "AWS_REGION": "local",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "FLOTILLA_ADMIN_TOKEN": TOKEN,
        "RUST_LOG": "warn",
    }
    with ExitStack() as stack:
        stack.enter_context(run_process([str(binary), "test-store", "--listen", store], {}))
        nodes = []
        for index in range(node_count):
            address, peer_address = find_free_address(), find_free_address()
            arguments = [*node_wrapper.split(), str(binary), "node", "--listen", address]
            arguments += ["--store", "s3://flotilla/bench", "--peer-listen", peer_address]
            arguments += node_flags.split()
            arguments += ["--cache-dir", f"{directory}/node-{index}"]
            process_id = stack.enter_context(run_process(arguments, environment))
            nodes.append(Node(f"http://{address}", process_id, peer_address, f"http://{store}"))
            wait_until_healthy(nodes[-1].url)
        send_request(f"{nodes[0].url}/v1/namespaces/app/create", {})
        yield nodes
