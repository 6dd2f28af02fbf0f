"""The transactions of a connection: when they begin, and which requests can commit them."""

import contextlib
from collections.abc import Iterable, Iterator

from .batches import (
    CLOSE_SQL_REQUEST,
    STORED_SQL_ID,
    decode_batch,
    encode_batch,
    encode_sql,
    split_batches,
)
from .errors import OperationalError, ProgrammingError, create_error
from .results import Result
from .statements import StatementKind, classify_statement
from .stream import Stream
from .values import JsonObject, Parameters, encode_arguments, encode_json

#: The kinds that fail or have no effect inside a transaction.
_NON_TRANSACTIONAL_KINDS = {
    StatementKind.BEGIN,
    StatementKind.FOREIGN_KEYS,
    StatementKind.MAINTENANCE,
}
_KINDS_WITH_IMPLICIT_BEGIN = {
    StatementKind.QUERY,
    StatementKind.INSERT,
    StatementKind.UPDATE_OR_DELETE,
    StatementKind.SAVEPOINT,
    StatementKind.OTHER,
}
_KINDS_WITHOUT_WRITE = {
    StatementKind.BEGIN,
    StatementKind.SAVEPOINT,
    StatementKind.PRAGMA,
    StatementKind.FOREIGN_KEYS,
}
#: The kinds that may leave a pragma or a temporary object on the server.
_STATEFUL_KINDS = {StatementKind.PRAGMA, StatementKind.MAINTENANCE, StatementKind.OTHER}


