"""A TCP proxy at the nodes' advertised addresses, which can cut one node from its peers."""

import asyncio
import contextlib
import threading
from functools import partial


class PeerProxy:
    """Traffic from and to `isolated_host` is delayed until that is None again."""

    def __init__(self) -> None:
        self.isolated_host: str | None = None
        self.delayed_chunk_count = 0
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_route(self, host: str, target_port: int) -> str:
        """Returns an address on `host` that forwards to `target_port` on `host`."""
        start = asyncio.start_server(partial(self.forward_connection, host, target_port), host, 0)
        server = asyncio.run_coroutine_threadsafe(start, self.loop).result()
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    async def forward_connection(
        self, host: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            hosts = (host, writer.get_extra_info("peername")[0])
            target_reader, target_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(
                self.copy_stream(reader, target_writer, hosts),
                self.copy_stream(target_reader, writer, hosts),
            )

    async def copy_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, hosts: tuple[str, ...]
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 20):
                self.delayed_chunk_count += self.isolated_host in hosts
                while self.isolated_host in hosts:
                    await asyncio.sleep(0.05)
                writer.write(chunk)
                await writer.drain()
