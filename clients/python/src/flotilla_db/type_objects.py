"""The type objects and constructors of PEP 249."""

import datetime
import re

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = datetime.date.fromtimestamp
TimestampFromTicks = datetime.datetime.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


class TypeObject:
    """Equals each `type_code`, which is a column's declared type, that contains `pattern`."""

    def __init__(self, pattern: str) -> None:
        self._pattern = re.compile(pattern, re.IGNORECASE)

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, str) and bool(self._pattern.search(other)))

    def __hash__(self) -> int:
        return hash(self._pattern)


BINARY = TypeObject("blob")
DATETIME = TypeObject("date|time")
NUMBER = TypeObject("int|real|floa|doub|num|dec|bool")
ROWID = TypeObject("^integer$")
STRING = TypeObject("char|clob|text")
