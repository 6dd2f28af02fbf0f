#!/usr/bin/env python3
"""Measures the network from one machine during a run, and prints the samples as JSON lines.

Round trips are those of TCP handshakes as the kernel timed them, so they include no work of a node
or of the store. The floor is a bare PUT to the test store. See docs/fleet.md.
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
SAMPLES_PER_SECOND = 40
TIMEOUT_S = 2.0
TCP_INFO_RTT_OFFSET = 68
FLOOR_HEADERS = {"Authorization": "AWS4-HMAC-SHA256 Credential=load-floor/20000101"}


def measure_round_trip(hosts: list[str], port: int) -> float:
    with socket.create_connection((random.choice(hosts), port), TIMEOUT_S) as connection:
        tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
    return float(struct.unpack_from("I", tcp_info, TCP_INFO_RTT_OFFSET)[0]) / 1e6


def measure_put(connection: http.client.HTTPConnection, path: str) -> float:
    start_time = time.monotonic()
    try:
        connection.request("PUT", path, bytes(4096), FLOOR_HEADERS)
        connection.getresponse().read()
    except OSError:
        connection.close()
        raise
    return time.monotonic() - start_time


def report_periodically(name: str, measure: Callable[[], float], period_s: float) -> None:
    while True:
        start_time, samples = time.time(), []
        while time.time() < start_time + period_s:
            time.sleep(random.expovariate(SAMPLES_PER_SECOND))
            try:
                samples.append(measure())
            except OSError:
                samples.append(TIMEOUT_S)
        samples_ms = [round(sample * 1000, 1) for sample in sorted(samples)]
        line = json.dumps({"name": name, "start_unix_s": int(start_time), "samples_ms": samples_ms})
        print(line + "\n", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", required=True, metavar="HOST")
    parser.add_argument("--nodes", required=True, nargs="+", metavar="HOST")
    parser.add_argument("--period-s", type=float, default=5)
    arguments = parser.parse_args()
    connection = http.client.HTTPConnection(arguments.store, STORE_PORT, timeout=TIMEOUT_S)
    probes = {
        "node_round_trip": partial(measure_round_trip, arguments.nodes, NODE_PORT),
        "store_round_trip": partial(measure_round_trip, [arguments.store], STORE_PORT),
        "floor": partial(measure_put, connection, f"/floor/log/{random.getrandbits(64)}/0"),
    }
    for name, measure in probes.items():
        threading.Thread(
            target=report_periodically, args=(name, measure, arguments.period_s)
        ).start()


if __name__ == "__main__":
    main()
