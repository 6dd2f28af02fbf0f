"""The statements of a transaction before its first write (journal/python-repeated-reads.md).

That write fails if another transaction has committed meanwhile. If these statements have the same
results under the write lock, the transaction could have begun there, and so can continue.
"""

import json

from .values import JsonObject, encode_json

MAX_SIZE_BYTES = 4 << 20
_MAX_STATEMENT_COUNT = 1000


def _encode_outcome(columns: list[JsonObject], rows: list[list[JsonObject]]) -> bytes:
    """Python's equality would not distinguish 0.0 from -0.0."""
    return encode_json([columns, rows])


def _decode_transcript(transcript: bytes) -> bytes | None:
    """Returns the outcome of the last step of a cursor, or `None` if it failed or is incomplete."""
    if not transcript.endswith(b"\n"):
        return None
    entries = [json.loads(line) for line in transcript.splitlines()[1:]]
    if not entries or entries[-1]["type"] != "step_end":
        return None
    columns = [entry["cols"] for entry in entries if entry["type"] == "step_begin"][-1]
    return _encode_outcome(columns, [entry["row"] for entry in entries if entry["type"] == "row"])


class ReadLog:
    def __init__(self) -> None:
        self.statements: list[bytes] = []
        #: An encoded outcome, or the chunks of a cursor, of which the last may still be arriving.
        self._outcomes: list[bytes | list[bytes]] = []
        self._size_bytes = 0

    def add_statement(self, statement: bytes, outcome: JsonObject | list[bytes]) -> bool:
        """Takes the result of a pipeline or the chunks of a cursor. Returns false if it is full."""
        if self._outcomes:
            last = self._outcomes[-1]
            self._size_bytes += len(last) if isinstance(last, bytes) else sum(map(len, last))
        self._size_bytes += len(statement)
        self.statements.append(statement)
        if isinstance(outcome, list):
            self._outcomes.append(outcome)
        else:
            self._outcomes.append(_encode_outcome(outcome["cols"], outcome["rows"]))
        return self._size_bytes <= MAX_SIZE_BYTES and len(self.statements) <= _MAX_STATEMENT_COUNT

    def decode_outcomes(self) -> list[bytes | None]:
        return [
            outcome if isinstance(outcome, bytes) else _decode_transcript(b"".join(outcome))
            for outcome in self._outcomes
        ]


def encode_outcomes(results: list[JsonObject]) -> list[bytes]:
    return [_encode_outcome(result["cols"], result["rows"]) for result in results]
