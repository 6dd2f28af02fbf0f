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
from .read_log import ReadLog, encode_outcomes
from .results import Result
from .statements import (
    StatementKind,
    check_one_statement,
    classify_statement,
    has_with_clause,
    is_deferred_begin,
    parse_boolean_pragma,
    split_script,
)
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
    StatementKind.TRANSACTION_PRAGMA,
    StatementKind.OTHER,
}
_KINDS_WITHOUT_WRITE = {
    StatementKind.BEGIN,
    StatementKind.SAVEPOINT,
    StatementKind.PRAGMA,
    StatementKind.FOREIGN_KEYS,
}
_REPEATABLE_KINDS = _KINDS_WITHOUT_WRITE | {
    StatementKind.RELEASE,
    StatementKind.ROLLBACK_TO,
    StatementKind.TRANSACTION_PRAGMA,
}
#: The kinds that may leave a pragma or a temporary object on the server.
_STATEFUL_KINDS = {
    StatementKind.PRAGMA,
    StatementKind.FOREIGN_KEYS,
    StatementKind.TRANSACTION_PRAGMA,
    StatementKind.MAINTENANCE,
    StatementKind.OTHER,
}
_ROW_CHANGE_KINDS = (StatementKind.INSERT, StatementKind.UPDATE_OR_DELETE)
_BEGIN_IMMEDIATE = "BEGIN IMMEDIATE"
_DATA_VERSION_REQUEST = encode_batch([encode_sql("PRAGMA data_version")])


def _are_rows_equal(*responses: JsonObject) -> bool:
    """Returns whether two batches have succeeded with the same rows."""
    first, second = (encode_outcomes(decode_batch(response)[0]) for response in responses)
    return bool(first) and first == second