class Session:
    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        #: The statement that begins an implicit transaction, or `None` in autocommit mode.
        self.implicit_begin_sql: str | None = None
        self.may_have_server_state = False
        self._clear_transaction()

    def _clear_transaction(self) -> None:
        #: Whether the application has a transaction. It outlasts the server's, if that is lost.
        self.in_transaction = False
        #: The BEGIN that is sent with the transaction's first statement.
        self._pending_begin_sql: str | None = None
        self._is_implicit = False
        self._has_only_queries = True
        #: Whether SAVEPOINT or a script has begun the transaction, so that RELEASE can commit it.
        self._can_release_commit = False

    def detach_after_fork(self) -> None:
        self.stream.detach_after_fork(has_state=self.may_have_server_state)

    def begin(self, begin_sql: str) -> None:
        self._end_implicit_queries()
        if self.in_transaction:
            raise OperationalError("cannot start a transaction within a transaction")
        self._clear_transaction()
        self.in_transaction, self._pending_begin_sql = True, begin_sql

    def commit(self, sql: str = "COMMIT") -> None:
        """Ends the transaction in any case: one that cannot commit is rolled back."""
        try:
            if self._prepare_request() is None and self.in_transaction:
                self._send_commit([], [encode_sql(sql)], can_commit=not self._has_only_queries)
        finally:
            self.rollback()

    def rollback(self) -> None:
        """Cannot fail, because the stream of a transaction that it does not reach is reset."""
        self.detach_after_fork()
        self._clear_transaction()
        self.stream.rollback()

    def execute(self, sql: str, parameters: Parameters) -> Result:
        kind = classify_statement(sql)
        statement = {"sql": sql, **encode_arguments(sql, parameters)}
        if kind is StatementKind.EMPTY:
            return Result()
        if self.in_transaction and kind in (StatementKind.COMMIT, StatementKind.ROLLBACK):
            if classify_statement(sql.partition(";")[2]) is not StatementKind.EMPTY:
                raise ProgrammingError("execute() takes one statement; use executescript()")
            self.commit(sql) if kind is StatementKind.COMMIT else self.rollback()
            return Result()
        if kind in _NON_TRANSACTIONAL_KINDS:
            self._end_implicit_queries()
        if kind is StatementKind.QUERY:
            self._begin_implicitly(kind)
            begin_sql = self._prepare_request()
            with self._track_transaction():
                return self.stream.run_query(statement, begin_sql)
        encoded_statement = encode_json(statement)
        self._begin_implicitly(kind)
        self.may_have_server_state |= kind in _STATEFUL_KINDS
        return Result.from_json(self._run_statements([], [encoded_statement], kind)[0])

    def execute_many(self, sql: str, parameter_sets: Iterable[Parameters]) -> int:
        """Returns the number of changed rows. In autocommit mode, all or none are committed."""
        kind = classify_statement(sql)
        if kind not in (StatementKind.INSERT, StatementKind.UPDATE_OR_DELETE):
            raise ProgrammingError("executemany() takes an INSERT, UPDATE, DELETE or REPLACE")
        store_sql = encode_json({"type": "store_sql", "sql_id": STORED_SQL_ID, "sql": sql})
        row_count, has_own_transaction = 0, False
        try:
            for statements, is_last in split_batches(sql, parameter_sets):
                self._begin_implicitly(kind)
                if not self.in_transaction:
                    self.begin("BEGIN IMMEDIATE")
                    has_own_transaction = True
                if has_own_transaction and is_last:
                    statements.append(encode_sql("COMMIT"))
                    results = self._send_commit([store_sql], statements, can_commit=True)
                else:
                    results = self._run_statements([store_sql], statements, kind)
                row_count += sum(result["affected_row_count"] for result in results)
        finally:
            if has_own_transaction:
                self.rollback()
        return row_count

    def execute_script(self, sql: str) -> None:
        """Runs `sql` as it is written, inside the transaction if there is one."""
        if classify_statement(sql) in _NON_TRANSACTIONAL_KINDS:
            self._end_implicit_queries()
        if self._prepare_request() is not None:
            self._run_statements([], [], StatementKind.OTHER)
        self.may_have_server_state = True
        self._is_implicit, self._has_only_queries, self._can_release_commit = False, False, True
        request = encode_json({"sql": sql, "type": "sequence"})
        with self._track_transaction():
            (result,) = self.stream.run_pipeline([request], can_commit=True)
            if result["type"] == "error":
                raise create_error(result["error"])

    def _begin_implicitly(self, kind: StatementKind) -> None:
        if self.in_transaction or self.implicit_begin_sql is None:
            return
        if kind in _KINDS_WITH_IMPLICIT_BEGIN:
            self.begin(self.implicit_begin_sql)
            self._is_implicit = True

    def _end_implicit_queries(self) -> None:
        """In `sqlite3` queries begin no transaction, so programs follow them with BEGIN or VACUUM."""
        if self._is_implicit and self._has_only_queries:
            self.rollback()

    def _prepare_request(self) -> str | None:
        """Returns the BEGIN that must precede the next statement."""
        self.stream.finish_response()
        if self.in_transaction and not (self.stream.has_transaction or self._pending_begin_sql):
            message = "an earlier error has aborted the transaction; roll it back and run it again"
            raise OperationalError(message, "TRANSACTION_ABORTED")
        return self._pending_begin_sql

    @contextlib.contextmanager
    def _track_transaction(self) -> Iterator[None]:
        """A transaction that ends with an error stays aborted, so that its rest cannot commit."""
        try:
            yield
            if not self.stream.has_transaction:
                self._clear_transaction()
        finally:
            if self.stream.has_transaction:
                self.in_transaction, self._pending_begin_sql = True, None

    def _run_statements(
        self, store_requests: list[bytes], statements: list[bytes], kind: StatementKind
    ) -> list[JsonObject]:
        if self.in_transaction:
            can_commit = kind is StatementKind.RELEASE and self._can_release_commit
        else:
            can_commit = kind not in _KINDS_WITHOUT_WRITE
            self._clear_transaction()
            self._can_release_commit = kind is StatementKind.SAVEPOINT
        self._has_only_queries &= kind in _KINDS_WITHOUT_WRITE
        with self._track_transaction():
            return self._send_batch(store_requests, statements, can_commit, rolls_back=False)

    def _send_commit(
        self, store_requests: list[bytes], statements: list[bytes], *, can_commit: bool
    ) -> list[JsonObject]:
        """The last of `statements` is a COMMIT."""
        try:
            return self._send_batch(store_requests, statements, can_commit, rolls_back=True)
        except OperationalError:
            # The queries have had their results, and there is nothing to lose.
            if can_commit:
                raise
            return []

    def _send_batch(
        self,
        store_requests: list[bytes],
        statements: list[bytes],
        can_commit: bool,
        *,
        rolls_back: bool,
    ) -> list[JsonObject]:
        begin_sql = self._prepare_request()
        had_transaction = self.stream.has_transaction
        prefix = [] if begin_sql is None else [encode_sql(begin_sql)]
        requests = [*store_requests, encode_batch(prefix + statements, rolls_back=rolls_back)]
        requests += [CLOSE_SQL_REQUEST] * len(store_requests)
        responses = self.stream.run_pipeline(requests, can_commit=can_commit)
        results, error = decode_batch(responses[len(store_requests)])
        if error is None:
            return results[len(prefix) :]
        if results:
            self._pending_begin_sql = None
        elif self.stream.has_transaction and not had_transaction:
            # A failed BEGIN has left an aborted transaction, which the application does not know.
            self.stream.reset()
        raise error
