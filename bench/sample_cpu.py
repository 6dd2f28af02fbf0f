#!/usr/bin/env python3
"""Prints how this machine's cores, and the threads of Flotilla's processes, spend some seconds.

All figures are in cores. "runnable" is the time that threads wait for a core.
"""

import argparse
import os
import re
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_machine_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(MACHINE_STATES, ticks)}


def read_thread_seconds(thread: Path) -> tuple[str, dict[str, float]]:
    head, fields = (thread / "stat").read_text().rsplit(")", 1)
    user_ticks, system_ticks = fields.split()[11:13]
    return re.sub(r"[-\d]+$", "", head.split("(", 1)[1]), {
        "user": int(user_ticks) / TICKS_PER_SECOND,
        "system": int(system_ticks) / TICKS_PER_SECOND,
        "runnable": int((thread / "schedstat").read_text().split()[1]) / 1e9,
    }


def read_all_threads() -> dict[tuple[str, str], dict[str, float]]:
    """The key is the name of a thread's process and pool, and its id."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program, command, *_ = (process / "cmdline").read_text().split("\0") + [""]
            if Path(program).name not in ("flotilla", "flotilla-load"):
                continue
            role = command if Path(program).name == "flotilla" else "generator"
            for thread in (process / "task").iterdir():
                with suppress(OSError):
                    pool, seconds = read_thread_seconds(thread)
                    threads[f"{role}/{pool}", thread.name] = seconds
    return threads


def print_cores(name: str, seconds: dict[str, float], duration_s: float) -> None:
    print(name, *(f"{state}={value / duration_s:.2f}" for state, value in seconds.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seconds", type=float)
    duration_s = parser.parse_args().seconds
    machine_start, threads_start = read_machine_seconds(), read_all_threads()
    time.sleep(duration_s)
    machine_end, threads_end = read_machine_seconds(), read_all_threads()
    machine = {state: machine_end[state] - machine_start[state] for state in MACHINE_STATES}
    print_cores("machine", machine, duration_s)
    pools: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for key, seconds in threads_end.items():
        for state, value in seconds.items():
            pools[key[0]][state] += value - threads_start.get(key, {}).get(state, 0)
    for pool, seconds in sorted(pools.items()):
        if sum(seconds.values()) > duration_s / 100:
            print_cores(pool, seconds, duration_s)


if __name__ == "__main__":
    main()
