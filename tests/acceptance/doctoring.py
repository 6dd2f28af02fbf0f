"""Shows that the checks can fail: each change to a real history must break its promise."""

import pickle
import time
from collections.abc import Callable
from dataclasses import replace

import appends
import bank
import counter
import lifecycle
from client import Outcome
from history import History, Operation, Report

DATABASE = appends.BUSY_DATABASES[0]


def find_success(history: History, database: str = DATABASE, *, is_write: bool) -> Operation:
    return [
        item
        for item in history.select_operations(database)
        if item.outcome == Outcome.SUCCEEDED and bool(item.write_id) == is_write
    ][-1]


def drop_commit(history: History) -> None:
    write_id = find_success(history, is_write=True).write_id
    history.final_rows[DATABASE] = [
        row for row in history.final_rows[DATABASE] if row != [write_id]
    ]


def drop_row(history: History) -> None:
    history.final_rows[DATABASE].pop()


def repeat_commit(history: History) -> None:
    history.final_rows[DATABASE] += history.final_rows[DATABASE][:2]


def refuse_commit(history: History) -> None:
    find_success(history, is_write=True).outcome = Outcome.FAILED


def add_stale_read(history: History, *, is_old: bool = False) -> None:
    rows = [[2, history.final_rows[DATABASE][0][0]]]
    now = time.monotonic()
    read = Operation("read", DATABASE, 0, "", now, now, Outcome.SUCCEEDED, "", rows, is_old)
    history.operations.append(read)


def show_lost_write(history: History) -> None:
    find_success(history, is_write=False).rows[0][1] = "lost"


def acknowledge_in_outage(history: History) -> None:
    write, outage = find_success(history, is_write=True), history.store_outages[0]
    write.start_time, write.end_time = outage.start_time + 0.1, outage.start_time + 0.2


def fail_in_failover(history: History) -> None:
    failover = next(item for item in history.failovers if item.survivor_indexes)
    now = (failover.start_time + failover.end_time) / 2
    node_index = failover.survivor_indexes[0]
    history.operations.append(Operation("read", DATABASE, node_index, "", now, now))


def lose_transfer(history: History) -> None:
    balances = history.final_rows[bank.DATABASES[0]]
    balances[0][0] += 1
    balances[1][0] -= 1


def change_repeated_response(history: History) -> None:
    increment = find_success(history, counter.COUNTER_DATABASE, is_write=True)
    history.operations.append(replace(increment, rows=[[increment.rows[0][0], 0]]))


def accept_revoked_token(history: History) -> None:
    scripts = lifecycle.group_scripts(history).values()
    step = next(item for script in scripts for item in script if item.code == "UNAUTHORIZED")
    step.outcome, step.code = Outcome.SUCCEEDED, ""


def report_missing_object(history: History) -> None:
    history.operations.append(Operation("read", DATABASE, 0, code="STORAGE_ERROR"))


CHANGES: dict[str, Callable[[History], None]] = {
    "durability": drop_commit,
    "atomicity": drop_row,
    "at_most_once": repeat_commit,
    "refusal": refuse_commit,
    "order": add_stale_read,
    "fencing": lambda history: add_stale_read(history, is_old=True),
    "visibility": show_lost_write,
    "outage": acknowledge_in_outage,
    "failover": fail_in_failover,
    "isolation": lose_transfer,
    "idempotency": change_repeated_response,
    "lifecycle": accept_revoked_token,
    "faults": report_missing_object,
}


def check_sensitivity(
    history: History, report: Report, check_history: Callable[[History, Report], None]
) -> None:
    serialized = pickle.dumps(history)
    for promise, change_history in CHANGES.items():
        doctored, doctored_report = pickle.loads(serialized), Report()
        change_history(doctored)
        check_history(doctored, doctored_report)
        is_detected = len(doctored_report.violations[promise]) > len(report.violations[promise])
        report.check_condition("sensitivity", is_detected, "undetected violation of", promise)
