"""A Hrana stream: its baton, the state of its transaction, and the repetition of its requests."""

import contextlib
import itertools
import json
import math
import os
import random
import secrets
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from .batches import encode_sql, encode_steps
from .errors import DatabaseError, OperationalError, OutcomeUnknownError, create_error
from .results import CursorBody, Result
from .routing import AttemptError, Response, Router
from .values import JsonObject, encode_json

_T = TypeVar("_T")

#: The server keeps the response of a key for 300 s. A later repetition could commit again.
_MAX_REPETITION_SECONDS = 240.0
#: An attempt with a key is repeated after this time. The limit doubles with each attempt.
_FIRST_ATTEMPT_TIMEOUT_SECONDS = 15.0
_MAX_BACKOFF_SECONDS = 0.5
#: Bounds the repetitions of a query, which may be the cause of the failures.
_MAX_LOST_ATTEMPT_COUNT = 3
_ROLLBACK_TIMEOUT_SECONDS = 10.0
_CLOSE_TIMEOUT_SECONDS = 2.0
#: Before a baton, even a used one, it rolls back the stream and keeps the stream's pragmas.
_RESET_PREFIX = "~"
#: The server adds this to the baton of a transaction whose request it has refused.
_ABORT_PREFIX = "!"
_CLOSE_REQUESTS = b'"requests":[{"type":"close"}]'
_ROLLBACK_REQUEST = b'{"type":"execute","stmt":{"sql":"ROLLBACK"}}'


