"""Adapts the SQL of Django's SQLite backend to the server's functions and limits."""

import copy
import itertools
import re
from collections.abc import Sequence
from typing import Any

from django.db.models import Func
from django.db.models.expressions import Col
from django.db.models.lookups import In
from django.db.models.sql import compiler

from .operations import format_literal

#: Without the prefix, hashes are blobs, and a NULL length or count is an error.
_PREFIXED_FUNCTIONS = (
    "MD5",
    "SHA1",
    "SHA224",
    "SHA256",
    "SHA384",
    "SHA512",
    "LPAD",
    "RPAD",
    "REPEAT",
)
_FUNCTION_NAMES = {name: f"DJANGO_{name}" for name in _PREFIXED_FUNCTIONS} | {"ANY_VALUE": "MIN"}
#: A prefetch or a deletion puts all its keys in one statement, which takes only 32,766 parameters.
_MAX_LIST_PARAMETER_COUNT = 100


def _inline_keys(sql: str, parameters: Sequence[Any]) -> tuple[str, Sequence[Any]]:
    """Replaces the placeholders of integers and texts with literals."""
    is_inlined = [
        type(value) is int or (type(value) is str and "\0" not in value) for value in parameters
    ]
    replacements = (
        f"({format_literal(value)})".replace("%", "%%") if is_literal else "%s"
        for value, is_literal in zip(parameters, is_inlined, strict=True)
    )
    sql = re.sub("%[%s]", lambda match: "%%" if match[0] == "%%" else next(replacements), sql)
    remainder = itertools.compress(parameters, (not is_literal for is_literal in is_inlined))
    return sql, list(remainder) if isinstance(parameters, list) else tuple(remainder)


class SQLCompiler(compiler.SQLCompiler):
    def compile(self, node: Any) -> Any:
        if isinstance(node, Func):
            name = str(node.extra.get("function", node.function)).upper()
            if name in _FUNCTION_NAMES:
                node = copy.copy(node)
                node.extra = {**node.extra, "function": _FUNCTION_NAMES[name]}
        sql, parameters = super().compile(node)
        is_list = isinstance(node, In) and node.rhs_is_direct_value() and isinstance(node.lhs, Col)
        if is_list and len(parameters) > _MAX_LIST_PARAMETER_COUNT:
            return _inline_keys(sql, parameters)
        return sql, parameters


class SQLInsertCompiler(compiler.SQLInsertCompiler, SQLCompiler):
    pass


class SQLDeleteCompiler(compiler.SQLDeleteCompiler, SQLCompiler):
    pass


class SQLUpdateCompiler(compiler.SQLUpdateCompiler, SQLCompiler):
    pass


class SQLAggregateCompiler(compiler.SQLAggregateCompiler, SQLCompiler):
    pass
