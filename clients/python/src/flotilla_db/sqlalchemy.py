"""The SQLAlchemy dialect `sqlite+flotilla://HOST:PORT/db/NAME/`."""

import importlib
from typing import Any, cast

from sqlalchemy import exc, util
from sqlalchemy.dialects.sqlite.base import SQLiteDialect, SQLiteExecutionContext
from sqlalchemy.engine import URL, Connection
from sqlalchemy.engine.interfaces import DBAPIConnection, ExecuteStyle

from .batches import estimate_row_bytes, limit_batch_size
from .connection import Connection as DriverConnection

#: The driver's `isolation_level` for each of the dialect's. Both modes are serializable.
_TRANSACTION_MODES = {"SERIALIZABLE": "DEFERRED", "IMMEDIATE": "IMMEDIATE", "AUTOCOMMIT": None}
_QUERY_PARAMETERS = {
    "secure",
    "timeout",
    "direct_routing",
    "fallback_url",
    "isolation_level",
    "check_same_thread",
}


class FlotillaExecutionContext(SQLiteExecutionContext):
    def pre_exec(self) -> None:
        """Keeps each INSERT of many rows within the server's limit on a request."""
        if self.execute_style is ExecuteStyle.INSERTMANYVALUES:
            name = "insertmanyvalues_page_size"
            row_count = self.execution_options.get(name, self.dialect.insertmanyvalues_page_size)
            rows = (row.values() if isinstance(row, dict) else row for row in self.parameters)
            row_count = limit_batch_size(list(map(estimate_row_bytes, rows)), row_count)
            self.execution_options = self.execution_options.union({name: row_count})


class FlotillaDialect(SQLiteDialect):
    execution_ctx_cls = FlotillaExecutionContext
    driver = "flotilla"
    supports_statement_cache = True
    returns_native_bytes = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return importlib.import_module("flotilla_db")

    def create_connect_args(self, url: URL) -> tuple[list[str], dict[str, Any]]:
        query = url.normalized_query
        if unknown_names := query.keys() - _QUERY_PARAMETERS:
            raise exc.ArgumentError(
                f"the URL has the unknown parameters {sorted(unknown_names)};"
                f" sqlite+flotilla takes {sorted(_QUERY_PARAMETERS)}"
            )
        if not url.host:
            raise exc.ArgumentError("the URL must be sqlite+flotilla://HOST:PORT/db/NAME/")
        options: dict[str, Any] = {"fallback_urls": query.get("fallback_url", ())}
        if url.password:
            options["auth_token"] = url.password
        if "timeout" in query:
            options["timeout"] = float(query["timeout"][-1])
        if "direct_routing" in query:
            options["direct_routing"] = util.asbool(query["direct_routing"][-1])
        if "isolation_level" in query:
            level = query["isolation_level"][-1].upper()
            if level not in _TRANSACTION_MODES:
                raise exc.ArgumentError(
                    f"isolation_level must be one of {list(_TRANSACTION_MODES)}, not {level!r}"
                )
            options["isolation_level"] = _TRANSACTION_MODES[level]
        scheme = "https" if util.asbool(query.get("secure", ["false"])[-1]) else "http"
        host = f"[{url.host}]" if ":" in url.host else url.host
        port = f":{url.port}" if url.port else ""
        return [f"{scheme}://{host}{port}/{url.database or ''}"], options

    def _get_server_version_info(self, connection: Connection) -> tuple[int, ...]:
        version = connection.exec_driver_sql("SELECT sqlite_version()").scalar_one()
        return tuple(map(int, version.split(".")))

    def get_isolation_level_values(self, dbapi_connection: DBAPIConnection) -> list[Any]:
        return list(_TRANSACTION_MODES)

    def get_isolation_level(self, dbapi_connection: DBAPIConnection) -> Any:
        mode = cast(DriverConnection, dbapi_connection).isolation_level
        if mode is None:
            return "AUTOCOMMIT"
        return "IMMEDIATE" if mode.upper() in ("IMMEDIATE", "EXCLUSIVE") else "SERIALIZABLE"

    def set_isolation_level(self, dbapi_connection: DBAPIConnection, level: str) -> None:
        cast(DriverConnection, dbapi_connection).isolation_level = _TRANSACTION_MODES[level]

    def detect_autocommit_setting(self, dbapi_conn: DBAPIConnection) -> bool:
        return cast(DriverConnection, dbapi_conn).isolation_level is None

    def do_execute(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        """SQLite has no row locks, so a query with `with_for_update()` takes the write lock."""
        query = getattr(getattr(context, "compiled", None), "statement", None)
        if getattr(query, "_for_update_arg", None) is not None:
            cursor.connection.acquire_write_lock()
        cursor.execute(statement, parameters)

    def do_ping(self, dbapi_connection: DBAPIConnection) -> bool:
        """Needs no request: an idle stream survives its expiry and the failure of any node."""
        return not cast(DriverConnection, dbapi_connection).closed

    def is_disconnect(self, e: Exception, connection: Any, cursor: Any) -> bool:
        return connection is not None and bool(connection.closed)
