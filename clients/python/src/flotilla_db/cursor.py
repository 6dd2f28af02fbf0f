"""The cursor object of PEP 249."""

import itertools
import re
from collections.abc import Iterable
from typing import TYPE_CHECKING, Self

from .attributes import UnsupportedAttribute
from .errors import ProgrammingError
from .results import Result
from .statements import StatementKind, classify_statement
from .values import Converter, Parameters, Row

if TYPE_CHECKING:
    from .connection import Connection

#: The name and the declared type of a column.
ColumnDescription = tuple[str, str | None, None, None, None, None, None]

_TYPE_NAME_END = re.compile(r"[\s(]")


class Cursor:
    """Decodes rows as they are fetched. The connection may run other statements meanwhile."""

    __slots__ = (
        "__weakref__",
        "_column_converters",
        "_is_closed",
        "_result",
        "arraysize",
        "connection",
        "description",
        "lastrowid",
        "rowcount",
    )

    row_factory = UnsupportedAttribute("rows are tuples, whose columns description names")

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self.description: tuple[ColumnDescription, ...] | None = None
        self.lastrowid: int | None = None
        self.rowcount = -1
        self._result = Result()
        self._column_converters: list[tuple[int, Converter]] = []
        self._is_closed = False

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        self._clear_result()
        with self.connection._lock_session() as session:
            result = self._result = session.execute(sql, parameters)
        if classify_statement(sql) in (StatementKind.INSERT, StatementKind.UPDATE_OR_DELETE):
            self.rowcount = result.affected_row_count
        if result.last_insert_rowid is not None:
            self.lastrowid = result.last_insert_rowid
        if result.columns:
            self.description = tuple(
                (column["name"], column["decltype"], None, None, None, None, None)
                for column in result.columns
            )
            if converters := self.connection.converters:
                for index, column in enumerate(result.columns):
                    type_name = _TYPE_NAME_END.split(column["decltype"] or "")[0].lower()
                    if type_name in converters:
                        self._column_converters.append((index, converters[type_name]))
        return self

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Self:
        """Sends one request for up to 100,000 sets of parameters or 16 MiB."""
        self._clear_result()
        with self.connection._lock_session() as session:
            self.rowcount = session.execute_many(sql, parameter_sets)
        return self

    def executescript(self, sql: str) -> Self:
        """Runs statements up to the first error. It neither begins nor commits a transaction."""
        self._clear_result()
        with self.connection._lock_session() as session:
            session.execute_script(sql)
        return self

    def fetchone(self) -> Row | None:
        self._check_open()
        if not self._result.load_rows():
            return None
        row = self._result.rows.popleft()
        return self._convert_row(row) if self._column_converters else row

    def fetchmany(self, size: int | None = None) -> list[Row]:
        self._check_open()
        return list(itertools.islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        self._check_open()
        rows: list[Row] = []
        while self._result.load_rows():
            rows += self._result.rows
            self._result.rows.clear()
        return list(map(self._convert_row, rows)) if self._column_converters else rows

    def close(self) -> None:
        self._result.close()
        self._result, self._is_closed = Result(), True

    def setinputsizes(self, sizes: object) -> None:
        """Has no effect, which PEP 249 allows."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Has no effect, which PEP 249 allows."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Row:
        row = self.fetchone()
        if row is None:
            raise StopIteration
        return row

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise ProgrammingError("Cannot operate on a closed cursor.")
        self.connection._check_open()

    def _clear_result(self) -> None:
        self._check_open()
        self._result.close()
        self._result, self._column_converters = Result(), []
        self.description, self.rowcount = None, -1

    def _convert_row(self, row: Row) -> Row:
        values = list(row)
        for index, convert in self._column_converters:
            if values[index] is not None:
                values[index] = convert(values[index])
        return tuple(values)
