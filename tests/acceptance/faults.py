"""The faults. Each one fails the run unless it takes effect and the cluster recovers."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import appends
from client import LONG_TIMEOUT, Outcome
from cluster import Cluster, Node, wait_until
from history import Failover, History, Interval, Operation, Report

FENCED = "flotilla_fenced_total"
TAKEOVERS = "flotilla_takeovers_total"
SERVER_ERROR_CODES = {"STORAGE_ERROR", "INTERNAL_ERROR", "SQLITE_IOERR", "SQLITE_CORRUPT"}


@contextlib.contextmanager
def pause_process(node: Node) -> Iterator[None]:
    node.get_process().send_signal(signal.SIGSTOP)
    yield
    node.get_process().send_signal(signal.SIGCONT)


@dataclass
class Target:
    """A node, and the probe databases that it owns."""

    node: Node
    survivors: list[Node]
    databases: list[str]


@dataclass
class FaultInjector:
    cluster: Cluster
    history: History
    report: Report
    rng: random.Random
    executor: ThreadPoolExecutor
    probes: list[Future[Any]] = field(default_factory=list)

    def list_faults(self) -> list[Callable[[], None]]:
        return [
            self.kill_node,
            self.drain_node,
            self.pause_node,
            self.pause_isolated_node,
            self.pause_node_during_uploads,
            self.cut_node_from_store,
            self.hold_store_requests,
            self.hold_store_requests_of_isolated_node,
            self.cut_node_from_peers,
            self.cut_store,
            self.cut_store_and_kill_all,
            self.disturb_uploads_and_kill_all,
        ]

    def choose_target(self) -> Target:
        owners = {name: self.cluster.nodes[0].get_owner(name) for name in appends.PROBE_DATABASES}
        targets = [
            Target(
                node,
                [other for other in self.cluster.nodes if other is not node],
                [name for name, owner in owners.items() if owner == node.peer_address],
            )
            for node in self.cluster.nodes
        ]
        return self.rng.choice([target for target in targets if len(target.databases) >= 2])

    def submit_write(self, node: Node, database: str, *, is_old: bool = False) -> Future[Operation]:
        write_id = appends.create_write_id(500)
        operation = Operation("pipeline", database, node.index, write_id, sent_to_old_owner=is_old)
        client = node.create_client()
        self.probes.append(
            self.executor.submit(appends.append_entries, self.history, client, operation)
        )
        return self.probes[-1]

    def submit_read(self, node: Node, database: str, *, is_old: bool = False) -> Operation:
        operation = Operation("read", database, node.index, sent_to_old_owner=is_old)
        client = node.create_client()
        self.probes.append(
            self.executor.submit(appends.read_last_entry, self.history, client, operation)
        )
        return operation

    def try_read(self, node: Node, database: str) -> bool:
        operation = self.submit_read(node, database)
        self.probes[-1].result()
        return operation.outcome == Outcome.SUCCEEDED

    def try_write(self, node: Node, database: str) -> bool:
        return self.submit_write(node, database).result().outcome == Outcome.SUCCEEDED

    def write_through_survivors(self, target: Target) -> None:
        for database in target.databases[1:]:
            wait_until(
                partial(self.try_write, self.rng.choice(target.survivors), database),
                f"a commit in {database} without {target.node.name}",
            )

    @contextlib.contextmanager
    def expect_takeover(self, target: Target) -> Iterator[None]:
        """Keeps a transaction open across the block, in which the target must be replaced."""
        takeover_count = sum(node.read_metric(TAKEOVERS) for node in target.survivors)
        first, second = target.survivors
        write_id = appends.create_write_id(500)
        operation = Operation("interactive", target.databases[0], first.index, write_id)
        response = appends.begin_transaction(first.create_client(), operation)
        # Rebalancing may have moved the database since choose_target.
        is_on_target = first.get_owner(operation.database) == target.node.peer_address
        yield
        wait_until(
            lambda: sum(node.read_metric(TAKEOVERS) for node in target.survivors) > takeover_count,
            f"a takeover from {target.node.name}",
        )
        self.write_through_survivors(target)
        appends.finish_transaction(self.history, second.create_client(), operation, response)
        if is_on_target:
            has_failed = operation.outcome != Outcome.SUCCEEDED
            self.report.check_condition("lost_transaction", has_failed, operation)

    @contextlib.contextmanager
    def record_failover(self, target: Target) -> Iterator[None]:
        fenced_counts = {node.index: node.read_metric(FENCED) for node in target.survivors}
        start_time = time.monotonic()
        yield
        # An overloaded machine can make nodes replace a survivor too, which is documented.
        indexes = [
            node.index
            for node in target.survivors
            if node.read_metric(FENCED) == fenced_counts[node.index]
        ]
        self.history.failovers.append(Failover(start_time, time.monotonic(), indexes))

    def replace_running_node(
        self,
        target: Target,
        fault: contextlib.AbstractContextManager[None],
        *,
        is_unaware: bool = False,
    ) -> None:
        """Sends requests to the target before and after its replacement, then ends the fault.

        `is_unaware` means that the target runs during `fault`, but reaches no peer and no store.
        """
        fenced_count = target.node.read_metric(FENCED)
        with contextlib.ExitStack() as stack:
            with self.expect_takeover(target):
                stack.enter_context(fault)
                for database in target.databases[1:]:
                    self.submit_write(target.node, database, is_old=True)
            reads = []
            for database in target.databases[1:] + appends.BUSY_DATABASES:
                reads.append(self.submit_read(target.node, database, is_old=True))
                self.submit_write(target.node, database, is_old=True)
            time.sleep(0.3)
            if is_unaware:
                # Shows that the old incarnation has received the reads while it had its old state.
                is_old = target.node.read_metric(FENCED) == fenced_count
                self.report.check_condition("unaware_owner", is_old, "it found its fence early")
                for read in reads:
                    has_no_result = read.outcome != Outcome.SUCCEEDED
                    self.report.check_condition("unaware_owner", has_no_result, read)
        wait_until(
            lambda: target.node.read_metric(FENCED) > fenced_count,
            f"{target.node.name} to find that it is fenced",
        )
        # A new incarnation answers these, so they are no checks of fencing.
        for database in target.databases[1:]:
            self.submit_write(target.node, database)
            wait_until(
                partial(self.try_read, target.node, database),
                f"a read of {database} through {target.node.name}",
            )

    def kill_node(self) -> None:
        target = self.choose_target()
        with self.record_failover(target), self.expect_takeover(target):
            target.node.kill_process()
            self.write_through_survivors(target)
        self.cluster.start_nodes([target.node], delete_caches=False)

    def drain_node(self) -> None:
        target = self.choose_target()
        process = target.node.get_process()
        with self.record_failover(target):
            if self.rng.random() < 0.5:
                process.terminate()
            else:
                target.node.create_client().send_required("POST", "/v1/drain", {})
            self.write_through_survivors(target)
            status = process.wait(LONG_TIMEOUT)
            target.node.address = None
            self.write_through_survivors(target)
        self.report.check_condition("faults", status == 0, "a drain ended with status", status)
        self.cluster.start_nodes([target.node], delete_caches=False)

    def pause_node(self) -> None:
        target = self.choose_target()
        self.replace_running_node(target, pause_process(target.node))

    def pause_isolated_node(self) -> None:
        target = self.choose_target()
        self.replace_running_node(
            target, self.isolate_node(target.node, pause_process(target.node))
        )

    def pause_node_during_uploads(self) -> None:
        """Writes reach the store between the pause and the takeover, and get no response."""
        target = self.choose_target()

        @contextlib.contextmanager
        def pause_after_writes() -> Iterator[None]:
            delay = {"delay": {"delay_ms": 300}}
            with self.cluster.inject_store_fault(delay, caller=target.node.name, kind="put"):
                for database in target.databases[1:]:
                    self.submit_write(target.node, database, is_old=True)
                time.sleep(0.2)
                with pause_process(target.node):
                    yield

        self.replace_running_node(target, pause_after_writes())

    def cut_node_from_store(self) -> None:
        target = self.choose_target()
        effect = self.rng.choice(("hang", "refuse"))
        fault = self.cluster.inject_store_fault(effect, caller=target.node.name)
        self.replace_running_node(target, fault)

    def hold_store_requests(self) -> None:
        """The uploads of the old owner reach the store after the takeover."""
        target = self.choose_target()
        fault = self.cluster.inject_store_fault("hold", caller=target.node.name)
        self.replace_running_node(target, fault)

    def hold_store_requests_of_isolated_node(self) -> None:
        target = self.choose_target()
        fault = self.cluster.inject_store_fault("hold", caller=target.node.name)
        self.replace_running_node(target, self.isolate_node(target.node, fault), is_unaware=True)

    def cut_node_from_peers(self) -> None:
        """All nodes still reach the store, so either side may replace the other."""
        target = self.choose_target()
        with self.isolate_node(target.node, contextlib.nullcontext()):
            self.send_probes(2)

    @contextlib.contextmanager
    def isolate_node(
        self, node: Node, fault: contextlib.AbstractContextManager[None]
    ) -> Iterator[None]:
        """Cuts `node` from its peers until after `fault`, so only the store can fence it."""
        proxy = self.cluster.proxy
        chunk_count = proxy.delayed_chunk_count
        with fault:
            proxy.isolated_host = node.host
            yield
        time.sleep(1)
        proxy.isolated_host = None
        self.report.check_condition("faults", proxy.delayed_chunk_count > chunk_count, "no cut")

    def send_probes(self, duration: float) -> None:
        """Keeps new requests arriving while the workload's clients wait for responses."""
        for _ in range(int(duration * 10)):
            database = self.rng.choice(appends.PROBE_DATABASES)
            self.submit_write(self.rng.choice(self.cluster.nodes), database)
            self.submit_read(self.rng.choice(self.cluster.nodes), database)
            time.sleep(0.1)

    @contextlib.contextmanager
    def record_store_outage(self) -> Iterator[None]:
        with self.cluster.inject_store_fault(self.rng.choice(("hang", "refuse", "slow_down"))):
            start_time = time.monotonic()
            yield
            self.history.store_outages.append(Interval(start_time, time.monotonic()))

    def cut_store(self) -> None:
        with self.record_store_outage():
            self.send_probes(4)

    def cut_store_and_kill_all(self) -> None:
        """Whatever a node has shown of its commits in memory is then missing."""
        with self.record_store_outage():
            self.send_probes(1.5)
            self.cluster.kill_nodes()
        self.cluster.start_nodes(self.cluster.nodes, delete_caches=False)

    def disturb_uploads_and_kill_all(self) -> None:
        """Uploads finish out of order, after their errors, or after their node has died."""
        effects = [
            {"delay": {"delay_ms": 1500}},
            {"apply_late": {"delay_ms": 1500}},
            *("lose_response", "fail_after_applying", "conflict", "hang"),
        ]
        with contextlib.ExitStack() as stack:
            for effect in effects:
                fault = self.cluster.inject_store_fault(effect, kind="put", probability=0.07)
                stack.enter_context(fault)
            self.send_probes(3)
            self.cluster.kill_nodes()
            self.cluster.start_nodes(self.cluster.nodes, delete_caches=True)


def check_history(history: History, report: Report) -> None:
    single_request_kinds = ("read", *appends.WRITE_KINDS)
    # None of these faults damages the store.
    errors = [item for item in history.operations if item.code in SERVER_ERROR_CODES]
    report.check_condition("faults", not errors, "server errors:", errors[:3])
    for item in history.operations:
        for outage in history.store_outages:
            # A repeated Idempotency-Key may get the response of an earlier commit.
            if outage.start_time < item.start_time < outage.end_time and item.kind != "increment":
                is_acknowledged = item.outcome == Outcome.SUCCEEDED
                is_early = is_acknowledged and outage.contains_operation(item)
                report.check_condition("outage", not is_early, item)
        for failover in history.failovers:
            if (
                item.kind in single_request_kinds
                and item.node_index in failover.survivor_indexes
                and failover.contains_operation(item)
                and item.code not in ("CLIENT_TIMEOUT", "NOT_SENT", "OVERLOADED")
            ):
                report.check_condition("failover", item.outcome == Outcome.SUCCEEDED, item)
