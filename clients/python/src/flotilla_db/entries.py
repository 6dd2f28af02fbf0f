"""The parser of the lines of `/v3/cursor` (journal/python-row-decoding.md)."""

import json
import re

from .values import JsonObject, Row, decode_blob, decode_row

_ROW_START = b'{"type":"row","row":['
_ROW_END = b"}]}"
#: One call of the parser is faster for a shorter response.
_MIN_REWRITE_BYTES = 1024
# No pattern can match inside a JSON string, because each has unescaped quotes around a word.
#: From the end of a value to the start of the next. The groups are an integer and a NULL.
_VALUE_SEPARATOR = re.compile(
    rb'\}(?:,|\]\}\n\{"type":"row","row":\[)\{"type":"'
    rb'(?:(?:text|float)","value":|integer","value":"([-0-9]+)"|(null)")'
)
_BLOB = re.compile(rb'\{"type":"blob","base64":("[^"]*")')


def parse_entries(lines: bytes) -> list[JsonObject]:
    """Parses lines of at most one step with rows. Decoded rows are entries of the type `rows`."""
    start = lines.find(_ROW_START)
    if start < 0 or len(lines) < _MIN_REWRITE_BYTES:
        return [_parse_entry(entry) for entry in _parse_lines(lines)]
    end = lines.find(b"\n", lines.rfind(_ROW_START))
    end = len(lines) if end < 0 else end
    rows = {"type": "rows", "rows": _parse_rows(lines[start:end])}
    return [*_parse_lines(lines[:start]), rows, *_parse_lines(lines[end:])]


def _parse_entry(entry: JsonObject) -> JsonObject:
    return {"type": "rows", "rows": [decode_row(entry["row"])]} if "row" in entry else entry


def _parse_lines(lines: bytes) -> list[JsonObject]:
    # JSON strings contain no line feed, and one call of the parser is faster than many.
    entries: list[JsonObject] = json.loads(b"[%b]" % lines.strip().replace(b"\n", b","))
    return entries


def _parse_rows(lines: bytes) -> list[Row]:
    """Removes the object around each value, which would take most of the parser's time."""
    cells = b"}," + lines[len(_ROW_START) : -len(_ROW_END)]
    has_blob = b'"base64":' in cells
    if has_blob:
        cells = _BLOB.sub(rb'{"type":"text","value":[\1]', cells)
    try:
        values = json.loads(b"[%b]" % b",".join(filter(None, _VALUE_SEPARATOR.split(cells))))
    except ValueError:
        # A value has another field, as an infinite float does.
        return [decode_row(entry["row"]) for entry in _parse_lines(lines)]
    if has_blob:
        values = [decode_blob(value[0]) if type(value) is list else value for value in values]
    column_count = len(values) // (lines.count(b"\n") + 1)
    return list(zip(*[iter(values)] * column_count, strict=True))