class Session:
    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        #: The statement that begins an implicit transaction, or `None` in autocommit mode.
        self.implicit_begin_sql: str | None = None
        self.may_have_server_state = False
        #: An assignment of `foreign_keys`, which the server can keep only after the transaction.
        self._pending_pragma_sql: str | None = None
        self._clear_transaction()

    def _clear_transaction(self) -> None:
        #: Whether the application has a transaction. It outlasts the server's, if that is lost.
        self.in_transaction = False
        #: The BEGIN that is sent with the transaction's first statement.
        self._pending_begin_sql: str | None = None
        self._is_implicit = False
        #: Whether `sqlite3` would not have begun the transaction, or has committed it for a script.
        self._differs_from_sqlite3 = False
        self._has_only_queries = True
        #: Whether SAVEPOINT or a script has begun the transaction, so that RELEASE can commit it.
        self._can_release_commit = False
        #: Whether `sqlite3` would have a transaction too, or `None` if that is unknown.
        self._has_sqlite3_transaction: bool | None = False
        #: Present while the transaction has no write lock, and can be repeated.
        self._read_log: ReadLog | None = None
        #: The code of the statements that follow the loss of the server's transaction.
        self._abort_code = "TRANSACTION_ABORTED"

    def detach_after_fork(self) -> None:
        self.stream.detach_after_fork(has_state=self.may_have_server_state)

    def begin(self, begin_sql: str) -> None:
        self._end_implicit_queries()
        if self.in_transaction:
            raise OperationalError("cannot start a transaction within a transaction")
        self._clear_transaction()
        self.in_transaction, self._pending_begin_sql = True, begin_sql
        self._read_log = ReadLog() if is_deferred_begin(begin_sql) else None

    def acquire_write_lock(self) -> None:
        self._begin_implicitly(StatementKind.QUERY)
        read_log, self._read_log = self._read_log, None
        if read_log is not None and self._prepare_request() is not None:
            self._pending_begin_sql = _BEGIN_IMMEDIATE
        elif read_log is not None:
            self._repeat_reads(read_log, may_be_current=True)

    def commit(self, sql: str = "COMMIT") -> None:
        """Ends the transaction in any case: one that cannot commit is rolled back."""
        try:
            if self.in_transaction and self._prepare_request() is None:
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
            check_one_statement(sql)
            self.commit(sql) if kind is StatementKind.COMMIT else self.rollback()
            return Result()
        if kind in _NON_TRANSACTIONAL_KINDS:
            self._end_implicit_queries()
        encoded_statement = encode_json(statement)
        self._begin_implicitly(kind)
        if kind is StatementKind.QUERY:
            return self._run_query(encoded_statement)
        self.may_have_server_state |= kind in _STATEFUL_KINDS
        if kind is StatementKind.FOREIGN_KEYS and self._must_emulate_foreign_keys():
            check_one_statement(sql)
            self._assign_foreign_keys(sql)
            return Result()
        with self._track_sqlite3_transaction(sql, kind):
            (fields,) = self._run_statements([], [encoded_statement], kind)
        if kind is StatementKind.BEGIN and is_deferred_begin(sql):
            self._read_log = ReadLog()
        return Result.from_json(fields)

    def execute_many(self, sql: str, parameter_sets: Iterable[Parameters]) -> int:
        """Returns the number of changed rows. In autocommit mode, all or none are committed."""
        kind = classify_statement(sql)
        if kind not in _ROW_CHANGE_KINDS:
            raise ProgrammingError("executemany() takes an INSERT, UPDATE, DELETE or REPLACE")
        store_sql = encode_json({"type": "store_sql", "sql_id": STORED_SQL_ID, "sql": sql})
        row_count, has_own_transaction = 0, False
        try:
            for statements, is_last in split_batches(sql, parameter_sets):
                self._begin_implicitly(kind)
                if not self.in_transaction:
                    self.begin(_BEGIN_IMMEDIATE)
                    has_own_transaction = True
                if has_own_transaction and is_last:
                    statements.append(encode_sql("COMMIT"))
                    results = self._send_commit([store_sql], statements, can_commit=True)
                else:
                    with self._track_sqlite3_transaction(sql, kind):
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
        self.may_have_server_state, self._has_sqlite3_transaction = True, False
        self._differs_from_sqlite3 = self.in_transaction
        needs_parts = self._pending_pragma_sql is not None or "foreign_keys" in sql.lower()
        for part in split_script(sql) if self.in_transaction and needs_parts else [sql]:
            # `sqlite3` commits before a script, so its pragmas apply after any statement.
            is_assignment = classify_statement(part) is StatementKind.FOREIGN_KEYS
            if self._differs_from_sqlite3 and is_assignment:
                self._assign_foreign_keys(part)
            else:
                self._run_script(part)

    def _run_script(self, sql: str) -> None:
        if self._prepare_request() is not None:
            self._run_statements([], [], StatementKind.OTHER)
        if not self.in_transaction:
            self._clear_transaction()
        self._has_only_queries, self._can_release_commit, self._read_log = False, True, None
        request = encode_json({"sql": sql, "type": "sequence"})
        with self._track_transaction():
            (result,) = self.stream.run_pipeline([request], can_commit=True)
            if result["type"] == "error":
                raise create_error(result["error"])

    @contextlib.contextmanager
    def _track_sqlite3_transaction(self, sql: str, kind: StatementKind) -> Iterator[None]:
        """`sqlite3` begins one only for a savepoint, or a valid row change without WITH."""
        if self._has_sqlite3_transaction is False and kind is StatementKind.SAVEPOINT:
            self._has_sqlite3_transaction = None
        is_first_change = self._has_sqlite3_transaction is False and kind in _ROW_CHANGE_KINDS
        is_first_change &= self.implicit_begin_sql is not None
        if is_first_change:
            self._has_sqlite3_transaction = not has_with_clause(sql)
        try:
            yield
        except OperationalError:
            # The server does not tell whether the statement has compiled.
            if is_first_change:
                self._has_sqlite3_transaction = None
            raise

    def _must_emulate_foreign_keys(self) -> bool:
        """Returns whether the server would ignore an assignment that `sqlite3` would apply."""
        if self._differs_from_sqlite3 and self._has_sqlite3_transaction is None:
            raise OperationalError(
                "PRAGMA foreign_keys has no effect inside a transaction; commit or roll back first"
            )
        return self._differs_from_sqlite3 and not self._has_sqlite3_transaction

    def _assign_foreign_keys(self, sql: str) -> None:
        """Applies the assignment `sql` to the rest of the transaction, and again after its end."""
        is_enabled = parse_boolean_pragma(sql)
        statement = encode_sql(f"PRAGMA foreign_keys = {'RESUME' if is_enabled else 'SUSPEND'}")
        self._run_statements([], [statement], StatementKind.TRANSACTION_PRAGMA)
        self._pending_pragma_sql = f"PRAGMA foreign_keys = {int(is_enabled)}"

    def _begin_implicitly(self, kind: StatementKind) -> None:
        if self.in_transaction or self.implicit_begin_sql is None:
            return
        if kind in _KINDS_WITH_IMPLICIT_BEGIN:
            self.begin(self.implicit_begin_sql)
            self._is_implicit = self._differs_from_sqlite3 = True

    def _end_implicit_queries(self) -> None:
        """In `sqlite3` queries begin no transaction, so programs follow them with BEGIN or VACUUM."""
        if self._is_implicit and self._has_only_queries:
            self.rollback()

    def _prepare_request(self) -> str | None:
        """Returns the BEGIN that must precede the next statement."""
        if self.stream.has_transaction and not self.in_transaction:
            # An exception has interrupted the end of a transaction, which no statement may join.
            self.stream.reset()
        self.stream.finish_response()
        if self.in_transaction and not (self.stream.has_transaction or self._pending_begin_sql):
            message = "an earlier error has aborted the transaction; roll it back and run it again"
            raise OperationalError(message, self._abort_code)
        if self._pending_pragma_sql is not None and not self.stream.has_transaction:
            request = encode_batch([encode_sql(self._pending_pragma_sql)])
            if error := decode_batch(self.stream.run_pipeline([request])[0])[1]:
                raise error
            self._pending_pragma_sql = None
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

    def _run_query(self, statement: bytes) -> Result:
        begin_sql = self._prepare_request()
        # A failed statement ends the log.
        read_log, self._read_log = self._read_log, None
        with self._track_transaction():
            result = self.stream.run_query(statement, begin_sql)
            if read_log is not None and read_log.add_statement(statement, result.transcript):
                self._read_log = read_log
        return result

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
        read_log, self._read_log = self._read_log, None
        with self._track_transaction():
            try:
                results = self._send_batch(store_requests, statements, can_commit)
            except OperationalError as error:
                is_stale = error.code == "SQLITE_BUSY" and self.stream.has_transaction
                if not (is_stale and read_log is not None and self._repeat_reads(read_log)):
                    raise
                return self._send_batch(store_requests, statements, can_commit)
            if kind in _REPEATABLE_KINDS and read_log is not None:
                has_room = read_log.add_statement(statements[0], results[0])
                self._read_log = read_log if has_room else None
        return results

    def _repeat_reads(self, read_log: ReadLog, *, may_be_current: bool = False) -> bool:
        """Begins the transaction again with the write lock, and aborts it if a result differs.

        With `may_be_current`, results such as `random()` may differ if nothing has been committed.
        Returns false, without a request, if `read_log` lacks a result.
        """
        expected_outcomes = read_log.decode_outcomes()
        if None in expected_outcomes:
            return False
        prefix = [encode_sql("ROLLBACK"), encode_sql(_BEGIN_IMMEDIATE)]
        try:
            request = encode_batch(prefix + read_log.statements)
            if may_be_current:
                requests = [_DATA_VERSION_REQUEST, request, _DATA_VERSION_REQUEST]
                old_version, response, new_version = self.stream.run_pipeline(requests)
                is_current = _are_rows_equal(old_version, new_version)
            else:
                response, is_current = self.stream.run_pipeline([request])[0], False
            results, error = decode_batch(response)
            if error is not None and len(results) < len(prefix):
                raise error
            if is_current and error is None:
                return True
            if encode_outcomes(results[len(prefix) :]) != expected_outcomes:
                self._abort_code = "SQLITE_BUSY"
                raise OperationalError(
                    "database is locked: another transaction has changed what this one has read;"
                    " roll back and retry, or use the isolation level IMMEDIATE",
                    self._abort_code,
                )
        except BaseException:
            self.stream.rollback()
            raise
        return True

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
        rolls_back: bool = False,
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
