"""The record of a run, and the report that the checks derive from it."""

import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from client import Outcome, Rows, SqlResponse


@dataclass
class Operation:
    """One request, or one interactive transaction. Times are from `time.monotonic`."""

    kind: str
    database: str
    node_index: int
    write_id: str = ""
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = 0.0
    outcome: Outcome = Outcome.UNKNOWN
    code: str = ""
    rows: Rows = field(default_factory=list)
    sent_to_old_owner: bool = False


@dataclass
class Interval:
    start_time: float
    end_time: float

    def contains_operation(self, operation: Operation) -> bool:
        return self.start_time < operation.start_time and operation.end_time < self.end_time


@dataclass
class Failover(Interval):
    """The time around a kill or a drain, and the nodes that stayed members throughout."""

    survivor_indexes: list[int]


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    store_outages: list[Interval] = field(default_factory=list)
    failovers: list[Failover] = field(default_factory=list)
    # The rows after the last restart, by "DATABASE" or "DATABASE.TABLE".
    final_rows: dict[str, Rows] = field(default_factory=dict)

    def record_operation(self, operation: Operation, response: SqlResponse) -> Operation:
        operation.end_time = time.monotonic()
        operation.outcome = response.outcome
        operation.code = response.code
        operation.rows = [row for rows in response.results for row in rows]
        self.operations.append(operation)
        return operation

    def select_operations(self, database: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.database == database]


PROMISES = {
    "durability": "P1: an acknowledged commit survives",
    "order": "P2: one order of commits, which agrees with real time",
    "isolation": "P2: transfers keep the sum, and lose no update",
    "atomicity": "P3: a transaction or a pipeline appears wholly or not at all",
    "fencing": "P4: an old owner neither writes nor answers from its old state",
    "unaware_owner": "P4: an old owner that cannot know of its successor answers no read",
    "outage": "P5: nothing is acknowledged while the store is unreachable",
    "visibility": "no response, not even an error, shows a change that is not durable",
    "refusal": "a write that definitely failed has no effect",
    "at_most_once": "a request runs at most once",
    "failover": "requests through other nodes succeed during a kill or a drain",
    "lost_transaction": "the rest of a lost transaction fails",
    "idempotency": "one Idempotency-Key has one effect and one response",
    "lifecycle": "creation, import, fork, revocation and deletion are commits",
    "export": "exports, also from the bucket alone, are complete and intact",
    "damage": "a damaged or missing object gives an error, never other data",
    "faults": "each fault took effect, and the nodes recovered as documented",
    "interface": "routes, error codes, tokens, SQL and limits are as documented",
    "secrets": "logs and metrics contain no token and no key",
    "sensitivity": "the checks reject doctored histories",
}


class Report:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.unanswered_old_owner_count = 0
        self.violations: defaultdict[str, list[str]] = defaultdict(list)

    def check_condition(self, promise: str, condition: object, *details: object) -> None:
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(" ".join(str(detail)[:500] for detail in details))

    def print_results(self) -> bool:
        """Returns whether all promises passed. A promise without any check fails."""
        failed_count = 0
        for promise, description in PROMISES.items():
            violations = self.violations[promise]
            failed = bool(violations) or self.check_counts[promise] == 0
            failed_count += failed
            counts = f"{self.check_counts[promise]} checks, {len(violations)} violations"
            print(f"{'FAIL' if failed else 'pass'}  {description} ({counts})")
            for violation in violations[:8]:
                print(f"        {violation}")
        print(
            f"{self.unanswered_old_owner_count} requests to an old owner had no result and no "
            "effect, and are not counted as checks"
        )
        print(f"{len(PROMISES) - failed_count} passed, {failed_count} failed")
        return failed_count == 0
