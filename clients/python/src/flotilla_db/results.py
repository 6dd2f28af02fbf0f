"""The result of a statement, and the incremental reader of a response of `/v3/cursor`."""

import contextlib
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import IO

import urllib3

from .entries import parse_entries
from .errors import DatabaseError, OperationalError, create_error
from .read_log import MAX_SIZE_BYTES as MAX_TRANSCRIPT_BYTES
from .routing import Response
from .values import JsonObject, Row, decode_row

_CHUNK_BYTES = 64 << 10
_MAX_SPOOL_MEMORY_BYTES = 4 << 20


class CursorBody:
    """The lines of a response. `on_failure` is called if its connection breaks."""

    def __init__(self, response: Response, on_failure: Callable[[], None]) -> None:
        self._content = response.body or b""
        self._offset = 0
        self._http_response = response.http_response if response.body is None else None
        self._spool: IO[bytes] | None = None
        self._on_failure = on_failure
        self._failure_cause: object = "it ended early"
        self.is_abandoned = False
        #: Set outside a transaction. The server would otherwise keep the query until the next one.
        self.disconnects_at_close = False
        #: The chunks so far, or none once they are too large for a `ReadLog`.
        self.transcript: list[bytes] = []
        self._received_bytes = 0
        self._record_chunk(self._content)

    def read_entries(self) -> list[JsonObject]:
        """Returns at least one entry."""
        parts = []
        while True:
            end = self._content.rfind(b"\n", self._offset, self._offset + _CHUNK_BYTES)
            if end < 0:
                end = self._content.find(b"\n", self._offset)
            if end >= 0:
                break
            parts.append(self._content[self._offset :])
            self._content, self._offset = self._read_chunk(), 0
            if not self._content:
                self.close()
                raise OperationalError(f"the result is incomplete: {self._failure_cause}")
        parts.append(self._content[self._offset : end])
        self._offset = end + 1
        return parse_entries(b"".join(parts))

    def release_stream(self, *, can_interrupt: bool) -> None:
        """Reads the rest of the response into a temporary file, so that another request can run."""
        is_interrupted, self.disconnects_at_close = self.disconnects_at_close, False
        try:
            if not self.is_abandoned and self._http_response is not None:
                self._spool_response()
            if can_interrupt or is_interrupted:
                self._disconnect()
            while self._receive_chunk():
                pass
        except BaseException as error:
            self._fail(error)
            raise

    def close(self) -> None:
        """Discards the remaining entries. It takes no lock, so a finalizer can call it."""
        self.is_abandoned, self._content = True, b""
        if self.disconnects_at_close and self._http_response is not None:
            self._http_response.close()
        if self._spool is not None:
            # It flushes its buffer, which a full disk refuses.
            with contextlib.suppress(OSError):
                self._spool.close()
            self._spool = None

    def _spool_response(self) -> None:
        """An error of the file fails only this cursor, and not the statement that follows it."""
        spool = self._spool = tempfile.SpooledTemporaryFile(_MAX_SPOOL_MEMORY_BYTES)  # noqa: SIM115
        try:
            while (chunk := self._receive_chunk()) and not self.is_abandoned:
                spool.write(chunk)
            if not self.is_abandoned:
                spool.seek(0)
        except OSError as error:
            self._failure_cause = f"its temporary file failed: {error}"
            self.close()

    def _fail(self, cause: BaseException) -> None:
        self._failure_cause = cause
        self._on_failure()
        self._disconnect()
        if not isinstance(cause, urllib3.exceptions.HTTPError):
            self.close()

    def _record_chunk(self, chunk: bytes) -> None:
        self._received_bytes += len(chunk)
        if self._received_bytes <= MAX_TRANSCRIPT_BYTES:
            self.transcript.append(chunk)
        else:
            self.transcript.clear()

    def _read_chunk(self) -> bytes:
        if self.is_abandoned:
            return b""
        return self._receive_chunk() if self._spool is None else self._spool.read(_CHUNK_BYTES)

    def _receive_chunk(self) -> bytes:
        if self._http_response is None:
            return b""
        try:
            chunk = self._http_response.read1(_CHUNK_BYTES)
        except BaseException as error:
            self._fail(error)
            if isinstance(error, urllib3.exceptions.HTTPError):
                return b""
            raise
        self._record_chunk(chunk)
        if not chunk:
            self._http_response.release_conn()
            self._http_response = None
        return chunk

    def _disconnect(self) -> None:
        if self._http_response is not None:
            self._http_response.close()
            self._http_response.release_conn()
            self._http_response = None


@dataclass
class Result:
    columns: list[JsonObject] = field(default_factory=list)
    #: The decoded rows that have not been fetched.
    rows: deque[Row] = field(default_factory=deque)
    affected_row_count: int = 0
    last_insert_rowid: int | None = None
    #: The source of further rows.
    body: CursorBody | None = None
    error: DatabaseError | None = None
    #: That of the body, which it outlasts.
    transcript: list[bytes] = field(default_factory=list)

    @classmethod
    def from_json(cls, fields: JsonObject) -> "Result":
        rowid = fields["last_insert_rowid"]
        rows = deque(map(decode_row, fields["rows"]))
        return cls(fields["cols"], rows, fields["affected_row_count"], rowid and int(rowid))

    def add_entries(self, entries: Iterator[JsonObject] | list[JsonObject]) -> None:
        """Applies the entries of one step of a cursor."""
        for entry in entries:
            entry_type = entry["type"]
            if entry_type == "rows":
                self.rows += entry["rows"]
            elif entry_type == "step_begin":
                self.columns = entry["cols"]
            elif entry_type in ("step_end", "step_error", "error"):
                self.error = create_error(entry["error"]) if "error" in entry else None
                if self.body is not None:
                    # Only the end of the HTTP body remains, after which its socket is reusable.
                    self.body.disconnects_at_close = False
                    self.body.close()
                    self.body.release_stream(can_interrupt=False)
                self.body = None
                return

    def load_rows(self) -> bool:
        """Returns whether `rows` has a row. Raises the statement's error after its last row."""
        try:
            while not self.rows and self.body is not None:
                self.add_entries(self.body.read_entries())
        except BaseException:
            # Another call would continue behind the entries that the exception has lost.
            self.close()
            raise
        if not self.rows and self.error is not None:
            raise self.error
        return bool(self.rows)

    def close(self) -> None:
        if self.body is not None:
            self.body.close()

    __del__ = close
