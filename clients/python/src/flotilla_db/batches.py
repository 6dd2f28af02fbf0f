"""The encoding of Hrana batches, and the decoding of their results."""

import json
from collections.abc import Iterable, Iterator, Sequence

from .errors import DatabaseError, create_error
from .values import JsonObject, Parameters, encode_arguments, encode_json

# Half of the server's limits on a request and on its response, which are 32 MiB each.
_MAX_BATCH_BYTES = 16 << 20
_MAX_BATCH_STATEMENT_COUNT = 100_000

STORED_SQL_ID = 1
CLOSE_SQL_REQUEST = encode_json({"type": "close_sql", "sql_id": STORED_SQL_ID})


def encode_sql(sql: str) -> bytes:
    return encode_json({"sql": sql})


def encode_steps(statements: list[bytes]) -> list[bytes]:
    """Each statement runs if the previous one has succeeded."""
    return [b'{"stmt":%b}' % statements[0]] + [
        b'{"stmt":%b,"condition":{"type":"ok","step":%d}}' % (statement, index)
        for index, statement in enumerate(statements[1:])
    ]


def encode_batch(statements: list[bytes], *, rolls_back: bool = False) -> bytes:
    """`rolls_back` undoes a failed batch."""
    steps = encode_steps(statements)
    if rolls_back:
        condition = {"type": "not", "cond": {"type": "is_autocommit"}}
        steps.append(encode_json({"stmt": {"sql": "ROLLBACK"}, "condition": condition}))
    return b'{"batch":{"steps":[%b]},"type":"batch"}' % b",".join(steps)


def decode_batch(result: JsonObject) -> tuple[list[JsonObject], DatabaseError | None]:
    """Returns the results of the statements before the first error, and that error."""
    if result["type"] == "error":
        return [], create_error(result["error"])
    batch = result["response"]["result"]
    for index, error in enumerate(batch["step_errors"]):
        if error is not None:
            return batch["step_results"][:index], create_error(error)
    return [step for step in batch["step_results"] if step is not None], None


def split_batches(
    sql: str, parameter_sets: Iterable[Parameters]
) -> Iterator[tuple[list[bytes], bool]]:
    """Yields executions of the stored `sql` that fit a request, and whether they are the last."""
    statements: list[bytes] = []
    size_bytes = 0
    for parameters in parameter_sets:
        fields = encode_arguments(sql, parameters)
        statement = encode_json({"sql_id": STORED_SQL_ID, "want_rows": False, **fields})
        is_too_large = size_bytes + len(statement) > _MAX_BATCH_BYTES
        if statements and (is_too_large or len(statements) == _MAX_BATCH_STATEMENT_COUNT):
            yield statements, False
            statements, size_bytes = [], 0
        statements.append(statement)
        size_bytes += len(statement)
    if statements:
        yield statements, True


def estimate_row_bytes(values: Iterable[object]) -> int:
    """Returns about the size in a request of `values`, which a framework may not have adapted yet."""
    return sum(
        2 * memoryview(value).nbytes
        if isinstance(value, bytes | bytearray | memoryview)
        else len(json.dumps(value if isinstance(value, str) else repr(value)))
        for value in values
        if isinstance(value, str | bytes | bytearray | memoryview | dict | list | tuple)
    )


def limit_batch_size(row_sizes: Sequence[int], max_row_count: int) -> int:
    """Returns the largest count, of at least 1, for which any consecutive rows fit a request."""
    row_count, start, size_bytes = max_row_count, 0, 0
    for end, row_bytes in enumerate(row_sizes):
        size_bytes += row_bytes
        while end > start and (size_bytes > _MAX_BATCH_BYTES or end - start >= row_count):
            row_count = min(row_count, end - start)
            size_bytes -= row_sizes[start]
            start += 1
    return row_count
