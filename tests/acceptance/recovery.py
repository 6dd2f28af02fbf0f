"""Reads the final state after the loss of all nodes and caches, and then damages the bucket."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import appends
import bank
import counter
import lifecycle
from client import build_pipeline, parse_pipeline
from cluster import BUCKET, PREFIX, STORE_URL, Cluster
from history import History, Report


def read_final_state(cluster: Cluster, history: History, report: Report) -> None:
    cluster.kill_nodes()
    verification = cluster.run_command("verify", "--store", STORE_URL)
    report.check_condition("export", verification.returncode == 0, verification)
    offline_rows = {}
    for database in (*appends.BUSY_DATABASES[:3], appends.LARGE_DATABASE):
        path = cluster.directory / f"{database}.db"
        cluster.run_command("export", database, str(path), "--store", STORE_URL).check_returncode()
        offline_rows[database] = appends.read_exported_file(path)
    cluster.start_nodes(cluster.nodes, delete_caches=True)
    cluster.wait_until_ready()

    client = cluster.nodes[0].create_client()
    counter.repeat_recent_increments(history, client, 0)
    queries = {
        **dict.fromkeys(appends.DATABASES, appends.SELECT_ALL),
        **dict.fromkeys(bank.DATABASES, bank.SELECT_BALANCES),
        **{f"{database}.ledger": bank.SELECT_LEDGER for database in bank.DATABASES},
        counter.COUNTER_DATABASE: counter.SELECT_COUNTER,
        counter.CLAIM_DATABASE: counter.SELECT_CLAIMS,
    }
    for key, sql in queries.items():
        history.final_rows[key] = client.execute_required(key.split(".")[0], sql)[0]
    scripts = lifecycle.group_scripts(history)
    names = [name + suffix for name in scripts for suffix in lifecycle.SUFFIXES]
    with ThreadPoolExecutor(8) as executor:
        tables = executor.map(partial(lifecycle.read_tables, client), names)
        history.final_rows.update(zip(names, tables, strict=True))
    listing = client.send_required("GET", "/v1/namespaces").parse_json()["namespaces"]
    history.final_rows["/v1/namespaces"] = [[database["name"]] for database in listing]

    for database in appends.DATABASES:
        expected = history.final_rows[database]
        response = appends.export_entries(client, database)
        report.check_condition("export", response.results == [expected], database, response)
    for database, rows in offline_rows.items():
        is_equal = rows == history.final_rows[database]
        report.check_condition("export", is_equal, "the export from the bucket differs:", database)


def check_damaged_bucket(cluster: Cluster, history: History, report: Report) -> None:
    """Deletes or truncates each snapshot layer. Reads must be right, or name a layer."""
    cluster.kill_nodes()
    listing = cluster.send_control({"list_keys": {"bucket": BUCKET, "prefix": f"{PREFIX}/layers/"}})
    for index, key in enumerate(listing["keys"]):
        selector = {"bucket": BUCKET, "key": key}
        if index % 2:
            cluster.send_control({"delete_object": selector})
        else:
            cluster.send_control(
                {"damage_object": {**selector, "damage": {"truncate": {"size": 9}}}}
            )
    verification = cluster.run_command("verify", "--store", STORE_URL)
    report.check_condition("damage", verification.returncode == 4, verification)
    cluster.start_nodes(cluster.nodes, delete_caches=True)
    cluster.wait_until_ready()
    client = cluster.nodes[0].create_client()
    relative_keys = [key.removeprefix(f"{PREFIX}/") for key in listing["keys"]]
    named_keys = []
    for database in appends.DATABASES:
        path = f"/db/{database}/v3/pipeline"
        response = client.send_request("POST", path, build_pipeline(appends.SELECT_ALL))
        if response.status == 200:
            is_right = parse_pipeline(response, 1).results == [history.final_rows[database]]
        else:
            keys = [key for key in relative_keys if key.encode() in response.body]
            is_right = response.code == "STORAGE_ERROR" and bool(keys)
            named_keys += keys
        report.check_condition("damage", is_right, database, response)
    logs = "".join(path.read_text() for path in cluster.directory.glob("node-*.log"))
    is_logged = any(key in logs for key in named_keys)
    report.check_condition("damage", is_logged, "no log names any of", named_keys)
