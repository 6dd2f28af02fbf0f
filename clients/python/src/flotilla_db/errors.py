"""The exception classes of PEP 249, and the class of each error code of the server."""

from collections.abc import Mapping


class Warning(Exception):
    """Required by PEP 249. The driver never raises it."""


class Error(Exception):
    """The base class. `code` is the server's error code, or `None` for an error of the driver."""

    #: SQLite's extended code, such as `SQLITE_CONSTRAINT_UNIQUE`, if the server sent one.
    extended_code: str | None = None

    def __init__(self, message: str = "", code: str | None = None) -> None:
        super().__init__(message)
        self.code = code


class InterfaceError(Error):
    """An argument of `connect` is invalid."""


class DatabaseError(Error):
    """The base class of the errors of statements and transactions."""


class DataError(DatabaseError):
    """A value or a request is too large."""


class OperationalError(DatabaseError):
    """Invalid SQL, a conflict, a limit of the server or a network failure."""


class OutcomeUnknownError(OperationalError):
    """A commit may have taken effect, or may still do so. After any other error it has not."""


class IntegrityError(DatabaseError):
    """A constraint is violated."""


class InternalError(DatabaseError):
    """The server has failed."""


class ProgrammingError(DatabaseError):
    """The parameters do not match the statement, or the connection or cursor is closed."""


class NotSupportedError(DatabaseError):
    """The server does not have the feature."""


# The classes of SQLite's codes are those of the standard library's `sqlite3`.
_ERROR_CLASSES: dict[str, type[DatabaseError]] = {
    "ARGS_INVALID": ProgrammingError,
    "INTERNAL_ERROR": InternalError,
    "OUTCOME_UNKNOWN": OutcomeUnknownError,
    "REQUEST_TOO_LARGE": DataError,
    "SQLITE_AUTH": DatabaseError,
    "SQLITE_CONSTRAINT": IntegrityError,
    "SQLITE_CORRUPT": DatabaseError,
    "SQLITE_INTERNAL": InternalError,
    "SQLITE_MISMATCH": IntegrityError,
    "SQLITE_TOOBIG": DataError,
    "SQL_MANY_STATEMENTS": ProgrammingError,
    "UNSUPPORTED": NotSupportedError,
}


def create_error(fields: Mapping[str, str]) -> DatabaseError:
    """Converts an error object of the server, which has `message` and `code`."""
    code = fields["code"]
    error = _ERROR_CLASSES.get(code, OperationalError)(fields["message"], code)
    error.extended_code = fields.get("extended_code")
    return error
