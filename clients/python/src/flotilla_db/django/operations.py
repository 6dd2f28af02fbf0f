"""The SQL that differs from that of Django's SQLite backend."""

from collections.abc import Iterable, Sequence
from typing import Any

from django.db.backends.sqlite3 import operations as sqlite_operations

from flotilla_db.values import adapt_value


def _format_literal(parameter: object) -> str:
    value = adapt_value(parameter)
    if isinstance(value, str):
        return "'{}'".format(value.replace("'", "''"))
    if isinstance(value, bytes):
        return f"X'{value.hex().upper()}'"
    return "NULL" if value is None else str(value)


class DatabaseOperations(sqlite_operations.DatabaseOperations):
    compiler_module = "flotilla_db.django.compiler"

    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> Sequence[str]:
        """The base class asks the database, which would double the requests under `DEBUG`."""
        return tuple(map(_format_literal, params))

    def force_group_by(self) -> list[str]:
        return []
