"""The nodes that this process knows, each with a pool of HTTP connections."""

import contextlib
import enum
import functools
import http.client
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.util import wait_for_read, wait_for_write

from .errors import InterfaceError

_MAX_IDLE_CONNECTION_COUNT = 64
#: While a request waits, its node is probed at this interval.
_PROBE_INTERVAL_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 1.5
_UNREACHABLE_SECONDS = 5.0
#: The connect timeout also applies to each write of this size.
_SEND_CHUNK_BYTES = 64 << 10

#: Its attribute `watch` is the `_Watch` of the current thread's request, until that takes it.
_current_request = threading.local()


class Health(enum.Enum):
    READY = enum.auto()
    FROZEN = enum.auto()
    #: It answers, but reaches neither the store nor its peers.
    ISOLATED = enum.auto()
    #: It may be draining, and then finishes its requests although it refuses connections.
    UNKNOWN = enum.auto()


@dataclass
class _Watch:
    deadline: float
    has_node_failed: Callable[[], bool] | None

    def wait_until(self, is_ready: Callable[[float], bool]) -> None:
        """Raises `TimeoutError` once the node has failed, but not if it is only slow."""
        while not is_ready(_PROBE_INTERVAL_SECONDS):
            has_failed = self.has_node_failed is not None and self.has_node_failed()
            if time.monotonic() > self.deadline or (has_failed and not is_ready(0)):
                raise TimeoutError


def _wait_for_response(
    sock: socket.socket, response: http.client.HTTPResponse, timeout: float
) -> bool:
    """A socket is also readable for the session tickets that follow a TLS handshake."""
    socket_timeout = sock.gettimeout()
    while wait_for_read(sock, timeout):
        sock.setblocking(False)
        try:
            with contextlib.suppress(ssl.SSLWantReadError):
                response.fp.peek(1)
                return True
        finally:
            sock.settimeout(socket_timeout)
    return False


class _WatchedHttpConnection(HTTPConnection):
    _unsent_parts: list[bytes] | None = None
    _watch: _Watch | None = None

    def connect(self) -> None:
        """Reports any failure as a `ConnectTimeoutError`, which proves that nothing was sent."""
        try:
            super().connect()
        except TimeoutError as error:
            raise urllib3.exceptions.ConnectTimeoutError("the TLS handshake timed out") from error
        except OSError as error:
            raise urllib3.exceptions.NewConnectionError(self, str(error)) from error

    def request(self, *arguments: Any, **options: Any) -> None:
        """Sends the headers and the body in one write, which wakes the server only once."""
        self._watch = vars(_current_request).pop("watch", None)
        parts = self._unsent_parts = []
        try:
            super().request(*arguments, **options)
        finally:
            self._unsent_parts = None
        data = memoryview(b"".join(parts))
        self.send(data[:_SEND_CHUNK_BYTES])
        data = data[_SEND_CHUNK_BYTES:]
        while data:
            if self._watch is not None:
                self._watch.wait_until(functools.partial(wait_for_write, self.sock))
            data = data[self.sock.send(data[:_SEND_CHUNK_BYTES]) :]

    def send(self, data: Any) -> None:
        if self._unsent_parts is None:
            super().send(data)
        else:
            self._unsent_parts.append(data)

    def response_class(  # type: ignore[override]
        self, sock: socket.socket, *arguments: Any, **options: Any
    ) -> http.client.HTTPResponse:
        """Returns once the response has begun."""
        response = http.client.HTTPResponse(sock, *arguments, **options)
        watch, self._watch = self._watch, None
        try:
            if watch is not None and watch.has_node_failed is not None:
                watch.wait_until(functools.partial(_wait_for_response, sock, response))
        except BaseException:
            response.close()
            raise
        return response


class _WatchedHttpsConnection(_WatchedHttpConnection, HTTPSConnection):
    pass


def split_url(url: str) -> tuple[str, str]:
    """Returns the origin of `url`, and its path with a trailing slash."""
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
    except ValueError:
        is_valid = False
    # The message omits the URL, which may contain a token.
    if not is_valid or parts.query or parts.fragment or "@" in parts.netloc:
        raise InterfaceError(
            "url must have the form http://HOST:PORT/db/NAME/ or https://..., without a query or"
            " credentials; pass the token as auth_token"
        )
    return f"{parts.scheme}://{parts.netloc}", parts.path.rstrip("/") + "/"


