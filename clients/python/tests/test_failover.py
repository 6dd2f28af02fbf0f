"""Routing to the owner, and failures of nodes."""

import contextlib
import os
import random
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import fixture
import pytest
from fault_proxy import FaultProxy

import flotilla_db

ACCOUNT_COUNT = 10
WORKER_COUNT = 16


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 60 s"
        time.sleep(0.02)


@contextlib.contextmanager
def start_proxies(database):
    """Yields a proxy for each node. They name each other as owners."""
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(FaultProxy(url)) for url in database.urls]
        for proxy in proxies:
            proxy.owner_urls = {other.node_origin: other.origin for other in proxies}
        yield proxies


def wait_for_direct_route(connection, owner_proxy):
    def is_direct():
        connection.execute("SELECT 'direct'")
        return any(b"direct" in request.body for request in owner_proxy.requests)

    wait_until(is_direct)


def test_requests_go_to_the_owner(database):
    with start_proxies(database) as (entry, _, owner):
        wait_for_direct_route(flotilla_db.connect(entry.url, database.token), owner)
        entry.requests.clear()
        flotilla_db.connect(entry.url, database.token).execute("SELECT 1")
        assert entry.requests == []
        flotilla_db.connect(entry.url, database.token, direct_routing=False).execute("SELECT 1")
        assert b"SELECT 1" in entry.requests[0].body


def test_owner_of_another_cluster_gets_no_statement(database, proxy, request):
    request.getfixturevalue("private_cluster")
    with FaultProxy(fixture.get_nodes()[0]["url"]) as foreign_node:
        owner_origin = database.urls[-1].partition("/db/")[0]
        proxy.owner_urls = {owner_origin: foreign_node.origin}
        connection = flotilla_db.connect(proxy.url, database.token)
        wait_until(lambda: connection.execute("SELECT 1") and foreign_node.requests)
        for _ in range(50):
            connection.execute("SELECT 1")
        assert not any(b"SELECT" in request.body for request in foreign_node.requests)


def create_tls_proxy(database, tmp_path):
    certificate = tmp_path / "certificate.pem"
    command = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=test"
    options = [
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-out",
        certificate,
        "-keyout",
        certificate,
    ]
    subprocess.run([*command.split(), *options], check=True, capture_output=True)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(certificate)
    tls_proxy = FaultProxy(database.urls[0])
    tls_proxy.socket = server_context.wrap_socket(tls_proxy.socket, server_side=True)
    return tls_proxy, certificate


def test_tls_is_verified_and_never_dropped(database, proxy, tmp_path):
    tls_proxy, certificate = create_tls_proxy(database, tmp_path)
    tls_proxy.owner_urls = {database.urls[-1].partition("/db/")[0]: proxy.origin}
    with tls_proxy:
        url = tls_proxy.url.replace("http", "https")
        with pytest.raises(flotilla_db.OperationalError, match="certificate") as error:
            flotilla_db.connect(url, database.token).executescript("CREATE TABLE t (x)")
        assert not isinstance(error.value, flotilla_db.OutcomeUnknownError)
        client_context = ssl.create_default_context(cafile=certificate)
        connection = flotilla_db.connect(url, database.token, ssl_context=client_context)
        for index in range(50):
            assert connection.execute("SELECT ?", [index]).fetchone() == (index,)
        connection.close()
    assert proxy.requests == []


def test_query_leaves_an_isolated_node(database, proxy):
    proxy.is_isolated = True
    connection = flotilla_db.connect(
        proxy.url, database.token, fallback_urls=database.urls[1:], timeout=30
    )
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_session_tickets_do_not_count_as_a_response(database, tmp_path):
    tls_proxy, certificate = create_tls_proxy(database, tmp_path)
    tls_proxy.is_isolated = True
    with tls_proxy:
        connection = flotilla_db.connect(
            tls_proxy.url.replace("http", "https"),
            database.token,
            fallback_urls=database.urls[1:],
            timeout=30,
            ssl_context=ssl.create_default_context(cafile=certificate),
        )
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_large_request_leaves_a_node_that_reads_nothing(database, connection, read_values):
    with socket.create_server(("127.0.0.1", 0)) as frozen_node:
        url = f"http://127.0.0.1:{frozen_node.getsockname()[1]}/db/{database.name}/"
        with flotilla_db.connect(
            url, database.token, fallback_urls=database.urls, timeout=30
        ) as writer:
            writer.execute("INSERT INTO items (value) VALUES (length(?))", ["x" * 12_000_000])
    assert read_values() == [12_000_000]


