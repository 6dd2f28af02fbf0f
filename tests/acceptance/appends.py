"""Lists to which each write appends two rows with its unique id.

The final list is the order of the commits. Each response has the length and the last id of the
list that it saw, which places it in that order.
"""

import base64
import bisect
import contextlib
import itertools
import random
import sqlite3
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from client import Client, Outcome, Rows, SqlResponse
from history import History, Operation, Report
from websocket import WebSocketStream

BUSY_DATABASES = [f"list-{index}" for index in range(8)]
INTERACTIVE_DATABASES = [f"interactive-{index}" for index in range(3)]
PROBE_DATABASES = [f"probe-{index}" for index in range(7)]  # Written by the faults alone.
LARGE_DATABASE = "large"
DATABASES = [*BUSY_DATABASES, *INTERACTIVE_DATABASES, *PROBE_DATABASES, LARGE_DATABASE]
SCHEMA = (
    "CREATE TABLE entries(position INTEGER PRIMARY KEY, write_id TEXT, payload TEXT)",
    "CREATE INDEX entries_by_write_id ON entries(write_id)",
)
SELECT_LAST = "SELECT count(*), (SELECT write_id FROM entries ORDER BY position DESC) FROM entries"
SELECT_ALL = "SELECT write_id FROM entries ORDER BY position"
WRITE_KINDS = ("statement", "pipeline", "cursor")
write_numbers = itertools.count()


def create_write_id(payload_bytes: int) -> str:
    return f"{next(write_numbers)}-{payload_bytes}"


def generate_payload(write_id: str) -> str:
    byte_count = int(write_id.split("-")[1]) * 3 // 4
    return base64.b64encode(random.Random(write_id).randbytes(byte_count)).decode()


def build_insert(write_id: str, row_count: int = 1) -> str:
    values = [f"('{write_id}', '{generate_payload(write_id)}')"] * row_count
    return f"INSERT INTO entries(write_id, payload) VALUES {','.join(values)}"


def append_entries(history: History, client: Client, operation: Operation) -> Operation:
    insert = build_insert(operation.write_id)
    if operation.kind == "cursor":
        statements = ["BEGIN", insert, insert, SELECT_LAST, "COMMIT"]
        response = client.execute_cursor(operation.database, *statements)
    else:
        is_pipeline = operation.kind == "pipeline"
        inserts = [insert, insert] if is_pipeline else [build_insert(operation.write_id, 2)]
        response = client.execute_pipeline(operation.database, *inserts, SELECT_LAST)
    return history.record_operation(operation, response)


def read_last_entry(history: History, client: Client, operation: Operation) -> None:
    history.record_operation(operation, client.execute_pipeline(operation.database, SELECT_LAST))


def begin_transaction(client: Client, operation: Operation) -> SqlResponse:
    response = client.execute_pipeline(operation.database, "BEGIN IMMEDIATE", close=False)
    if response.outcome != Outcome.SUCCEEDED:
        return replace(response, baton=None)
    insert = build_insert(operation.write_id)
    return client.execute_pipeline(operation.database, insert, baton=response.baton, close=False)


def finish_transaction(
    history: History, client: Client, operation: Operation, previous: SqlResponse
) -> Operation:
    """Continues after the errors of statements, which must not lead to autocommit mode."""
    database = operation.database
    if previous.baton:
        insert = build_insert(operation.write_id)
        previous = client.execute_pipeline(database, insert, baton=previous.baton, close=False)
    if not previous.baton:
        return history.record_operation(operation, replace(previous, outcome=Outcome.FAILED))
    if operation.kind == "rollback":
        response = client.execute_pipeline(database, "ROLLBACK", baton=previous.baton)
        return history.record_operation(operation, replace(response, outcome=Outcome.FAILED))
    response = client.execute_pipeline(database, SELECT_LAST, "COMMIT", baton=previous.baton)
    return history.record_operation(operation, response)


