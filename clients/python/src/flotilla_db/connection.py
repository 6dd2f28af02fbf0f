"""The connection object of PEP 249."""

import contextlib
import math
import ssl
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from types import TracebackType
from typing import Self

from . import errors
from .attributes import UnsupportedAttribute
from .cursor import Cursor
from .routing import Router
from .session import Session
from .stream import Stream
from .values import Converter, Parameters

_TRANSACTION_MODES = ("DEFERRED", "IMMEDIATE", "EXCLUSIVE")


def _build_begin_sql(mode: str) -> str:
    if not isinstance(mode, str) or mode.upper() not in ("", *_TRANSACTION_MODES):
        raise ValueError(f"the transaction mode must be one of {_TRANSACTION_MODES}, not {mode!r}")
    return f"BEGIN {mode.upper()}".rstrip()


class Connection:
    """One stream of the database at `url`. The first statement opens it.

    Args:
        url: `http://HOST:PORT/db/NAME/`, or the same with `https`.
        auth_token: A token of the database, or the admin token.
        isolation_level: The mode of the BEGIN that precedes the first statement of each
            transaction. With `None`, statements outside an explicit transaction commit at once.
        timeout: The seconds for one request, including its repetitions.
        fallback_urls: Other nodes of the cluster, for the case that `url` fails.
        direct_routing: Whether requests go straight to the database's owner if it is reachable.
        ssl_context: Replaces the system's certificate authorities and TLS settings.
        converters: Functions that convert the values of result columns, by the first word of the
            column's declared type in lower case.
        check_same_thread: Has no effect, since any thread may use a connection.
        cached_statements: Has no effect, since the server caches compiled statements.
    """

    # As in `sqlite3`, the assignment of any other attribute fails.
    __slots__ = ("__weakref__", "_is_closed", "_isolation_level", "_lock", "_session", "converters")

    autocommit = UnsupportedAttribute("set isolation_level = None for autocommit mode")
    row_factory = UnsupportedAttribute("rows are tuples, whose columns cursor.description names")
    text_factory = UnsupportedAttribute("select CAST(... AS BLOB) to get the bytes of a text")

    Warning = errors.Warning
    Error = errors.Error
    InterfaceError = errors.InterfaceError
    DatabaseError = errors.DatabaseError
    DataError = errors.DataError
    OperationalError = errors.OperationalError
    IntegrityError = errors.IntegrityError
    InternalError = errors.InternalError
    ProgrammingError = errors.ProgrammingError
    NotSupportedError = errors.NotSupportedError

    def __init__(
        self,
        url: str,
        auth_token: str | None = None,
        *,
        isolation_level: str | None = "DEFERRED",
        timeout: float = 60.0,
        fallback_urls: Sequence[str] = (),
        direct_routing: bool = True,
        ssl_context: ssl.SSLContext | None = None,
        converters: Mapping[str, Converter] | None = None,
        check_same_thread: bool = False,
        cached_statements: int = 0,
    ) -> None:
        if not 0 < timeout < math.inf:
            raise errors.InterfaceError(f"timeout must be positive and finite, not {timeout}")
        router = Router(url, auth_token, fallback_urls, direct_routing, ssl_context)
        self.converters = dict(converters or {})
        self._session = Session(Stream(router, float(timeout)))
        self._lock = threading.RLock()
        self._is_closed = False
        self.isolation_level = isolation_level

    @property
    def closed(self) -> bool:
        """Also true once the server has lost the connection's temporary objects or its database."""
        self._session.detach_after_fork()
        return self._is_closed or self._session.stream.is_broken

    @property
    def in_transaction(self) -> bool:
        return self._session.in_transaction

    @property
    def isolation_level(self) -> str | None:
        """As in `sqlite3`, assigning `None` commits the open transaction."""
        return self._isolation_level

    @isolation_level.setter
    def isolation_level(self, mode: str | None) -> None:
        begin_sql = None if mode is None else _build_begin_sql(mode)
        if mode is None and self.in_transaction:
            self.commit()
        self._isolation_level, self._session.implicit_begin_sql = mode, begin_sql

    def cursor(self) -> Cursor:
        self._check_open()
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Cursor:
        return self.cursor().executemany(sql, parameter_sets)

    def executescript(self, sql: str) -> Cursor:
        return self.cursor().executescript(sql)

    def begin(self, mode: str = "DEFERRED") -> None:
        """Begins a transaction without a request: BEGIN is sent with the next statement."""
        with self._lock_session() as session:
            session.begin(_build_begin_sql(mode))

    def acquire_write_lock(self) -> None:
        """Takes the lock now, or with the next statement. It has no effect in autocommit mode."""
        with self._lock_session() as session:
            session.acquire_write_lock()

    def commit(self) -> None:
        """Commits exactly once. After an error other than `OutcomeUnknownError`, it has not."""
        with self._lock_session() as session:
            session.commit()

    def rollback(self) -> None:
        """Succeeds even if the server is unreachable."""
        if self._is_closed:
            self._check_open()
        with self._lock:
            self._session.rollback()

    def close(self) -> None:
        """Rolls back the open transaction."""
        with self._lock:
            if not self._is_closed:
                self._is_closed = True
                self._session.stream.close(has_state=self._session.may_have_server_state)

    def __enter__(self) -> Self:
        self._check_open()
        return self

    def __exit__(
        self,
        error_class: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        """Commits, or rolls back after an exception. As in `sqlite3`, the connection stays open."""
        self.commit() if error is None else self.rollback()

    def __del__(self) -> None:
        # Other writers would wait for the timeout of the transaction.
        if not getattr(self, "_is_closed", True) and self._session.in_transaction:
            with contextlib.suppress(Exception):
                self._session.stream.close(has_state=False, is_finalizer=True)

    def _check_open(self) -> None:
        if self.closed:
            raise errors.ProgrammingError("Cannot operate on a closed database.")

    @contextlib.contextmanager
    def _lock_session(self) -> Iterator[Session]:
        with self._lock:
            self._check_open()
            yield self._session
