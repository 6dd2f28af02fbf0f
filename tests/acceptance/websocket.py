"""A minimal Hrana client over WebSocket, with one stream and one request at a time."""

import base64
import http.client
import json
import os
import socket
from typing import Any

from client import Client, Outcome, SqlResponse, classify_error, decode_row

TEXT_FRAME = 0x81


class WebSocketStream:
    """All methods raise OSError when the connection ends."""

    def __init__(self, client: Client, database: str) -> None:
        if client.address is None:
            raise ConnectionRefusedError("the node is down")
        host, port = client.address.split(":")
        self.connection = socket.create_connection((host, int(port)), client.timeout)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.connection.makefile("rb")
        self.connection.sendall(
            f"GET /db/{database}/ HTTP/1.1\r\nHost: {client.address}\r\n"
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
            "Sec-WebSocket-Protocol: hrana3\r\n\r\n".encode()
        )
        if not (status_line := self.reader.readline()).startswith(b"HTTP/1.1 101"):
            raise ConnectionError(f"the upgrade was refused: {status_line!r}")
        http.client.parse_headers(self.reader)
        self.exchange_message({"type": "hello", "jwt": client.token})
        self.send_request({"type": "open_stream"})

    def close(self) -> None:
        self.reader.close()
        self.connection.close()

    def read_bytes(self, count: int) -> bytes:
        if len(content := self.reader.read(count)) < count:
            raise ConnectionError("the node closed the connection")
        return content

    def exchange_message(self, message: Any) -> Any:
        payload = json.dumps(message).encode().ljust(126)
        # A 16-bit length, and a masking key of zeros, which leaves the payload unchanged.
        header = bytes([TEXT_FRAME, 0x80 | 126]) + len(payload).to_bytes(2) + bytes(4)
        self.connection.sendall(header + payload)
        frame_type, length = self.read_bytes(2)
        if length == 126:
            length = int.from_bytes(self.read_bytes(2))
        content = self.read_bytes(length)
        if frame_type != TEXT_FRAME:
            raise ConnectionError(f"frame {frame_type:#x} has {content!r}")
        return json.loads(content)

    def send_request(self, request: dict[str, Any]) -> Any:
        message = {"type": "request", "request_id": 1, "request": {**request, "stream_id": 1}}
        return self.exchange_message(message)

    def execute_statement(self, sql: str) -> SqlResponse:
        message = self.send_request({"type": "execute", "stmt": {"sql": sql}})
        if message["type"] == "response_error":
            code = message["error"]["code"]
            return SqlResponse(classify_error(code), 0, code, [])
        rows = list(map(decode_row, message["response"]["result"]["rows"]))
        return SqlResponse(Outcome.SUCCEEDED, 200, "", [rows])