def read_exported_file(path: Path) -> Rows:
    """Returns the rows of SELECT_ALL, with a marker in place of any that is damaged."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        if connection.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
            return [["integrity_check failed"]]
        rows = connection.execute("SELECT write_id, payload FROM entries ORDER BY position")
        return [[key if payload == generate_payload(key) else "damaged"] for key, payload in rows]


def export_entries(client: Client, database: str) -> SqlResponse:
    response = client.send_request("GET", f"/v1/namespaces/{database}/export")
    if response.status != 200:
        return SqlResponse(response.get_outcome(), response.status, response.code, [])
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "export.db"
        path.write_bytes(response.body)
        return SqlResponse(Outcome.SUCCEEDED, 200, "", [read_exported_file(path)])


def run_small_request(history: History, client: Client, node: int, rng: random.Random) -> None:
    if rng.random() < 0.4:
        database = rng.choice(BUSY_DATABASES + INTERACTIVE_DATABASES)
        read_last_entry(history, client, Operation("read", database, node))
        return
    write_id = create_write_id(rng.choice((20, 500, 4000)))
    operation = Operation(rng.choice(WRITE_KINDS), rng.choice(BUSY_DATABASES), node, write_id)
    if rng.random() < 0.03:
        client = replace(client, timeout=rng.uniform(0.001, 0.02))
    append_entries(history, client, operation)


def run_large_request(history: History, client: Client, node: int, rng: random.Random) -> None:
    write_id = create_write_id(rng.choice((100_000, 100_000, 700_000, 5_000_000)))
    append_entries(history, client, Operation("pipeline", LARGE_DATABASE, node, write_id))


def run_transaction(history: History, client: Client, node: int, rng: random.Random) -> None:
    kind = "rollback" if rng.random() < 0.2 else "interactive"
    operation = Operation(kind, rng.choice(INTERACTIVE_DATABASES), node, create_write_id(500))
    response = begin_transaction(client, operation)
    time.sleep(rng.uniform(0, 0.1))
    finish_transaction(history, client, operation, response)


def run_websocket_transaction(
    history: History, client: Client, node: int, rng: random.Random
) -> None:
    """Ignores every error between BEGIN and COMMIT."""
    operation = Operation(
        "websocket", rng.choice(INTERACTIVE_DATABASES), node, create_write_id(500)
    )
    response = SqlResponse(Outcome.FAILED, 0, "CONNECTION_BROKEN", [])
    with (
        contextlib.suppress(OSError),
        contextlib.closing(WebSocketStream(client, operation.database)) as stream,
    ):
        if stream.execute_statement("BEGIN IMMEDIATE").outcome == Outcome.SUCCEEDED:
            for _ in range(2):
                time.sleep(rng.uniform(0, 0.1))
                stream.execute_statement(build_insert(operation.write_id))
            last_entry = stream.execute_statement(SELECT_LAST)
            response = replace(response, outcome=Outcome.UNKNOWN)
            # The length -1 makes check_list report a COMMIT that succeeds after a failed SELECT.
            results = last_entry.results or [[[-1, last_entry.code]]]
            response = replace(stream.execute_statement("COMMIT"), results=results)
    history.record_operation(operation, response)


def run_export(history: History, client: Client, node: int, rng: random.Random) -> None:
    operation = Operation("export", rng.choice(BUSY_DATABASES), node)
    response = export_entries(client, operation.database)
    summaries = [[[len(rows), rows[-1][0] if rows else None]] for rows in response.results]
    history.record_operation(operation, replace(response, results=summaries))


def check_write_effects(operations: list[Operation], final_ids: list[str], report: Report) -> None:
    """Compares each write's outcome with the number of times that `final_ids` has its id."""
    counts = Counter(final_ids)
    for write in operations:
        if not write.write_id:
            continue
        count = counts.pop(write.write_id, 0)
        report.check_condition("at_most_once", count <= 1, "applied", count, "times:", write)
        if write.outcome == Outcome.SUCCEEDED:
            report.check_condition("durability", count > 0, "lost:", write)
        elif write.outcome == Outcome.FAILED:
            report.check_condition("refusal", count == 0, "applied:", write)
    report.check_condition("at_most_once", not counts, "ids that no client wrote:", counts)


def check_list(operations: list[Operation], entries: list[str], report: Report) -> None:
    pairs = list(itertools.zip_longest(entries[::2], entries[1::2]))
    unpaired = [pair for pair in pairs if pair[0] != pair[1]]
    report.check_condition("atomicity", not unpaired, "partial writes:", unpaired[:3])
    check_write_effects(operations, entries[::2], report)

    observations = [item for item in operations if item.outcome == Outcome.SUCCEEDED]
    observations.sort(key=lambda item: item.end_time)
    end_times = [item.end_time for item in observations]
    # lengths[n] is the longest list that any of the first n responses saw.
    lengths = list(itertools.accumulate((item.rows[0][0] for item in observations), max, initial=0))
    final_lengths = {write_id: index + 1 for index, write_id in enumerate(entries)}
    for item in operations:
        promise = "fencing" if item.sent_to_old_owner else "order"
        minimum = lengths[bisect.bisect_left(end_times, item.start_time)]
        if item.write_id in final_lengths:
            is_later = final_lengths[item.write_id] > minimum
            report.check_condition(promise, is_later, f"ordered before row {minimum}:", item)
        if item.outcome == Outcome.SUCCEEDED:
            length, last_id = item.rows[0]
            report.check_condition(promise, length >= minimum, f"missed row {minimum}:", item)
            report.check_condition("atomicity", length % 2 == 0, "saw a partial write:", item)
            is_prefix = final_lengths.get(last_id, 0) == length and (length > 0) == bool(last_id)
            report.check_condition("visibility", is_prefix, "not in the final list:", item)
        elif item.sent_to_old_owner and item.write_id not in final_lengths:
            report.unanswered_old_owner_count += 1  # No result and no effect, so nothing to check.


def check_history(history: History, report: Report) -> None:
    for database in DATABASES:
        entries = [row[0] for row in history.final_rows[database]]
        check_list(history.select_operations(database), entries, report)
