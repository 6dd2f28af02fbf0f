"""A counter that is incremented with Idempotency-Key, and unique keys that clients race for."""

import random
import time
from collections import defaultdict

from appends import check_write_effects, create_write_id
from client import Client, Outcome
from history import History, Operation, Report

COUNTER_DATABASE = "counter"
COUNTER_SCHEMA = ("CREATE TABLE counter(value INTEGER)", "INSERT INTO counter VALUES (0)")
SELECT_COUNTER = "SELECT value FROM counter"
CLAIM_DATABASE = "claims"
CLAIM_SCHEMA = ("CREATE TABLE claims(key INTEGER PRIMARY KEY, write_id TEXT)",)
SELECT_CLAIMS = "SELECT key, write_id FROM claims"
KEY_REUSE_SECONDS = 200  # With the request's duration, within the documented 5 minutes.


def increment_counter(history: History, client: Client, node: int, key: str) -> None:
    operation = Operation("increment", COUNTER_DATABASE, node, key)
    sql = "UPDATE counter SET value = value + 1 RETURNING value, random()"
    response = client.execute_pipeline(COUNTER_DATABASE, sql, idempotency_key=key)
    history.record_operation(operation, response)


def run_increment(history: History, client: Client, node: int, rng: random.Random) -> None:
    """Keys derive from the time, so clients of different nodes send them at once, and later."""
    age = rng.choice((0, 0, rng.uniform(0, 10)))
    increment_counter(history, client, node, str(int((time.monotonic() - age) * 10)))


def repeat_recent_increments(history: History, client: Client, node: int) -> None:
    oldest_key = (time.monotonic() - KEY_REUSE_SECONDS) * 10
    keys = {item.write_id for item in history.select_operations(COUNTER_DATABASE)}
    for key in sorted(key for key in keys if int(key) > oldest_key)[::-8]:
        increment_counter(history, client, node, key)


def run_claim(history: History, client: Client, node: int, rng: random.Random) -> None:
    key = int(time.monotonic() * 5)
    operation = Operation(f"claim {key}", CLAIM_DATABASE, node, create_write_id(0))
    sql = f"INSERT INTO claims VALUES ({key}, '{operation.write_id}')"
    history.record_operation(operation, client.execute_pipeline(CLAIM_DATABASE, sql))


def check_counter(history: History, report: Report) -> None:
    responses = defaultdict(set)
    unknown_keys = set()
    for item in history.select_operations(COUNTER_DATABASE):
        if item.outcome == Outcome.SUCCEEDED:
            responses[item.write_id].add(tuple(item.rows[0]))
        elif item.outcome == Outcome.UNKNOWN:
            unknown_keys.add(item.write_id)
    for key, rows in responses.items():
        report.check_condition("idempotency", len(rows) == 1, f"key {key} got", rows)
    values = [row[0] for rows in responses.values() for row in rows]
    report.check_condition("order", len(values) == len(set(values)), "two increments got one value")
    final_value = history.final_rows[COUNTER_DATABASE][0][0]
    minimum, maximum = max(values), len(unknown_keys | responses.keys())
    is_in_range = minimum <= final_value <= maximum
    report.check_condition("idempotency", is_in_range, final_value, "is not in", (minimum, maximum))


def check_history(history: History, report: Report) -> None:
    check_counter(history, report)
    claims = history.select_operations(CLAIM_DATABASE)
    final_rows = history.final_rows[CLAIM_DATABASE]
    check_write_effects(claims, [write_id for _, write_id in final_rows], report)
    final_kinds = {f"claim {key}" for key, _ in final_rows}
    for claim in claims:
        if claim.code == "SQLITE_CONSTRAINT":
            is_durable = claim.kind in final_kinds
            report.check_condition("visibility", is_durable, "conflict with a lost row:", claim)
