#!/usr/bin/env python3
"""Changes a database in every way that its replicas must follow. Usage: changes.py DATABASE

As a program, it prints a line of JSON after each change, and then waits for a line of input.
"""

import json
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from datetime import UTC, datetime

from fixture import TIMEOUT_SECONDS, call_admin_api, get_last_node_address, get_nodes

ROUND_COUNT = 48
DRAIN_ROUND = 16
KILL_ROUND = 32
CREATE_TABLE = "CREATE TABLE items (id INTEGER PRIMARY KEY, value)"


@dataclass
class Change:
    description: str
    # The database's URL on a node that is alive.
    url: str
    # If set, the name has another database, and an earlier replica must get an error.
    is_recreated: bool = False


def execute_sql(name: str, sql: str, node_index: int) -> None:
    requests = [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]
    response = call_admin_api(f"/db/{name}/v2/pipeline", {"requests": requests}, node_index)
    if (result := response["results"][0])["type"] != "ok":
        raise RuntimeError(f"{sql} has the result {result}")


def choose_statement(generator: random.Random, round_index: int) -> str:
    count = generator.randrange(1, 200)
    insert = f"INSERT INTO items (value) SELECT randomblob(3000) FROM generate_series(1, {count})"
    statements = [
        insert,
        f"UPDATE items SET value = randomblob({count}) WHERE id % 7 = {count % 7}",
        f"ALTER TABLE items ADD COLUMN column_{round_index} DEFAULT {round_index}",
        f"DELETE FROM items WHERE id % 3 = {count % 3}",
        "VACUUM",
        f"CREATE INDEX IF NOT EXISTS index_{count % 2} ON items (value)",
        f"DROP INDEX IF EXISTS index_{count % 2}",
    ]
    return insert if round_index % 4 == 0 else statements[round_index % len(statements)]


def wait_for_move(name: str, previous_owner: str) -> int:
    """Returns the index of the node that has taken the database from the last node."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (owner := call_admin_api(f"/v1/namespaces/{name}")["owner"]) == previous_owner:
        if time.monotonic() > deadline:
            raise TimeoutError(f"database {name} has not moved after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    status = call_admin_api("/v1/status")
    member = next(item for item in status["members"] if item["peer_address"] == owner)
    return 0 if member["incarnation"] == status["incarnation"] else 1


def apply_changes(name: str) -> Iterator[Change]:
    """The last node owns the database. Only one node is left at the end."""
    nodes, generator, node_index = get_nodes(), random.Random(1), 0
    path, first_owner = f"/v1/namespaces/{name}", get_last_node_address()

    def describe_change(description: str, is_recreated: bool = False) -> Change:
        return Change(description, f"{nodes[node_index]['url']}/db/{name}/", is_recreated)

    execute_sql(name, CREATE_TABLE, node_index)
    for round_index in range(ROUND_COUNT):
        if round_index % 12 == 4:
            timestamp = datetime.now(UTC).isoformat()
        elif round_index % 12 == 9:
            call_admin_api(f"{path}/restore", {"timestamp": timestamp}, node_index)
            yield describe_change(f"round {round_index}: a restore")
        if round_index == DRAIN_ROUND:
            os.kill(nodes[-1]["pid"], signal.SIGTERM)
            owner_index = wait_for_move(name, first_owner)
            node_index = 1 - owner_index
            yield describe_change("a move")
        elif round_index == KILL_ROUND:
            os.kill(nodes[owner_index]["pid"], signal.SIGKILL)
            yield describe_change("a kill")
        sql = choose_statement(generator, round_index)
        execute_sql(name, sql, node_index)
        yield describe_change(f"round {round_index}: {sql}")
    call_admin_api(path, None, node_index, method="DELETE")
    call_admin_api(f"{path}/create", {}, node_index)
    execute_sql(name, CREATE_TABLE, node_index)
    execute_sql(name, "INSERT INTO items VALUES (1, 'new')", node_index)
    yield describe_change("a new database", is_recreated=True)


if __name__ == "__main__":
    for change in apply_changes(sys.argv[1]):
        print(json.dumps(asdict(change)), flush=True)
        input()
