"""The parser of the lines of `/v3/cursor` (journal/python-row-decoding.md)."""

import binascii
import json
import re

from .values import JsonObject, Row, decode_row

_ROW_START = b'{"type":"row","row":['
_ROW_END = b"}]}"
#: One call of the parser is faster for a shorter response, and for a single large row.
_MIN_REWRITE_BYTES = 1024
# No pattern can match inside a JSON string, because each has unescaped quotes around a word.
#: From the end of a value to the start of the next. The groups are an integer and a NULL.
_VALUE_SEPARATOR = re.compile(
    rb'\}(?:,|\]\}\n\{"type":"row","row":\[)\{"type":"'
    rb'(?:(?:text|float)","value":|integer","value":"([^"]++)"|(null)")'
)
_BLOB = re.compile(rb'\{"type":"blob","base64":"([^"]*+)"')


def parse_entries(lines: bytes) -> list[JsonObject]:
    """Parses lines of at most one step with rows. Decoded rows are entries of the type `rows`."""
    is_rewritten = len(lines) >= _MIN_REWRITE_BYTES and b"\n" in lines
    start = lines.find(_ROW_START) if is_rewritten else -1
    if start < 0:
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
    blobs = None
    if b'"base64":' in cells:
        parts = _BLOB.split(cells)
        # No other value is a boolean, so `true` stands for the next blob.
        cells = b'{"type":"text","value":true'.join(parts[::2])
        blobs = (binascii.a2b_base64(text + b"==") for text in parts[1::2])
    try:
        values = json.loads(b"[%b]" % b",".join(filter(None, _VALUE_SEPARATOR.split(cells))))
    except ValueError:
        # A value has another field, as an infinite float does.
        return [decode_row(entry["row"]) for entry in _parse_lines(lines)]
    if blobs is not None:
        values = [next(blobs) if value is True else value for value in values]
    column_count = lines.count(b'{"type":"', len(_ROW_START), lines.find(_ROW_END + b"\n"))
    return list(zip(*[iter(values)] * column_count, strict=True))
