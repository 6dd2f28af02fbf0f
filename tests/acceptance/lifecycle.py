"""One script of administrative steps, run many times on new names, each step on any node."""

import random
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from appends import create_write_id
from client import Client, Outcome, Rows, SqlResponse
from cluster import Node
from history import History, Operation, Report

# Every database of a script has a table only after its import or its first write.
SELECT_TABLES = "SELECT name FROM sqlite_schema ORDER BY name"
SUFFIXES = ("", "-fork")
TRANSIENT_CODES = {
    *("NOT_SENT", "UNAVAILABLE", "NOT_READY", "QUEUE_TIMEOUT", "OVERLOADED", "TRANSFER_LOST"),
}


@dataclass(frozen=True)
class Step:
    """`state` has the tables of each database, or None if it is absent, after the step."""

    action: str
    state: tuple[str | None, str | None]
    suffix: str = ""
    uses_token: bool = False
    expected_code: str = ""
    expected_rows: Rows = field(default_factory=list)


SCRIPT = [
    Step("import", ("a", None)),
    Step("create", ("a", None), expected_code="DATABASE_EXISTS"),
    Step("tokens", ("a", None)),
    Step("CREATE TABLE b(x)", ("ab", None), uses_token=True),
    Step("fork", ("ab", "ab")),
    Step("tokens/revoke", ("ab", "ab")),
    Step("CREATE TABLE c(x)", ("ab", "ab"), uses_token=True, expected_code="UNAUTHORIZED"),
    Step(SELECT_TABLES, ("ab", "ab"), uses_token=True, expected_code="UNAUTHORIZED"),
    Step("tokens", ("ab", "ab")),
    Step("CREATE TABLE d(x)", ("abd", "ab"), uses_token=True),
    Step("delete", (None, "ab")),
    Step(SELECT_TABLES, (None, "ab"), expected_code="DATABASE_NOT_FOUND"),
    Step(SELECT_TABLES, (None, "ab"), suffix="-fork", expected_rows=[["a"], ["b"]]),
    Step("create", ("", "ab")),
    Step(SELECT_TABLES, ("", "ab")),
    Step("CREATE TABLE e(x)", ("", "ab"), uses_token=True, expected_code="UNAUTHORIZED"),
    Step("delete", ("", None), suffix="-fork"),
]


def send_step(client: Client, step: Step, name: str, tokens: list[str]) -> SqlResponse:
    if step.uses_token:
        client = replace(client, token=tokens[-1])
    path = f"/v1/namespaces/{name}"
    match step.action:
        case "import":
            response = client.send_request("POST", f"{path}/import", b"CREATE TABLE a(x);\n")
        case "fork":
            response = client.send_request("POST", f"{path}/fork/{name}-fork")
        case "delete":
            response = client.send_request("DELETE", path)
        case "tokens":
            response = client.send_request("POST", f"{path}/tokens", {"access": "rw"})
            if response.status == 200:
                tokens.append(response.parse_json()["token"])
        case "create" | "tokens/revoke":
            response = client.send_request("POST", f"{path}/{step.action}", {})
        case sql:
            return client.execute_pipeline(name, sql)
    return SqlResponse(response.get_outcome(), response.status, response.code, [])


def run_script(
    history: History, nodes: list[Node], rng: random.Random, is_stopped: Callable[[], bool]
) -> None:
    """Repeats refused steps. Ends at an unknown outcome, or at a random step to vary the state."""
    name = f"lifecycle-{create_write_id(0)}"
    tokens: list[str] = []
    for index, step in enumerate(SCRIPT[: rng.randint(1, 2 * len(SCRIPT))]):
        while True:
            node = rng.choice(nodes)
            operation = Operation(f"step {index}", name, node.index)
            response = send_step(node.create_client(10), step, name + step.suffix, tokens)
            history.record_operation(operation, response)
            if response.code not in TRANSIENT_CODES or is_stopped():
                break
            time.sleep(0.05)
        if response.code != step.expected_code:
            return


def group_scripts(history: History) -> dict[str, list[Operation]]:
    scripts = defaultdict(list)
    for operation in history.operations:
        if operation.kind.startswith("step "):
            scripts[operation.database].append(operation)
    return scripts


def read_tables(client: Client, database: str) -> Rows:
    response = client.execute_pipeline(database, SELECT_TABLES)
    if response.outcome == Outcome.SUCCEEDED:
        return [["".join(row[0] for row in response.results[0])]]
    return [[None if response.code == "DATABASE_NOT_FOUND" else response.code]]


def check_history(history: History, report: Report) -> None:
    listed_names = {row[0] for row in history.final_rows["/v1/namespaces"]}
    for name, operations in group_scripts(history).items():
        allowed_states: list[tuple[str | None, str | None]] = [(None, None)]
        for operation in operations:
            step = SCRIPT[int(operation.kind.split()[1])]
            if operation.outcome == Outcome.UNKNOWN:
                allowed_states.append(step.state)
            elif operation.code not in TRANSIENT_CODES:
                allowed_states = [step.state]
                matches = (operation.code, operation.rows) == (
                    step.expected_code,
                    step.expected_rows,
                )
                report.check_condition("lifecycle", matches, operation, "expected", step)
        state = tuple(history.final_rows[name + suffix][0][0] for suffix in SUFFIXES)
        is_allowed = state in allowed_states
        report.check_condition("lifecycle", is_allowed, state, "after", operations[-1])
        for suffix, tables in zip(SUFFIXES, state, strict=True):
            is_consistent = (name + suffix in listed_names) == (tables is not None)
            report.check_condition("lifecycle", is_consistent, "wrong listing of", name + suffix)
