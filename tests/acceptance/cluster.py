"""The processes under test: a test store and three nodes with default settings."""

import contextlib
import itertools
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

from client import ADMIN_TOKEN, LONG_TIMEOUT, Client, Response
from proxy import PeerProxy

CLUSTER_SIZE = 3
BUCKET = "acceptance"
PREFIX = "data"
STORE_URL = f"s3://{BUCKET}/{PREFIX}"

T = TypeVar("T")


def wait_until(condition: Callable[[], T | None], description: str) -> T:
    deadline = time.monotonic() + LONG_TIMEOUT
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {LONG_TIMEOUT} s for {description}")
        time.sleep(0.05)
    return result


def get_loopback_host(index: int) -> str:
    """An address of this run alone, so a freed port never leads to another program."""
    return f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{index + 1}"


class Server:
    """A process that prints `listening on http://ADDRESS`."""

    def __init__(self, name: str, directory: Path) -> None:
        self.name = name
        self.directory = directory
        self.address: str | None = None
        self.process: subprocess.Popen[bytes] | None = None

    def spawn_process(self, command: list[str], environment: dict[str, str]) -> None:
        with (
            open(self.directory / f"{self.name}.out", "wb") as output,
            open(self.directory / f"{self.name}.log", "ab") as log,
        ):
            self.process = subprocess.Popen(command, env=environment, stdout=output, stderr=log)

    def get_process(self) -> subprocess.Popen[bytes]:
        if self.process is None or self.process.poll() is not None:
            raise RuntimeError(f"{self.name} is not running: {self.process}")
        return self.process

    def read_address(self) -> str | None:
        self.get_process()
        output = (self.directory / f"{self.name}.out").read_text()
        match = re.search(r"listening on http://(\S+)\n", output)
        self.address = match[1] if match else None
        return self.address

    def kill_process(self) -> None:
        self.address = None
        if self.process is not None:
            self.process.kill()
            self.process.wait()


class Node(Server):
    def __init__(self, index: int, directory: Path, proxy: PeerProxy) -> None:
        super().__init__(f"node-{index}", directory)
        self.index = index
        self.host = get_loopback_host(index)
        self.cache_directory = directory / f"{self.name}-cache"
        # Below the ephemeral range, so that the port is still free after a restart.
        self.peer_port = 17070
        self.peer_address = proxy.add_route(self.host, self.peer_port)

    def create_client(self, timeout: float = LONG_TIMEOUT) -> Client:
        return Client(self.address, timeout)

    def is_healthy(self) -> bool:
        self.get_process()
        return Client(self.address, token=None).send_request("GET", "/health?strict").status == 200

    def fetch_resource(self, path: str) -> Response:
        """Retries, because a node closes its connections when it finds that it is fenced."""
        self.get_process()
        client = self.create_client()
        return wait_until(
            lambda: (
                response if (response := client.send_request("GET", path)).status == 200 else None
            ),
            f"GET {path} on {self.name}",
        )

    def get_owner(self, database: str) -> str:
        return str(self.fetch_resource(f"/v1/namespaces/{database}").parse_json()["owner"])

    def read_metric(self, name: str) -> float:
        text = self.fetch_resource("/metrics").body.decode()
        return float(re.findall(rf"^{name} (\S+)$", text, re.MULTILINE)[0])


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = str(binary)
        self.directory = directory
        self.proxy = PeerProxy()
        self.store = Server("store", directory)
        self.nodes = [Node(index, directory, self.proxy) for index in range(CLUSTER_SIZE)]
        self.fault_ids = itertools.count(1)

    def start_store(self) -> None:
        address = f"{get_loopback_host(CLUSTER_SIZE)}:0"
        self.store.spawn_process([self.binary, "test-store", "--listen", address], {})
        wait_until(self.store.read_address, "the store's address")

    def build_environment(self, caller: str) -> dict[str, str]:
        return {
            "FLOTILLA_ADMIN_TOKEN": ADMIN_TOKEN,
            "AWS_ENDPOINT_URL": f"http://{self.store.address}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": caller,
            "AWS_SECRET_ACCESS_KEY": "acceptance-secret-key",
        }

    def build_node_arguments(self, node: Node) -> list[str]:
        return [
            *("node", "--store", STORE_URL, "--cache-dir", str(node.cache_directory)),
            *("--listen", f"{node.host}:0", "--peer-listen", f"{node.host}:{node.peer_port}"),
            *("--advertise", node.peer_address),
        ]

    def start_nodes(self, nodes: list[Node], *, delete_caches: bool) -> None:
        for node in nodes:
            if delete_caches and node.cache_directory.exists():
                shutil.rmtree(node.cache_directory)
            command = [self.binary, *self.build_node_arguments(node)]
            node.spawn_process(command, self.build_environment(node.name))
        for node in nodes:
            wait_until(node.read_address, f"the address of {node.name}")

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.get_process().kill()
        for node in self.nodes:
            node.kill_process()

    def stop_processes(self) -> None:
        for server in [*self.nodes, self.store]:
            server.kill_process()

    def is_ready(self) -> bool:
        """Whether each node is healthy, and sees shards on all nodes and on no former one."""
        for node in self.nodes:
            response = node.create_client().send_request("GET", "/v1/status")
            if not node.is_healthy() or response.status != 200:
                return False
            shard_counts = [member["shard_count"] for member in response.parse_json()["members"]]
            if len(shard_counts) != CLUSTER_SIZE or min(shard_counts) < 256:
                return False
        return True

    def wait_until_ready(self) -> None:
        wait_until(self.is_ready, f"{CLUSTER_SIZE} healthy nodes with at least 256 shards each")

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *arguments],
            env=self.build_environment("command"),
            capture_output=True,
            text=True,
            timeout=LONG_TIMEOUT,
            check=False,
        )

    def send_control(self, command: Any) -> Any:
        client = Client(self.store.address, token=None)
        return client.send_required("POST", "/_control", command).parse_json()

    @contextlib.contextmanager
    def inject_store_fault(self, effect: Any, **filters: Any) -> Iterator[None]:
        """Keeps the fault for the block, and then until it has affected a request."""
        selector = {"id": next(self.fault_ids)}
        self.send_control({"add_fault": {**selector, "fault": {"effect": effect, **filters}}})
        yield
        wait_until(
            lambda: self.send_control({"get_trigger_count": selector})["trigger_count"],
            f"a request that triggers the store fault {effect} {filters}",
        )
        self.send_control({"remove_fault": selector})
