from typing import Any

import libsql
from fixture import Database
from sqlalchemy import Engine, create_engine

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
