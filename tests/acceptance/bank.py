"""Transfers that read two balances, and write absolute values in a later request."""

import random
from dataclasses import replace

from appends import check_write_effects, create_write_id
from client import Client, Outcome
from history import History, Operation, Report

DATABASES = ["bank-0", "bank-1"]
ACCOUNT_COUNT = 5
INITIAL_BALANCE = 1000
# The padding puts each account on its own page.
SCHEMA = (
    "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB)",
    "CREATE TABLE ledger(write_id TEXT, source INTEGER, target INTEGER, amount INTEGER)",
    *(
        f"INSERT INTO accounts VALUES ({index}, {INITIAL_BALANCE}, zeroblob(3000))"
        for index in range(ACCOUNT_COUNT)
    ),
)
SELECT_BALANCES = "SELECT balance FROM accounts ORDER BY id"
SELECT_LEDGER = "SELECT * FROM ledger"


def run_transfer(history: History, client: Client, node: int, rng: random.Random) -> None:
    database = rng.choice(DATABASES)
    operation = Operation("transfer", database, node, create_write_id(0))
    source, target = rng.sample(range(ACCOUNT_COUNT), 2)
    amount = rng.randint(1, 100)
    begin = rng.choice(("BEGIN", "BEGIN", "BEGIN IMMEDIATE"))
    response = client.execute_pipeline(database, begin, SELECT_BALANCES, close=False)
    if response.outcome == Outcome.SUCCEEDED:
        balances = [row[0] for row in response.results[1]]
        response = client.execute_pipeline(
            database,
            f"UPDATE accounts SET balance = {balances[source] - amount} WHERE id = {source}",
            f"UPDATE accounts SET balance = {balances[target] + amount} WHERE id = {target}",
            f"INSERT INTO ledger VALUES ('{operation.write_id}', {source}, {target}, {amount})",
            baton=response.baton,
            close=False,
        )
    if response.outcome == Outcome.SUCCEEDED:
        response = client.execute_pipeline(database, "COMMIT", baton=response.baton)
    else:
        if response.baton:
            client.execute_pipeline(database, "ROLLBACK", baton=response.baton)
        response = replace(response, outcome=Outcome.FAILED)
    history.record_operation(operation, response)


def run_audit(history: History, client: Client, node: int, rng: random.Random) -> None:
    """Reads the balances in two requests of one transaction."""
    operation = Operation("audit", rng.choice(DATABASES), node)
    first = client.execute_pipeline(
        operation.database, "BEGIN", f"{SELECT_BALANCES} LIMIT 2", close=False
    )
    response = first
    if first.outcome == Outcome.SUCCEEDED:
        remainder = f"{SELECT_BALANCES} LIMIT -1 OFFSET 2"
        response = client.execute_pipeline(operation.database, remainder, baton=first.baton)
    history.record_operation(operation, replace(response, results=first.results + response.results))


def check_history(history: History, report: Report) -> None:
    for database in DATABASES:
        operations = history.select_operations(database)
        ledger = history.final_rows[f"{database}.ledger"]
        check_write_effects(operations, [row[0] for row in ledger], report)
        for audit in operations:
            if audit.kind == "audit" and audit.outcome == Outcome.SUCCEEDED:
                is_constant = sum(row[0] for row in audit.rows) == ACCOUNT_COUNT * INITIAL_BALANCE
                report.check_condition("isolation", is_constant, "the sum changed:", audit)
        expected = [INITIAL_BALANCE] * ACCOUNT_COUNT
        for _, source, target, amount in ledger:
            expected[source] -= amount
            expected[target] += amount
        actual = [row[0] for row in history.final_rows[database]]
        is_equal = bool(ledger) and actual == expected
        report.check_condition("isolation", is_equal, database, actual, "expected", expected)
