"""Lexical analysis of SQL, which decides whether a request begins a transaction or can commit."""

import enum
import functools
import itertools
import re
from collections.abc import Callable, Iterator
from typing import TypeVar

from .errors import ProgrammingError

_T = TypeVar("_T")

_MAX_CACHED_SQL_LENGTH = 4096
_WORD = r"[A-Za-z0-9_$\x80-\U0010ffff]+"
# SQLite skips a byte order mark wherever a token can start.
_TOKEN = re.compile(
    rf"""[ \t\n\f\r\ufeff]+ | --[^\n]* | /\*.*?(?:\*/|\Z)
    | ( '[^']*'? | "[^"]*"? | `[^`]*`? | \[[^\]]*\]? | [:@]?{_WORD} | . )""",
    re.VERBOSE | re.DOTALL,
)


class StatementKind(enum.Enum):
    EMPTY = enum.auto()
    QUERY = enum.auto()
    INSERT = enum.auto()
    UPDATE_OR_DELETE = enum.auto()
    BEGIN = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()
    SAVEPOINT = enum.auto()
    RELEASE = enum.auto()
    ROLLBACK_TO = enum.auto()
    #: A pragma that commits nothing.
    PRAGMA = enum.auto()
    #: An assignment of `PRAGMA foreign_keys`, which has no effect inside a transaction.
    FOREIGN_KEYS = enum.auto()
    #: An assignment that lasts to the end of its transaction, as `foreign_keys = SUSPEND` does.
    TRANSACTION_PRAGMA = enum.auto()
    #: It commits, and begins no transaction, because `VACUUM` fails inside one.
    MAINTENANCE = enum.auto()
    #: A schema change, or an invalid statement.
    OTHER = enum.auto()


_KINDS_BY_KEYWORD = {
    "": StatementKind.EMPTY,
    "SELECT": StatementKind.QUERY,
    "VALUES": StatementKind.QUERY,
    "EXPLAIN": StatementKind.QUERY,
    "INSERT": StatementKind.INSERT,
    "REPLACE": StatementKind.INSERT,
    "UPDATE": StatementKind.UPDATE_OR_DELETE,
    "DELETE": StatementKind.UPDATE_OR_DELETE,
    "BEGIN": StatementKind.BEGIN,
    "COMMIT": StatementKind.COMMIT,
    "END": StatementKind.COMMIT,
    "SAVEPOINT": StatementKind.SAVEPOINT,
    "RELEASE": StatementKind.RELEASE,
    "VACUUM": StatementKind.MAINTENANCE,
}
_KINDS_BY_ASSIGNED_PRAGMA = {
    "APPLICATION_ID": StatementKind.OTHER,
    "AUTO_VACUUM": StatementKind.MAINTENANCE,
    "DEFER_FOREIGN_KEYS": StatementKind.OTHER,
    "FOREIGN_KEYS": StatementKind.FOREIGN_KEYS,
    "USER_VERSION": StatementKind.OTHER,
}
_TRANSACTION_PRAGMA_VALUES = ("SUSPEND", "RESUME", "IMMEDIATE", "VERIFY")
_QUOTES = "'\"`[]"


def _cache_short_sql(analyze: Callable[[str], _T]) -> Callable[[str], _T]:
    """A cache of all texts would keep the largest statements in memory."""
    cached = functools.lru_cache(maxsize=1024)(analyze)
    return lambda sql: cached(sql) if len(sql) <= _MAX_CACHED_SQL_LENGTH else analyze(sql)


def _split_tokens(sql: str) -> Iterator[str]:
    return (match[1] for match in _TOKEN.finditer(sql) if match[1])


def _find_main_keyword(tokens: Iterator[str]) -> str:
    """Skips the common table expressions that follow `WITH`."""
    depth, previous_token = 0, ""
    for token in tokens:
        if depth == 0 and previous_token == ")" and token not in ("AS", ","):
            return token
        depth += (token == "(") - (token == ")")
        previous_token = token
    return "WITH"


def _read_pragma_value(tokens: Iterator[str]) -> str:
    return next((token for token in tokens if token not in ("=", "(", "+")), "").strip(_QUOTES)


def _classify_pragma(tokens: Iterator[str]) -> StatementKind:
    name = next_token = ""
    for next_token in tokens:
        if next_token in ("=", "(", ";"):
            break
        name = next_token.strip(_QUOTES)
    if name in ("INCREMENTAL_VACUUM", "OPTIMIZE"):
        return StatementKind.MAINTENANCE
    if next_token in ("=", "("):
        if name == "FOREIGN_KEYS" and _read_pragma_value(tokens) in _TRANSACTION_PRAGMA_VALUES:
            return StatementKind.TRANSACTION_PRAGMA
        return _KINDS_BY_ASSIGNED_PRAGMA.get(name, StatementKind.PRAGMA)
    return StatementKind.PRAGMA


@_cache_short_sql
def classify_statement(sql: str) -> StatementKind:
    """Returns the kind of the first statement of `sql`."""
    tokens = map(str.upper, _split_tokens(sql))
    keyword = next((token for token in tokens if token != ";"), "")
    if keyword == "WITH":
        keyword = _find_main_keyword(tokens)
    elif keyword == "ROLLBACK":
        return StatementKind.ROLLBACK_TO if "TO" in tokens else StatementKind.ROLLBACK
    elif keyword == "PRAGMA":
        return _classify_pragma(tokens)
    return _KINDS_BY_KEYWORD.get(keyword, StatementKind.OTHER)


def parse_boolean_pragma(sql: str) -> bool:
    """Returns the value that `sql` assigns. SQLite reads an unknown word as false."""
    tokens = map(str.upper, _split_tokens(sql))
    value = _read_pragma_value(itertools.dropwhile(lambda token: token not in ("=", "("), tokens))
    return value in ("ON", "YES", "TRUE") or re.match("0*[1-9]", value) is not None


def has_with_clause(sql: str) -> bool:
    return next(_split_tokens(sql), "").upper() == "WITH"


def is_deferred_begin(sql: str) -> bool:
    return set(map(str.upper, _split_tokens(sql))) <= {"BEGIN", "DEFERRED", "TRANSACTION", ";"}


def check_one_statement(sql: str) -> None:
    """For a statement without a trigger's body that the server does not get."""
    tokens = itertools.dropwhile(lambda token: token == ";", _split_tokens(sql))
    if set(itertools.dropwhile(lambda token: token != ";", tokens)) - {";"}:
        raise ProgrammingError("execute() takes one statement; use executescript()")


def split_script(sql: str) -> list[str]:
    """Splits around each assignment of `foreign_keys`, and after each end of a transaction.

    The END of a trigger counts too, which is harmless because it ends a statement.
    """
    ends = [match.end() for match in _TOKEN.finditer(sql) if match[1] == ";"]
    offsets = {0, len(sql)}
    for start, end in itertools.pairwise([0, *ends, len(sql)]):
        kind = classify_statement(sql[start:end])
        if kind is StatementKind.FOREIGN_KEYS:
            offsets |= {start, end}
        elif kind in (StatementKind.COMMIT, StatementKind.ROLLBACK):
            offsets.add(end)
    return [sql[start:end] for start, end in itertools.pairwise(sorted(offsets))]


@_cache_short_sql
def find_parameter_names(sql: str) -> tuple[str, ...]:
    """Returns the distinct named parameters, each with its `:`, `@` or `$`."""
    names = (token for token in _split_tokens(sql) if token[0] in ":@$" and len(token) > 1)
    return tuple(dict.fromkeys(names))
