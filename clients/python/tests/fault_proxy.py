"""An HTTP proxy before one node, which records SQL requests and injects faults."""

import contextlib
import threading
from collections import deque
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import urllib3

TIMEOUT_SECONDS = 60


@dataclass
class Request:
    path: str
    body: bytes
    key: str | None


class FaultProxy(ThreadingHTTPServer):
    """The faults are `drop_request`, `drop_response`, `bad_gateway`, `stream` and `cut_stream`,
    `delay_request`, which the node gets after the next one, and a pair of a status and a body that replace the response.
    """

    request_queue_size = 128

    def __init__(self, database_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        parts = urlsplit(database_url)
        self.node_origin = f"http://{parts.netloc}"
        self.origin = f"http://127.0.0.1:{self.server_port}"
        self.url = self.origin + parts.path
        self.pool = urllib3.connection_from_url(
            self.node_origin, maxsize=32, retries=False, timeout=TIMEOUT_SECONDS
        )
        self.requests = []
        #: One for each of the next SQL requests.
        self.faults = deque()
        self.delayed_requests = deque()
        #: Replaces the header `Flotilla-Owner`, which is otherwise removed.
        self.owner_urls = {}
        #: With the fault `stream`, the second half of the body waits for this.
        self.stream_gate = threading.Event()
        #: Makes it act as a node that reaches neither the store nor its peers.
        self.is_isolated = False

    def choose_fault(self, request):
        return self.faults.popleft() if self.faults else None

    def handle_error(self, request, client_address):
        """Clients disconnect at any time."""

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.stream_gate.set()
        self.shutdown()
        self.server_close()


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        is_unhealthy = self.server.is_isolated and self.path == "/health"
        self.forward_request(None, (503, b'{"code":"NOT_READY"}') if is_unhealthy else None)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        request = Request(self.path, body, self.headers["Idempotency-Key"])
        self.server.requests.append(request)
        if self.server.is_isolated:
            self.server.stream_gate.wait(TIMEOUT_SECONDS)
            return
        self.forward_request(body, self.server.choose_fault(request))

    def forward_request(self, body, fault):
        response, request = None, (self.command, self.path, body, self.headers)
        if fault == "delay_request":
            self.server.delayed_requests.append(request)
        elif fault != "drop_request":
            with contextlib.suppress(urllib3.exceptions.HTTPError):
                response = self.server.pool.urlopen(*request)
                while self.server.delayed_requests:
                    self.server.pool.urlopen(*self.server.delayed_requests.popleft())
        if response is None or fault == "drop_response":
            self.close_connection = True
        elif fault == "bad_gateway":
            self.send_error(502)
        elif isinstance(fault, tuple):
            self.send_response(fault[0])
            self.send_body(fault[1], None)
        else:
            self.send_response(response.status)
            if owner_url := self.server.owner_urls.get(response.headers.get("Flotilla-Owner")):
                self.send_header("Flotilla-Owner", owner_url)
            self.send_body(response.data, fault)

    def send_body(self, body, fault):
        if fault is None:
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)
            return
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        first_half, second_half = body[: len(body) // 2], body[len(body) // 2 :]
        self.wfile.write(b"%x\r\n%b\r\n" % (len(first_half), first_half))
        if fault == "stream" and self.server.stream_gate.wait(TIMEOUT_SECONDS):
            self.wfile.write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(second_half), second_half))
        else:
            self.close_connection = True

    def log_message(self, format, *arguments):
        pass
