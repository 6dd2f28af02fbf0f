"""The SQL that differs from that of Django's SQLite backend."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from django.db.backends.sqlite3 import operations as sqlite_operations
from django.db.models import Value

from flotilla_db.batches import estimate_row_bytes, limit_batch_size
from flotilla_db.values import adapt_value


def format_literal(parameter: object) -> str:
    value = adapt_value(parameter)
    if isinstance(value, str):
        return "'{}'".format(value.replace("'", "''"))
    if isinstance(value, bytes):
        return f"X'{value.hex().upper()}'"
    return "NULL" if value is None else str(value)


class DatabaseOperations(sqlite_operations.DatabaseOperations):
    compiler_module = "flotilla_db.django.compiler"

    def bulk_batch_size(self, fields: Iterable[Any], objs: Sequence[Any]) -> int:
        """Also keeps each batch within the server's limit on a request."""
        fields = list(fields)
        names = [getattr(field, "attname", None) for field in fields]

        def list_values(instance: object) -> Iterator[object]:
            # An attribute would load a deferred field. An expression's argument can be large too.
            for value in map(getattr(instance, "__dict__", {}).get, names):
                yield value.value if isinstance(value, Value) else value

        row_sizes = [estimate_row_bytes(list_values(instance)) for instance in objs]
        return limit_batch_size(row_sizes, super().bulk_batch_size(fields, objs))

    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> Sequence[str]:
        """The base class asks the database, which would double the requests under `DEBUG`."""
        return tuple(map(format_literal, params))

    def force_group_by(self) -> list[str]:
        return []
