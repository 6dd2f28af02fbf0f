#!/usr/bin/env python3
"""Admin operations for the suites of all languages. Usage: fixture.py COMMAND [DATABASE...]"""

import json
import os
import secrets
import signal
import sys
import time
import urllib.request
from dataclasses import asdict, dataclass
from typing import Any

STREAM_IDLE_TIMEOUT_SECONDS = 10
TIMEOUT_SECONDS = 60


@dataclass
class Database:
    name: str
    # One for each node. The last node owns the database, so the others forward.
    urls: list[str]
    token: str
    read_only_token: str


def get_nodes() -> Any:
    return json.loads(os.environ["FLOTILLA_NODES"])


def call_admin_api(
    path: str, body: object = None, node_index: int = 0, method: str | None = None
) -> Any:
    request = urllib.request.Request(
        get_nodes()[node_index]["url"] + path,
        data=None if body is None else json.dumps(body).encode(),
        headers={"Authorization": f"Bearer {os.environ['FLOTILLA_ADMIN_TOKEN']}"},
        method=method,
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.load(response)


def get_last_node_address() -> str:
    """Returns the last node's peer address, once the shards have stopped moving."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = call_admin_api("/v1/status", node_index=-1)
        members = {member["incarnation"]: member for member in status["members"]}
        shard_counts = [member["shard_count"] for member in members.values()]
        is_complete = len(members) == len(get_nodes()) and min(shard_counts) > 0
        if is_complete and sum(shard_counts) == status["shard_count"]:
            return str(members[status["incarnation"]]["peer_address"])
        time.sleep(0.1)
    raise TimeoutError(f"some node has no shards after {TIMEOUT_SECONDS} s")


def create_database() -> Database:
    owner = get_last_node_address()
    for _ in range(1000):
        name = f"test-{secrets.token_hex(6)}"
        if call_admin_api(f"/v1/namespaces/{name}/create", {})["owner"] == owner:
            token, read_only_token = (
                call_admin_api(f"/v1/namespaces/{name}/tokens", {"access": access})["token"]
                for access in ("rw", "ro")
            )
            urls = [f"{node['url']}/db/{name}/" for node in get_nodes()]
            return Database(name, urls, token, read_only_token)
    raise RuntimeError(f"no new database was placed on {owner}")


def kill_owner(*database_names: str) -> None:
    """Kills the last node, after checking that it still owns the databases."""
    expected_owner = get_last_node_address()
    for name in database_names:
        if (owner := call_admin_api(f"/v1/namespaces/{name}")["owner"]) != expected_owner:
            raise RuntimeError(f"database {name} has moved from {expected_owner} to {owner}")
    os.kill(get_nodes()[-1]["pid"], signal.SIGKILL)


def wait_for_stream_expiry() -> None:
    time.sleep(STREAM_IDLE_TIMEOUT_SECONDS + 3)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["create-database"]:
            print(json.dumps(asdict(create_database())))
        case ["kill-owner", *names]:
            kill_owner(*names)
        case ["wait-for-stream-expiry"]:
            wait_for_stream_expiry()
        case _:
            sys.exit(__doc__)
