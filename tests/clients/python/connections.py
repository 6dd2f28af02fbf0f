import dataclasses
import multiprocessing
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import libsql
from fixture import Database
from sqlalchemy import Engine, create_engine

ABORTING_INSERT = "INSERT INTO items VALUES (0) RETURNING zeroblob(30000000)"
PARENT_AND_CHILD = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT)",
    "CREATE TABLE child (parent_id INTEGER REFERENCES parent (id) ON DELETE CASCADE)",
    "INSERT INTO parent VALUES (1, 'a')",
    "INSERT INTO child VALUES (1)",
]


def connect(database: Database, token: str | None = None, node_index: int = 0) -> Any:
    auth_token = database.token if token is None else token
    return libsql.connect(database.urls[node_index], auth_token=auth_token)


def create_libsql_engine(database: Database, token: str | None = None) -> Engine:
    url = database.urls[0].replace("http://", "sqlite+libsql://")
    return create_engine(url, connect_args={"auth_token": token or database.token})


@contextmanager
def start_lossy_proxy(database: Database, sql_prefix: str) -> Iterator[Database]:
    """Loses the response to the first request with a statement that starts with `sql_prefix`."""
    has_lost_response = False

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            nonlocal has_lost_response
            body = self.rfile.read(int(self.headers["Content-Length"]))
            url = urllib.parse.urljoin(database.urls[0], self.path)
            request = urllib.request.Request(url, body, dict(self.headers))
            with urllib.request.urlopen(request) as response:
                content = response.read()
            if f'"sql":"{sql_prefix}'.encode() in body and not has_lost_response:
                has_lost_response = True
                return
            self.send_response(200)
            self.end_headers()
            self.wfile.write(content)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        # The client holds the interpreter's lock while it waits, so a thread could not answer.
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
        process.start()
        try:
            url = f"http://127.0.0.1:{server.server_port}/db/{database.name}/"
            yield dataclasses.replace(database, urls=[url])
        finally:
            process.kill()
