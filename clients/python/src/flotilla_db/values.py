"""Conversions between Python values and Hrana's JSON."""

import binascii
import datetime
import decimal
import json
import math
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Any, SupportsIndex

from .errors import ProgrammingError
from .statements import find_parameter_names

JsonObject = dict[str, Any]
Parameters = Sequence[Any] | Mapping[str, Any]
Row = tuple[Any, ...]
#: Converts a column's values other than NULL.
Converter = Callable[[Any], Any]
SqlValue = int | float | str | bytes | None

_INTEGER_RANGE = range(-(2**63), 2**63)
_ENCODER = json.JSONEncoder(ensure_ascii=False, check_circular=False, separators=(",", ":"))


def encode_json(value: object) -> bytes:
    """Raises `UnicodeEncodeError` for an unpaired surrogate, which the server would replace."""
    return _ENCODER.encode(value).encode()


def adapt_value(value: object) -> SqlValue:
    """Returns the value that SQLite stores for `value`."""
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, int):
        integer = operator.index(value)
        if integer not in _INTEGER_RANGE:
            raise OverflowError("Python int too large to convert to SQLite INTEGER")
        return integer
    if isinstance(value, float):
        return None if math.isnan(value) else value
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    if isinstance(value, datetime.datetime):
        return value.isoformat(" ")
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, decimal.Decimal):
        return str(value)
    if isinstance(value, SupportsIndex):
        return adapt_value(operator.index(value))
    raise ProgrammingError(f"a parameter has the unsupported type {type(value).__name__!r}")


def encode_value(parameter: object) -> JsonObject:
    value = adapt_value(parameter)
    if isinstance(value, str):
        return {"type": "text", "value": value}
    if isinstance(value, int):
        return {"type": "integer", "value": str(value)}
    if value is None:
        return {"type": "null"}
    if isinstance(value, bytes):
        return {"type": "blob", "base64": binascii.b2a_base64(value, newline=False).decode()}
    if math.isinf(value):
        return {"type": "float", "value": "Infinity" if value > 0 else "-Infinity"}
    return {"type": "float", "value": value}


def encode_arguments(sql: str, parameters: Parameters) -> JsonObject:
    """Returns the fields of a statement that bind `parameters`. Unused keys are ignored."""
    if isinstance(parameters, tuple | list) or not isinstance(parameters, Mapping):
        if not hasattr(parameters, "__getitem__"):
            type_name = type(parameters).__name__
            raise ProgrammingError(f"parameters must be a sequence or a mapping, not {type_name}")
        return {"args": [encode_value(value) for value in parameters]}
    arguments = []
    for name in find_parameter_names(sql):
        try:
            value = parameters[name[1:]]
        except KeyError:
            raise ProgrammingError(f"parameters has no value for {name}") from None
        arguments.append({"name": name, "value": encode_value(value)})
    return {"named_args": arguments}


def decode_row(cells: list[JsonObject]) -> Row:
    values: list[SqlValue] = []
    for cell in cells:
        cell_type = cell["type"]
        if cell_type == "integer":
            values.append(int(cell["value"]))
        elif cell_type == "text":
            # JSON has no infinity, so the server sends it as a marked text.
            values.append(float(cell["value"]) if "float" in cell else cell["value"])
        elif cell_type == "null":
            values.append(None)
        elif cell_type == "float":
            values.append(cell["value"])
        else:
            values.append(binascii.a2b_base64(cell["base64"] + "=="))
    return tuple(values)
