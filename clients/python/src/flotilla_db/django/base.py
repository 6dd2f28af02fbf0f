"""The connection of the Django backend."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import base as sqlite_backend
from django.db.backends.utils import debug_transaction
from django.utils import dateparse
from django.utils.asyncio import async_unsafe

import flotilla_db
from flotilla_db.values import Converter, Parameters

from .client import DatabaseClient
from .creation import DatabaseCreation
from .features import DatabaseFeatures
from .operations import DatabaseOperations


def _create_converter(parse_text: Callable[[str], object]) -> Converter:
    return lambda value: parse_text(str(value))


#: Raw queries get these types from Django's SQLite backend too.
_CONVERTERS = {
    "bool": lambda value: value == 1,
    "date": _create_converter(dateparse.parse_date),
    "datetime": _create_converter(dateparse.parse_datetime),
    "time": _create_converter(dateparse.parse_time),
    "timestamp": _create_converter(dateparse.parse_datetime),
}


def _convert_placeholders(sql: str, parameters: Parameters) -> str:
    """Replaces `%s` with `?`, `%(name)s` with `:name`, and `%%` with `%`."""
    if isinstance(parameters, Mapping):
        return sql % {name: f":{name}" for name in parameters}
    return "%".join(part.replace("%s", "?") for part in sql.split("%%"))


class FormatStyleCursor(flotilla_db.Cursor):
    __slots__ = ()

    def execute(self, sql: str, parameters: Parameters | None = None) -> Self:
        if parameters is None:
            return super().execute(sql)
        return super().execute(_convert_placeholders(sql, parameters), parameters)

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Self:
        sets = list(parameter_sets)
        return super().executemany(_convert_placeholders(sql, sets[0] if sets else ()), sets)


class DatabaseWrapper(sqlite_backend.DatabaseWrapper):
    display_name = "Flotilla"
    Database = flotilla_db

    client_class = DatabaseClient  # type: ignore[assignment]
    creation_class = DatabaseCreation  # type: ignore[assignment]
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations

    # The comment gives a pattern the meaning that it has in Python's `re`.
    operators = sqlite_backend.DatabaseWrapper.operators | {
        "regex": "REGEXP '(?#python)' || %s",
        "iregex": "REGEXP '(?#python)(?i)' || %s",
    }

    transaction_mode: str | None

    def get_connection_params(self) -> dict[str, Any]:
        options = dict(self.settings_dict["OPTIONS"])
        if not self.settings_dict["NAME"]:
            raise ImproperlyConfigured(
                f"settings.DATABASES[{self.alias!r}] needs the NAME http://HOST:PORT/db/NAME/"
            )
        mode = options.pop("transaction_mode", None)
        if mode is not None and mode.upper() not in self.transaction_modes:
            raise ImproperlyConfigured(
                f"settings.DATABASES[{self.alias!r}]['OPTIONS']['transaction_mode'] must be one of"
                f" {sorted(self.transaction_modes)}, not {mode!r}"
            )
        self.transaction_mode = mode and mode.upper()
        self.init_commands = [options.pop("init_command", "")]
        return {"url": self.settings_dict["NAME"], "converters": _CONVERTERS, **options}

    @async_unsafe
    def get_new_connection(self, conn_params: dict[str, Any]) -> flotilla_db.Connection:
        """Sends no request by default, so a connection for each web request costs nothing."""
        connection = flotilla_db.connect(**conn_params)
        for script in filter(None, self.init_commands):
            connection.executescript(script)
        return connection

    def create_cursor(self, name: str | None = None) -> FormatStyleCursor:
        return FormatStyleCursor(self.connection)

    def is_usable(self) -> bool:
        return not self.connection.closed

    def is_in_memory_db(self) -> bool:
        return False

    def _savepoint_allowed(self) -> bool:
        return self.in_atomic_block or not self.get_autocommit()

    def _set_autocommit(self, autocommit: bool) -> None:
        with self.wrap_database_errors:
            mode = self.transaction_mode or "DEFERRED"
            self.connection.isolation_level = None if autocommit else mode

    def _start_transaction_under_autocommit(self) -> None:
        """Takes the write lock first, since a write after a read fails if another has committed."""
        logged_sql = f"BEGIN {self.transaction_mode or ''}".rstrip()
        with debug_transaction(self, logged_sql), self.wrap_database_errors:
            self.connection.begin(self.transaction_mode or "IMMEDIATE")
