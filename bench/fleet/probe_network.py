#!/usr/bin/env python3
"""Measures the network from one machine during a run, and prints the samples as JSON lines.

Round trips are those of TCP handshakes as the kernel timed them, so they include no work of a node
or of the store. The floor is a bare PUT to the test store. See README.md.
"""

import argparse
import http.client
import json
import random
import socket
import struct
import threading
import time
from collections.abc import Callable
from functools import partial

NODE_PORT = 8080
STORE_PORT = 9000
SAMPLES_PER_SECOND = 20
TIMEOUT_S = 2.0
TCP_INFO_RTT_OFFSET = 68
FLOOR_HEADERS = {"Authorization": "AWS4-HMAC-SHA256 Credential=load-floor/20000101"}


def measure_round_trip(host: str) -> float:
    with socket.create_connection((host, NODE_PORT), TIMEOUT_S) as connection:
        tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
    return float(struct.unpack_from("I", tcp_info, TCP_INFO_RTT_OFFSET)[0]) / 1e6


def measure_put(connection: http.client.HTTPConnection, path: str, _host: str) -> float:
    start_time = time.monotonic()
    try:
        connection.request("PUT", path, bytes(4096), FLOOR_HEADERS)
        connection.getresponse().read()
    except OSError:
        connection.close()
        raise
    return time.monotonic() - start_time


def report_periodically(
    labels: dict[str, str], measure: Callable[[str], float], targets: list[str], period_s: float
) -> None:
    while True:
        start_time = time.time()
        samples_ms: dict[str, list[float]] = {}
        while time.time() < start_time + period_s:
            time.sleep(random.expovariate(SAMPLES_PER_SECOND))
            target = random.choice(targets)
            try:
                duration_s = measure(target)
            except OSError:
                duration_s = TIMEOUT_S
            samples_ms.setdefault(target, []).append(round(duration_s * 1000, 1))
        line = json.dumps({**labels, "start_unix_s": int(start_time), "samples_ms": samples_ms})
        print(line + "\n", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine's name")
    parser.add_argument("--store", metavar="HOST", help="only on a node's machine")
    parser.add_argument("--nodes", required=True, nargs="+", metavar="HOST")
    parser.add_argument("--period-s", type=float, default=10)
    arguments = parser.parse_args()

    def start_probe(name: str, measure: Callable[[str], float], targets: list[str]) -> None:
        labels = {"name": name, "host": arguments.host}
        probe = partial(report_periodically, labels, measure, targets, arguments.period_s)
        threading.Thread(target=probe).start()

    peers = [host for host in arguments.nodes if host != arguments.host]
    if arguments.store is None:
        start_probe("client_round_trip", measure_round_trip, peers)
    else:
        connection = http.client.HTTPConnection(arguments.store, STORE_PORT, timeout=TIMEOUT_S)
        path = f"/floor/log/{random.getrandbits(64)}/0"
        start_probe("peer_round_trip", measure_round_trip, peers)
        start_probe("put", partial(measure_put, connection, path), [arguments.store])


if __name__ == "__main__":
    main()
