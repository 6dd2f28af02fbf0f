"""HTTP and Hrana requests, classified as docs/guarantees.md prescribes."""

import enum
import http.client
import json
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

ADMIN_TOKEN = "acceptance-admin-token-0123456789abcdef"
LONG_TIMEOUT = 90.0  # Above the default --request-timeout, so the node answers first.

Rows = list[list[Any]]


class Outcome(enum.StrEnum):
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    UNKNOWN = "unknown"


def classify_error(code: str) -> Outcome:
    is_unknown = code in ("OUTCOME_UNKNOWN", "CONNECTION_BROKEN", "CLIENT_TIMEOUT")
    return Outcome.UNKNOWN if is_unknown else Outcome.FAILED


@dataclass(frozen=True)
class Response:
    """A status of 0 means that no complete response arrived."""

    status: int
    code: str = ""
    body: bytes = b""

    def parse_json(self) -> Any:
        return json.loads(self.body)

    def get_outcome(self) -> Outcome:
        return Outcome.SUCCEEDED if self.status == 200 else classify_error(self.code)


@dataclass(frozen=True)
class SqlResponse:
    """`code` is that of the request, or else that of its first failed statement."""

    outcome: Outcome
    status: int
    code: str
    results: list[Rows]
    baton: str | None = None


@dataclass(frozen=True)
class Client:
    """Sends each request on a new connection. `address` is None for a node that is down."""

    address: str | None
    timeout: float = LONG_TIMEOUT
    token: str | None = ADMIN_TOKEN

    def send_request(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> Response:
        if self.address is None:
            return Response(0, "NOT_SENT")
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        authorization = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        connection = http.client.HTTPConnection(self.address, timeout=self.timeout)
        try:
            connection.connect()
        except OSError:
            return Response(0, "NOT_SENT")
        try:
            connection.request(method, path, body, {**authorization, **(headers or {})})
            response = connection.getresponse()
            content = response.read()
        except TimeoutError:
            return Response(0, "CLIENT_TIMEOUT")
        except (OSError, http.client.HTTPException):
            return Response(0, "CONNECTION_BROKEN")
        finally:
            connection.close()
        has_code = response.status != 200 and content.startswith(b"{")
        return Response(response.status, json.loads(content)["code"] if has_code else "", content)

    def send_required(self, method: str, path: str, body: Any = None) -> Response:
        response = self.send_request(method, path, body)
        if response.status != 200:
            raise RuntimeError(f"{method} {path} on {self.address} failed: {response}")
        return response

    def execute_pipeline(
        self,
        database: str,
        *statements: str,
        baton: str | None = None,
        close: bool = True,
        idempotency_key: str | None = None,
    ) -> SqlResponse:
        body = build_pipeline(*statements, baton=baton, close=close)
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
        response = self.send_request("POST", f"/db/{database}/v3/pipeline", body, headers)
        return parse_pipeline(response, len(statements))

    def execute_required(self, database: str, *statements: str) -> list[Rows]:
        response = self.execute_pipeline(database, *statements)
        if response.outcome != Outcome.SUCCEEDED:
            raise RuntimeError(f"{statements} in {database} on {self.address} failed: {response}")
        return response.results

    def execute_cursor(self, database: str, *statements: str) -> SqlResponse:
        """Runs a batch in which each step requires the success of the previous one."""
        steps: list[dict[str, Any]] = [{"stmt": {"sql": sql}} for sql in statements]
        for index, step in enumerate(steps[1:]):
            step["condition"] = {"type": "ok", "step": index}
        body = {"batch": {"steps": steps}}
        response = self.send_request("POST", f"/db/{database}/v3/cursor", body)
        if response.status != 200:
            return SqlResponse(response.get_outcome(), response.status, response.code, [])
        results: list[Rows] = []
        for entry in map(json.loads, response.body.splitlines()[1:]):
            if entry["type"] == "step_begin":
                results.append([])
            elif entry["type"] == "row":
                results[-1].append(decode_row(entry["row"]))
            elif entry["type"] in ("step_error", "error"):
                code = entry["error"]["code"]
                return SqlResponse(classify_error(code), 200, code, [])
        return SqlResponse(Outcome.SUCCEEDED, 200, "", results)


def build_pipeline(*statements: str, baton: str | None = None, close: bool = True) -> Any:
    requests: list[Any] = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    return {"baton": baton, "requests": requests + ([{"type": "close"}] if close else [])}


def parse_pipeline(response: Response, statement_count: int) -> SqlResponse:
    if response.status != 200:
        return SqlResponse(response.get_outcome(), response.status, response.code, [])
    document = response.parse_json()
    results = document["results"][:statement_count]
    for result in results:
        if result["type"] == "error":
            code = result["error"]["code"]
            return SqlResponse(classify_error(code), 200, code, [], document["baton"])
    rows = [list(map(decode_row, result["response"]["result"]["rows"])) for result in results]
    return SqlResponse(Outcome.SUCCEEDED, 200, "", rows, document["baton"])


def decode_row(row: list[Any]) -> list[Any]:
    return [int(cell["value"]) if cell["type"] == "integer" else cell.get("value") for cell in row]
