"""Renames the functions that Django's SQLite backend defines differently from the server."""

import copy
from typing import Any

from django.db.models import Func
from django.db.models.sql import compiler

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


class SQLCompiler(compiler.SQLCompiler):
    def compile(self, node: Any) -> Any:
        if isinstance(node, Func):
            name = str(node.extra.get("function", node.function)).upper()
            if name in _FUNCTION_NAMES:
                node = copy.copy(node)
                node.extra = {**node.extra, "function": _FUNCTION_NAMES[name]}
        return super().compile(node)


class SQLInsertCompiler(compiler.SQLInsertCompiler, SQLCompiler):
    pass


class SQLDeleteCompiler(compiler.SQLDeleteCompiler, SQLCompiler):
    pass


class SQLUpdateCompiler(compiler.SQLUpdateCompiler, SQLCompiler):
    pass


class SQLAggregateCompiler(compiler.SQLAggregateCompiler, SQLCompiler):
    pass