def start_thread(target: Callable[[], None]) -> None:
    # It fails while the interpreter shuts down, when no result is needed.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=target, name="flotilla-probe", daemon=True).start()


@functools.cache
def _get_default_ssl_context() -> ssl.SSLContext:
    return ssl.create_default_context()


class Node:
    """A node or a load balancer at `origin`, such as `http://host:8080`."""

    def __init__(self, origin: str, ssl_context: ssl.SSLContext | None) -> None:
        self.origin = origin
        self.ssl_context = ssl_context
        self.reset_state()

    def reset_state(self) -> None:
        options: dict[str, Any] = {"maxsize": _MAX_IDLE_CONNECTION_COUNT, "retries": False}
        connection_class = _WatchedHttpConnection
        if self.origin.startswith("https:"):
            options["ssl_context"] = self.ssl_context or _get_default_ssl_context()
            connection_class = _WatchedHttpsConnection
        self._pool = urllib3.connection_from_url(self.origin, **options)
        self._pool.ConnectionCls = connection_class
        #: `None` before the first request or probe.
        self.is_reachable: bool | None = None
        self._next_probe_time = 0.0

    def post(
        self,
        path: str,
        body: bytes,
        headers: dict[str, str],
        timeout: urllib3.Timeout,
        has_failed: Callable[[], bool] | None = None,
    ) -> urllib3.BaseHTTPResponse:
        """Returns once the headers have arrived. It times out early once `has_failed` is true."""
        _current_request.watch = _Watch(time.monotonic() + (timeout.read_timeout or 0), has_failed)
        try:
            response = self._pool.urlopen(
                "POST", path, body, headers, redirect=False, timeout=timeout, preload_content=False
            )
        finally:
            _current_request.watch = None
        self.is_reachable = True
        return response

    def mark_unreachable(self) -> None:
        self.is_reachable = False
        self._next_probe_time = time.monotonic() + _UNREACHABLE_SECONDS

    def check_reachability(self) -> bool:
        """Returns the last known state. The probe runs in a thread, so it delays no request."""
        if not self.is_reachable and time.monotonic() >= self._next_probe_time:
            self._next_probe_time = time.monotonic() + _UNREACHABLE_SECONDS
            start_thread(self.probe)
        return bool(self.is_reachable)

    def _send_probe(self, path: str) -> urllib3.BaseHTTPResponse:
        timeout = urllib3.Timeout(total=_PROBE_TIMEOUT_SECONDS)
        return self._pool.urlopen("GET", path, redirect=False, timeout=timeout)

    def probe(self) -> None:
        """Sends no token: from the client's network, a node's address may be another service's."""
        try:
            is_node = self._send_probe("/version").data.startswith(b"flotilla ")
            self.is_reachable = is_node and self.fetch_health() is not Health.ISOLATED
        except urllib3.exceptions.HTTPError:
            self.mark_unreachable()

    def fetch_health(self) -> Health:
        try:
            response = self._send_probe("/health")
        except urllib3.exceptions.NewConnectionError:
            return Health.UNKNOWN
        except urllib3.exceptions.HTTPError as error:
            is_timeout = isinstance(error, urllib3.exceptions.TimeoutError)
            return Health.FROZEN if is_timeout else Health.UNKNOWN
        if b"NOT_READY" in response.data and b"draining" not in response.data:
            return Health.ISOLATED
        return Health.READY if response.status == 200 else Health.UNKNOWN


_nodes: dict[tuple[str, ssl.SSLContext | None], Node] = {}


def get_node(origin: str, ssl_context: ssl.SSLContext | None) -> Node:
    key = (origin, ssl_context)
    return _nodes.get(key) or _nodes.setdefault(key, Node(origin, ssl_context))


def _reset_nodes() -> None:
    """A forked process that shared its parent's sockets would read the parent's responses."""
    for node in _nodes.values():
        node.reset_state()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_nodes)
