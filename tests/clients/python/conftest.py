import pytest
from fixture import Database, create_database


@pytest.fixture
def database() -> Database:
    return create_database()
