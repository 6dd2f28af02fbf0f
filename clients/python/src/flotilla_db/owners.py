"""Decides which of the URLs in `Flotilla-Owner` this process may send requests to."""

import contextlib
import functools
import ipaddress
import time
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import urllib3

from .errors import InterfaceError
from .nodes import Node, get_node, split_url, start_thread
from .values import encode_json

_MAX_ROUTE_COUNT = 100_000
_VERIFICATION_INTERVAL_SECONDS = 30.0
_VERIFICATION_TIMEOUT = urllib3.Timeout(connect=5.0, read=5.0)


@dataclass
class Route:
    owner: Node | None = None


def _is_loopback(origin: str) -> bool:
    host = urlsplit(origin).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class OwnerTable:
    """The owners that are known to be in the cluster of `entry_node`."""

    def __init__(self, entry_node: Node) -> None:
        self._entry_node = entry_node
        self._nodes = {entry_node.origin: entry_node}
        self._next_verification_times: dict[str, float] = {}

    def list_nodes(self) -> list[Node]:
        return list(self._nodes.values())

    def find_node(self, url: str, path: str, headers: dict[str, str]) -> Node | None:
        """Returns `None` until a thread has verified `url` with the database at `path`."""
        node = self._nodes.get(url)
        if node is None and time.monotonic() >= self._next_verification_times.get(url, 0):
            self._next_verification_times[url] = time.monotonic() + _VERIFICATION_INTERVAL_SECONDS
            start_thread(lambda: self._verify_owner(url, path, headers))
        return node

    def _verify_owner(self, url: str, path: str, headers: dict[str, str]) -> None:
        """Behind a tunnel or a NAT, `url` may lead to another cluster, which refuses our baton."""

        def run_request(node: Node, baton: str | None, request_type: str) -> Any:
            body = encode_json({"baton": baton, "requests": [{"type": request_type}]})
            pipeline_path = path + "v3/pipeline"
            return node.post(pipeline_path, body, headers, _VERIFICATION_TIMEOUT).json()

        entry_origin = self._entry_node.origin
        with contextlib.suppress(
            InterfaceError, urllib3.exceptions.HTTPError, ValueError, LookupError, TypeError
        ):
            origin, _ = split_url(url)
            # The token must not lose TLS, nor go to a process on the client's own machine.
            if entry_origin.startswith("https:") and not origin.startswith("https:"):
                return
            if _is_loopback(origin) and not _is_loopback(entry_origin):
                return
            node = get_node(origin, self._entry_node.ssl_context)
            node.probe()
            if node.is_reachable:
                baton = run_request(self._entry_node, None, "get_autocommit")["baton"]
                if baton and run_request(node, baton, "close")["results"][0]["type"] == "ok":
                    self._nodes[url] = node


@functools.cache
def get_owner_table(entry_node: Node) -> OwnerTable:
    return OwnerTable(entry_node)


@functools.lru_cache(maxsize=_MAX_ROUTE_COUNT)
def get_route(entry_node: Node, path: str) -> Route:
    """Connections share routes, since a web application may open one for each of its requests."""
    return Route()
