"""Sends one attempt of a request to the database's owner, or else to a configured node."""

import json
import re
import ssl
from collections.abc import Sequence
from dataclasses import dataclass

import urllib3

from .errors import DatabaseError, InterfaceError, OperationalError, create_error
from .nodes import Health, Node, get_node, split_url
from .owners import OwnerTable, Route, get_owner_table, get_route

_CONNECT_TIMEOUT_SECONDS = 3.0
_SERVER_ERROR_CODES = {
    500: ("INTERNAL_ERROR", "STORAGE_ERROR"),
    503: ("NOT_READY", "QUEUE_TIMEOUT", "UNAVAILABLE"),
    504: ("OUTCOME_UNKNOWN",),
    507: ("DISK_FULL",),
}


@dataclass
class AttemptError(Exception):
    """An attempt got no response with status 200."""

    error: DatabaseError
    #: Whether a node has received the request, or may have.
    is_sent: bool = True
    may_have_run: bool = False
    #: The HTTP status, if there was a response.
    status: int | None = None


@dataclass
class Response:
    #: The whole body, or `None` if the server is still producing it.
    body: bytes | None
    http_response: urllib3.BaseHTTPResponse


def _decode_node_error(status: int, body: bytes) -> DatabaseError | None:
    """Returns `None` unless `body` has exactly the form that a node sends with `status`."""
    try:
        fields = json.loads(body)
        code, message = fields["code"], fields["message"]
        has_form = fields == {"code": code, "message": message, "error": message}
        has_code = code in _SERVER_ERROR_CODES.get(status, ()) or 400 <= status < 500
        is_node_error = has_form and has_code and re.fullmatch("[A-Z_]+", code)
    except (ValueError, LookupError, TypeError):
        return None
    return create_error(fields) if is_node_error else None


def _create_status_error(response: urllib3.BaseHTTPResponse, body: bytes) -> AttemptError:
    """A proxy can send any status after a node has run the request."""
    error = _decode_node_error(response.status, body)
    may_have_run = error is None or error.code == "OUTCOME_UNKNOWN"
    error = error or OperationalError(f"HTTP status {response.status}: {body[:200]!r}")
    return AttemptError(error, may_have_run=may_have_run, status=response.status)


class Router:
    def __init__(
        self,
        url: str,
        auth_token: str | None,
        fallback_urls: Sequence[str],
        direct_routing: bool,
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        if isinstance(fallback_urls, str):
            raise InterfaceError("fallback_urls must be a sequence of URLs, not a string")
        origin, self._path = split_url(url)
        origins = [origin, *(split_url(fallback_url)[0] for fallback_url in fallback_urls)]
        self._entry_nodes = [get_node(origin, ssl_context) for origin in origins]
        self._headers = {"Content-Type": "application/json", "User-Agent": "flotilla-db/python"}
        if auth_token is not None:
            token = auth_token.strip()
            if not (token.isascii() and token.isprintable()):
                raise InterfaceError("auth_token must consist of printable ASCII characters")
            self._headers["Authorization"] = f"Bearer {token}"
        self._route = Route()
        self._owner_table: OwnerTable | None = None
        # A host name that selects the database would be lost with the owner's URL.
        if direct_routing and self._path.startswith("/db/"):
            self._route = get_route(self._entry_nodes[0], self._path)
            self._owner_table = get_owner_table(self._entry_nodes[0])

    def post(self, endpoint: str, body: bytes, key: str | None, timeout: float) -> Response:
        """Sends the request to at most one node. Raises `AttemptError` unless it has status 200."""
        headers = self._headers if key is None else self._headers | {"Idempotency-Key": key}
        owner = self._route.owner
        if owner is not None and owner.check_reachability():
            try:
                return self._post_to_node(owner, endpoint, body, headers, timeout)
            except AttemptError as failure:
                self._route.owner = None
                if failure.is_sent:
                    raise
        for node in self._list_fallback_nodes():
            try:
                return self._post_to_node(node, endpoint, body, headers, timeout)
            except AttemptError as failure:
                if failure.is_sent:
                    raise
                connect_failure = failure
        raise connect_failure

    def post_unpooled(self, endpoint: str, body: bytes, timeout: float) -> None:
        """Takes no lock that an interrupted thread may hold, so a finalizer can call it."""
        node = self._route.owner or self._entry_nodes[0]
        node = node if node.is_reachable else self._entry_nodes[0]
        private_node = Node(node.origin, node.ssl_context)
        self._post_to_node(private_node, endpoint, body, self._headers, timeout)

    def _list_fallback_nodes(self) -> list[Node]:
        """Returns the configured nodes, then other known owners, then nodes that failed."""
        nodes = self._entry_nodes + (self._owner_table.list_nodes() if self._owner_table else [])
        if len(nodes) == 1:
            return nodes

        def has_failed(node: Node) -> bool:
            return node.is_reachable is False and not node.check_reachability()

        return sorted(dict.fromkeys(nodes), key=has_failed)

    def _has_failed(self, node: Node) -> bool:
        """Returns whether a request should stop waiting for `node`."""
        health = node.fetch_health()
        if health is not Health.ISOLATED:
            return health is Health.FROZEN
        other_nodes = (other for other in self._list_fallback_nodes() if other is not node)
        return any(other.fetch_health() is Health.READY for other in other_nodes)

    def _post_to_node(
        self, node: Node, endpoint: str, body: bytes, headers: dict[str, str], timeout: float
    ) -> Response:
        connect_timeout = min(timeout, _CONNECT_TIMEOUT_SECONDS)
        # A probe of a load balancer says nothing about the node that has the request.
        is_watched = len(self._entry_nodes) > 1 or node is self._route.owner
        try:
            response = node.post(
                self._path + endpoint,
                body,
                headers,
                urllib3.Timeout(connect=connect_timeout, read=timeout),
                (lambda: self._has_failed(node)) if is_watched else None,
            )
            is_streamed = endpoint == "v3/cursor" and "Content-Length" not in response.headers
            content = None if is_streamed and response.status == 200 else response.read()
        except urllib3.exceptions.HTTPError as error:
            node.mark_unreachable()
            is_sent = not isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            failure = OperationalError(f"the request to {node.origin} failed: {error}")
            raise AttemptError(failure, is_sent=is_sent, may_have_run=is_sent) from error
        if response.status != 200:
            raise _create_status_error(response, content or b"")
        owner_url = response.headers.get("Flotilla-Owner")
        if owner_url is not None and self._owner_table is not None:
            self._route.owner = self._owner_table.find_node(owner_url, self._path, self._headers)
        return Response(content, response)