def test_commit_leaves_a_frozen_owner(private_cluster):
    database = fixture.create_database()
    with start_proxies(database) as (entry, _, owner):
        connection = flotilla_db.connect(entry.url, database.token, isolation_level=None)
        connection.execute("CREATE TABLE items (value)")
        wait_for_direct_route(connection, owner)
        owner_pid = fixture.get_nodes()[-1]["pid"]
        os.kill(owner_pid, signal.SIGSTOP)
        try:
            connection.execute("INSERT INTO items VALUES (1)")
        finally:
            os.kill(owner_pid, signal.SIGCONT)
        assert b"INSERT" in owner.requests[-1].body
        assert connection.execute("SELECT * FROM items").fetchall() == [(1,)]


def transfer_amount(connection, transfer_id, generator):
    source, target = generator.sample(range(ACCOUNT_COUNT), 2)
    amount = generator.randint(1, 50)
    with connection:
        for account, change in ((source, -amount), (target, amount)):
            query = "SELECT balance FROM accounts WHERE id = ?"
            (balance,) = connection.execute(query, [account]).fetchone()
            update = "UPDATE accounts SET balance = ? WHERE id = ?"
            connection.execute(update, [balance + change, account])
        # No constraint hides a repetition.
        insert = "INSERT INTO transfers VALUES (?, ?, ?, ?)"
        connection.execute(insert, [transfer_id, source, target, amount])


@pytest.mark.timeout(300)
def test_transfers_survive_killed_nodes_and_dropped_responses(private_cluster):
    database = fixture.create_database()
    observer = flotilla_db.connect(
        database.urls[0], database.token, isolation_level=None, fallback_urls=database.urls[1:]
    )
    observer.executescript(
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);"
        f"INSERT INTO accounts SELECT value, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1});"
        "CREATE TABLE transfers (id, source, target, amount)"
    )
    committed_ids, failed_ids, unknown_ids, dropped_commit_keys = [], [], [], []
    stop_event = threading.Event()
    fault_generator = random.Random(1)

    def choose_fault(request):
        if fault_generator.random() > (0.25 if request.key else 0.02):
            return None
        fault = fault_generator.choice(["drop_response"] * 3 + ["drop_request", "bad_gateway"])
        if request.key and fault != "drop_request":
            dropped_commit_keys.append(request.key)
        return fault

    def run_worker(index, urls):
        generator = random.Random(index)
        url, *fallback_urls = generator.sample(urls, len(urls))
        mode = "IMMEDIATE" if index % 4 else "DEFERRED"
        connection = flotilla_db.connect(
            url, database.token, isolation_level=mode, fallback_urls=fallback_urls
        )
        while not stop_event.is_set():
            transfer_id = generator.getrandbits(63)
            try:
                transfer_amount(connection, transfer_id, generator)
                committed_ids.append(transfer_id)
            except flotilla_db.OutcomeUnknownError:
                unknown_ids.append(transfer_id)
            except flotilla_db.OperationalError:
                failed_ids.append(transfer_id)
                time.sleep(0.05)

    def wait_for_commits(count):
        expected_count = len(committed_ids) + count
        wait_until(lambda: len(committed_ids) >= expected_count)

    def kill_owner(live_indexes):
        path = f"/v1/namespaces/{database.name}"
        owner = fixture.call_admin_api(path, node_index=live_indexes[0])["owner"]
        members = fixture.call_admin_api("/v1/status", node_index=live_indexes[0])["members"]
        (url,) = {member["url"] for member in members if member["peer_address"] == owner}
        (index,) = (index for index in live_indexes if fixture.get_nodes()[index]["url"] == url)
        os.kill(fixture.get_nodes()[index]["pid"], signal.SIGKILL)
        live_indexes.remove(index)

    with start_proxies(database) as proxies, ThreadPoolExecutor(WORKER_COUNT) as executor:
        for proxy in proxies:
            proxy.choose_fault = choose_fault
        urls = [proxy.url for proxy in proxies]
        workers = [executor.submit(run_worker, index, urls) for index in range(WORKER_COUNT)]
        try:
            live_indexes = [0, 1, 2]
            for _ in range(2):
                wait_for_commits(50)
                kill_owner(live_indexes)
            wait_for_commits(50)
        finally:
            stop_event.set()
    for worker in workers:
        worker.result()

    transfers = observer.execute("SELECT * FROM transfers").fetchall()
    assert unknown_ids == []
    assert sorted(row[0] for row in transfers) == sorted(committed_ids)
    assert failed_ids and len(dropped_commit_keys) >= 10
    balances = Counter()
    for _, source, target, amount in transfers:
        balances.update({source: -amount, target: amount})
    assert Counter(dict(observer.execute("SELECT * FROM accounts").fetchall())) == balances
