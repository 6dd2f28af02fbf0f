"""The SQL that differs from that of Django's SQLite backend."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from django.db.backends.sqlite3 import operations as sqlite_operations
from django.db.models import ExpressionWrapper, F, Func, Value
from django.db.models.expressions import CombinedExpression, DatabaseDefault

from flotilla_db.batches import estimate_row_bytes, limit_batch_size
from flotilla_db.values import adapt_value

#: The server takes 32,766, of which a query set's own filter may need some.
_MAX_BATCH_PARAMETER_COUNT = 30_000
#: The time of the CASE expressions of `bulk_update` is quadratic in its rows.
_MAX_UPDATE_ROW_COUNT = 1000
#: The estimate for an expression whose parameters are unknown until it is compiled.
_UNKNOWN_PARAMETER_COUNT = 32
#: Django's own limit for one field, which leaves 65 parameters for such an expression.
_MAX_SINGLE_FIELD_ROW_COUNT = 500


def _estimate_parameter_count(value: object) -> int:
    if not hasattr(value, "resolve_expression") or isinstance(value, Value | F):
        return 1
    if isinstance(value, DatabaseDefault):
        return _estimate_parameter_count(value.expression)  # type: ignore[attr-defined]
    if isinstance(value, Func | CombinedExpression | ExpressionWrapper):
        counts = list(map(_estimate_parameter_count, value.get_source_expressions()))
        # A function can add parameters to its arguments: `Trunc` adds a unit and two time zones.
        return sum(counts) + 3 if counts else 1
    return _UNKNOWN_PARAMETER_COUNT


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
        """Fills a request, since each round trip counts against the time limit of the lock."""
        fields = list(fields)
        names = [getattr(field, "attname", None) for field in fields]

        def list_values(instance: object) -> Iterator[object]:
            # An attribute would load a deferred field. An expression's argument can be large too.
            for value in map(getattr(instance, "__dict__", {}).get, names):
                yield value.value if isinstance(value, Value) else value

        row_sizes = [estimate_row_bytes(list_values(instance)) for instance in objs]
        # A composite key has no column, and becomes a condition for each row.
        if not (objs and fields and all(getattr(field, "column", None) for field in fields)):
            return limit_batch_size(row_sizes, super().bulk_batch_size(fields, objs))
        parameter_count = max(sum(map(_estimate_parameter_count, list_values(row))) for row in objs)
        max_row_count = len(objs)
        if len(fields) == 1 and parameter_count >= _UNKNOWN_PARAMETER_COUNT:
            max_row_count = _MAX_SINGLE_FIELD_ROW_COUNT
        # `bulk_update` passes the primary key twice, but sends it again for each field.
        if len(fields) > 2 and fields[0] is fields[1]:
            parameter_count += len(fields) - 3
            max_row_count = _MAX_UPDATE_ROW_COUNT
        max_row_count = min(max_row_count, _MAX_BATCH_PARAMETER_COUNT // parameter_count)
        return limit_batch_size(row_sizes, max(max_row_count, 1))

    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> Sequence[str]:
        """The base class asks the database, which would double the requests under `DEBUG`."""
        return tuple(map(format_literal, params))

    def force_group_by(self) -> list[str]:
        return []