class Stream:
    def __init__(self, router: Router, timeout: float) -> None:
        self._router = router
        self._timeout = timeout
        self._baton: str | None = None
        self._open_body: CursorBody | None = None
        self._process_id = os.getpid()
        #: Whether the server has an open or aborted transaction that the next request continues.
        self.has_transaction = False
        #: Set once pragmas or temporary objects are lost. No request may follow.
        self.is_broken = False

    @property
    def needs_reset(self) -> bool:
        return self._baton is not None and self._baton.startswith(_RESET_PREFIX)

    def detach_after_fork(self, *, has_state: bool) -> None:
        """Leaves the stream to the parent process, whose transaction a child could otherwise end."""
        if self._process_id != os.getpid():
            self.is_broken |= has_state or self.has_transaction
            self._process_id, self._baton, self.has_transaction = os.getpid(), None, False
            self._open_body = None

    def reset(self) -> None:
        """Gives up the transaction. The server rolls it back at the next request."""
        self.has_transaction = False
        if self._baton is not None:
            self._baton = _RESET_PREFIX + self._baton.lstrip(_RESET_PREFIX + _ABORT_PREFIX)

    def finish_response(self, *, keeps_transaction: bool = True) -> None:
        """Receives the rest of an open cursor. If that fails, the transaction is lost."""
        body, self._open_body = self._open_body, None
        if body is not None:
            body.release_stream(can_interrupt=not (self.has_transaction and keeps_transaction))

    def rollback(self) -> None:
        try:
            self.finish_response(keeps_transaction=False)
            if self.has_transaction:
                with contextlib.suppress(DatabaseError):
                    self.run_pipeline([_ROLLBACK_REQUEST], timeout=_ROLLBACK_TIMEOUT_SECONDS)
        finally:
            if self.has_transaction:
                self.reset()
        if self.needs_reset and not self.is_broken:
            # Frees the write lock now.
            with contextlib.suppress(DatabaseError):
                self.run_pipeline([], timeout=_CLOSE_TIMEOUT_SECONDS)

    def run_pipeline(
        self, requests: list[bytes], *, can_commit: bool = False, timeout: float = math.inf
    ) -> list[JsonObject]:
        """Returns the result of each of the encoded `requests`."""
        fields = b'"requests":[%b]' % b",".join([*requests, b'{"type":"get_autocommit"}'])
        return self._run("v3/pipeline", fields, self._decode_pipeline, can_commit, timeout)

    def run_query(self, statement: bytes, begin_sql: str | None) -> Result:
        """Returns once the first row is known. `statement` must not write."""
        prefix = [] if begin_sql is None else [encode_sql(begin_sql)]

        def decode_response(response: Response) -> Result:
            return self._decode_cursor(response, has_begin=begin_sql is not None)

        fields = b'"batch":{"steps":[%b]}' % b",".join(encode_steps([*prefix, statement]))
        result = self._run("v3/cursor", fields, decode_response)
        result.load_rows()
        return result

    def close(self, *, has_state: bool, is_finalizer: bool = False) -> None:
        """Frees the stream on the server. After a failure, the server's timeouts do that."""
        if self._process_id != os.getpid():
            return
        if self._open_body is not None and not is_finalizer:
            self._open_body.close()
            self._open_body.release_stream(can_interrupt=True)
        if self._baton is not None and (has_state or self.has_transaction or self.needs_reset):
            body, self._baton = self._build_body(_CLOSE_REQUESTS), None
            with contextlib.suppress(AttemptError):
                if is_finalizer:
                    self._router.post_unpooled("v3/pipeline", body, _CLOSE_TIMEOUT_SECONDS)
                else:
                    self._router.post("v3/pipeline", body, None, _CLOSE_TIMEOUT_SECONDS)

    def _build_body(self, fields: bytes) -> bytes:
        return b'{"baton":%b,%b}' % (encode_json(self._baton), fields)

    def _run(
        self,
        endpoint: str,
        fields: bytes,
        decode: Callable[[Response], _T],
        can_commit: bool = False,
        timeout: float = math.inf,
    ) -> _T:
        """Resets the stream if the request fails as a whole, and may have changed the stream."""
        post = self._post_commit if can_commit else self._post_without_commit
        can_restart = not self.has_transaction
        while True:
            response = None
            try:
                response = post(endpoint, self._build_body(fields), min(timeout, self._timeout))
                return decode(response)
            except BaseException as error:
                code = error.code if isinstance(error, DatabaseError) else None
                self.is_broken |= code == "BATON_INVALID"
                if self.has_transaction or response or code in (None, "OUTCOME_UNKNOWN"):
                    self.reset()
                if isinstance(error, OutcomeUnknownError) and not can_commit:
                    raise OperationalError(f"the request was lost: {error}") from error
                # An attempt that committed nothing has used the baton.
                if not (can_restart and code == "BATON_REUSED"):
                    raise
                can_restart = False

    def _wait_for_attempts(self, timeout: float) -> Iterator[float]:
        """Yields the remaining seconds before each attempt."""
        start_time, start_wall_time = time.monotonic(), time.time()
        remaining_seconds, backoff_seconds = timeout, 0.005
        while remaining_seconds > 0:
            yield remaining_seconds
            time.sleep(random.uniform(0, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
            # The monotonic clock stops while the machine is suspended.
            elapsed_seconds = max(time.monotonic() - start_time, time.time() - start_wall_time)
            remaining_seconds = timeout - elapsed_seconds

    def _post_commit(self, endpoint: str, body: bytes, timeout: float) -> Response:
        """Repeats the request with one key until its outcome is known."""
        key = secrets.token_hex(16)
        attempt_timeout = _FIRST_ATTEMPT_TIMEOUT_SECONDS
        may_have_committed, refusal_count = False, 0
        for seconds in self._wait_for_attempts(min(timeout, _MAX_REPETITION_SECONDS)):
            try:
                return self._router.post(endpoint, body, key, min(seconds, attempt_timeout))
            except AttemptError as attempt_error:
                failure = attempt_error
            attempt_timeout *= 2
            may_have_committed |= failure.may_have_run
            # A proxy's refusal proves nothing, but a wrong URL must not take the whole timeout.
            refusal_count += failure.may_have_run and 300 <= (failure.status or 0) < 500
            if refusal_count == _MAX_LOST_ATTEMPT_COUNT:
                break
            if failure.may_have_run or failure.status == 503:
                continue
            if not (may_have_committed and failure.status in (None, 408, 429)):
                break
        if may_have_committed:
            message = f"the commit may have taken effect; its last attempt failed: {failure.error}"
            raise OutcomeUnknownError(message, "OUTCOME_UNKNOWN") from failure.__cause__
        raise failure.error from failure.__cause__

    def _post_without_commit(self, endpoint: str, body: bytes, timeout: float) -> Response:
        """Repeats only a request that continues no transaction."""
        lost_attempt_count = 0
        for seconds in self._wait_for_attempts(timeout):
            try:
                return self._router.post(endpoint, body, None, seconds)
            except AttemptError as attempt_error:
                failure = attempt_error
            lost_attempt_count += failure.may_have_run
            is_transient = failure.may_have_run or failure.status == 503
            is_exhausted = lost_attempt_count == _MAX_LOST_ATTEMPT_COUNT
            if self.has_transaction or is_exhausted or not is_transient:
                break
        raise failure.error from failure.__cause__

    def _accept_baton(self, baton: str | None) -> None:
        self._baton = baton or self._baton

    def _decode_pipeline(self, response: Response) -> list[JsonObject]:
        try:
            fields = json.loads(response.body or b"")
            results: list[JsonObject] = fields["results"]
            state, baton = results.pop(), fields["baton"]
            has_failed = state["type"] == "error"
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            raise OutcomeUnknownError(f"the response is not valid Hrana: {error!r}") from error
        self._accept_baton(baton)
        if has_failed:
            if results and results[0]["type"] == "ok":
                raise OutcomeUnknownError(state["error"]["message"], "OUTCOME_UNKNOWN")
            raise self._convert_stream_error(state["error"], baton)
        self.has_transaction = not state["response"]["is_autocommit"]
        return results

    def _decode_cursor(self, response: Response, *, has_begin: bool) -> Result:
        body = self._open_body = CursorBody(response, self.reset)
        entries: list[JsonObject] = []
        # The header, two entries of BEGIN, and one of the query, unless an error comes earlier.
        while len(entries) < (4 if has_begin else 2) and not any("error" in e for e in entries):
            try:
                entries += body.read_entries()
            except ValueError as error:
                raise OperationalError(f"the response is not valid Hrana: {error}") from error
        baton = entries[0]["baton"]
        self._accept_baton(baton)
        for entry in entries[1 : 3 if has_begin else 2]:
            if entry["type"] == "error" or (has_begin and entry["type"] == "step_error"):
                body.close()
                raise self._convert_stream_error(entry["error"], baton)
        self.has_transaction |= has_begin
        body.disconnects_at_close = not self.has_transaction
        result = Result(body=body, transcript=body.transcript)
        result.add_entries(itertools.islice(entries, 3 if has_begin else 1, None))
        return result

    def _convert_stream_error(self, fields: JsonObject, baton: str | None) -> DatabaseError:
        self.is_broken |= baton is None and fields["code"] == "STREAM_EXPIRED"
        return create_error(fields)
