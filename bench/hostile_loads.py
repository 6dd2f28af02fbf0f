"""Requests with which one tenant, or a client without a token, once took a node from the others.

Each load repeats until its process is killed, and calls `report` for each request and status.
"""

import asyncio
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import urlsplit

from local_cluster import send_request

NETWORK_ERRORS = (OSError, EOFError, TimeoutError)


@dataclass
class Tenant:
    url: str
    name: str
    token: str
    report: Callable[[str], None]

    def execute_script(self, sql: str) -> None:
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        response = send_request(f"{self.url}/db/{self.name}/v2/pipeline", body)
        if response["results"][0]["type"] != "ok":
            raise RuntimeError(f"{sql}: {response}")

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        address = urlsplit(self.url)
        return await asyncio.open_connection(address.hostname, address.port)

    async def send_request(
        self, path: str, body: bytes | None, read_time_s: float, read_interval_s: float = 0
    ) -> bytes:
        """Disconnects `read_time_s` after the response's head. Returns the first bytes of its body."""
        method, first_bytes = "GET" if body is None else "POST", b""
        head = (
            f"{method} {path.format(name=self.name)} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n"
        )
        head += f"Authorization: Bearer {self.token}\r\nContent-Length: {len(body or b'')}\r\n\r\n"
        with suppress(*NETWORK_ERRORS):
            reader, writer = await self.connect()
            try:
                writer.writelines([head.encode(), body or b""])
                self.report("sent")
                status = (await reader.readuntil(b"\r\n\r\n"))[9:12].decode()
                self.report(status)
                if status != "200":
                    await asyncio.sleep(0.1)
                async with asyncio.timeout(read_time_s):
                    while data := await reader.read(20_000):
                        first_bytes = first_bytes or data
                        await asyncio.sleep(read_interval_s)
            finally:
                writer.transport.abort()
        return first_bytes


async def repeat_concurrently(count: int, step: Callable[[], Awaitable[object]]) -> None:
    async def repeat_step() -> None:
        while True:
            await step()
            await asyncio.sleep(0.001)

    await asyncio.gather(*(repeat_step() for _ in range(count)))


async def close_computing_cursors(tenant: Tenant) -> None:
    sql = """SELECT zeroblob(1000) FROM generate_series(1, 800)
        UNION ALL SELECT count(*) FROM generate_series(1, 4000000000)"""
    body = json.dumps({"batch": {"steps": [{"stmt": {"sql": sql}}]}}).encode()
    await repeat_concurrently(4, lambda: tenant.send_request("/db/{name}/v3/cursor", body, 0))


async def send_unfinished_heads(tenant: Tenant) -> None:
    async def hold_connection() -> None:
        with suppress(*NETWORK_ERRORS):
            reader, writer = await tenant.connect()
            writer.write(b"POST /db/a/v3/pipeline HTTP/1.1\r\nx-padding: " + b"x" * 62_000)
            with suppress(*NETWORK_ERRORS):
                await reader.read()
            writer.transport.abort()
            tenant.report("closed")
        await asyncio.sleep(10)

    await repeat_concurrently(14_500, hold_connection)


async def send_malformed_bodies(tenant: Tenant) -> None:
    body = b'"' + b"\x7f" * 33_000_000 + b'"'
    await repeat_concurrently(
        6, lambda: tenant.send_request("/db/{name}/v1/execute", body, 40, 0.1)
    )


async def send_small_pulls(tenant: Tenant) -> None:
    tenant.execute_script("INSERT INTO t SELECT randomblob(3000) FROM generate_series(1, 250)")

    async def pull_database() -> None:
        await tenant.send_request("/db/{name}/pull-updates", b"", 30)
        await asyncio.sleep(8)

    await repeat_concurrently(4000, pull_database)


async def send_stale_pulls(tenant: Tenant) -> None:
    while not (response := await tenant.send_request("/db/{name}/pull-updates", b"", 10)):
        await asyncio.sleep(0.1)
    # The chunk's size, the header's length, and the key and length of its first field, the revision.
    response = response.partition(b"\r\n")[2] if b"\r\n" in response[:8] else response
    body = b"\x1a" + response[2 : 3 + response[2]]
    for _ in range(14):
        tenant.execute_script("INSERT INTO t SELECT zeroblob(4000) FROM generate_series(1, 3000)")
    await repeat_concurrently(500, lambda: tenant.send_request("/db/{name}/pull-updates", body, 0))


async def export_stacked_layers(tenant: Tenant) -> None:
    tenant.execute_script("""CREATE TABLE jobs(id INTEGER PRIMARY KEY, age, payload);
        INSERT INTO jobs SELECT value, 0, iif(value <= 2040, randomblob(3900), zeroblob(3900))
        FROM generate_series(1, 5200)""")
    while True:
        for first_id in range(100, 250):
            statement = {"sql": f"UPDATE jobs SET age = age + 1 WHERE id > {first_id}"}
            await tenant.send_request(
                "/db/{name}/v1/execute", json.dumps({"stmt": statement}).encode(), 10
            )
        exports = (tenant.send_request("/v1/namespaces/{name}/export", None, 60) for _ in range(4))
        await asyncio.gather(*exports)


async def dump_expensive_columns(tenant: Tenant) -> None:
    tenant.execute_script("""INSERT INTO t SELECT value FROM generate_series(1, 500000);
        ALTER TABLE t ADD COLUMN y AS (length(hex(zeroblob(10000000 + x % 2))))""")
    await repeat_concurrently(2, lambda: tenant.send_request("/db/{name}/dump", None, 20))


LOADS = [
    close_computing_cursors,
    send_unfinished_heads,
    send_malformed_bodies,
    send_small_pulls,
    send_stale_pulls,
    export_stacked_layers,
    dump_expensive_columns,
]
