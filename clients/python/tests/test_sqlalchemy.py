"""The SQLAlchemy dialect, and Alembic on it."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import sqlalchemy
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import ForeignKey, select, text
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    id: Mapped[int] = mapped_column(primary_key=True)
    balance: Mapped[int] = mapped_column(default=0)


class Card(Base):
    __tablename__ = "cards"
    id: Mapped[int] = mapped_column(primary_key=True)
    account_id: Mapped[int] = mapped_column(
        ForeignKey("accounts.id", ondelete="CASCADE", deferrable=True, initially="DEFERRED")
    )


@pytest.fixture
def engine(database, proxy):
    url = proxy.url.replace("http", "sqlite+flotilla")
    engine = sqlalchemy.create_engine(url, connect_args={"auth_token": database.token})
    Base.metadata.create_all(engine)
    yield engine
    engine.dispose()


def get_ids(engine, model):
    with Session(engine) as session:
        return session.scalars(select(model.id)).all()


@pytest.mark.parametrize(
    ("url", "expected_url", "expected_options"),
    [
        ("//host:1/db/a/", "http://host:1/db/a/", {}),
        ("//:token@[::1]/db/a?secure=true", "https://[::1]/db/a", {"auth_token": "token"}),
        ("//a.host?timeout=2&secure=false", "http://a.host/", {"timeout": 2}),
        ("//a?isolation_level=immediate", "http://a/", {"isolation_level": "IMMEDIATE"}),
        ("//a?isolation_level=AUTOCOMMIT", "http://a/", {"isolation_level": None}),
    ],
)
def test_url_gives_the_arguments(url, expected_url, expected_options):
    engine = sqlalchemy.create_engine("sqlite+flotilla:" + url)
    expected = ([expected_url], {"fallback_urls": (), **expected_options})
    assert engine.dialect.create_connect_args(engine.url) == expected


def test_misspelled_parameter_is_refused():
    with pytest.raises(sqlalchemy.exc.ArgumentError, match="secur"):
        sqlalchemy.create_engine("sqlite+flotilla://host/db/a/?secur=true")


def test_savepoint_may_be_the_first_statement(engine):
    with Session(engine) as session:
        with session.begin_nested():
            session.add(Account(id=1))
        session.rollback()
        session.add(Account(id=2**62 + 1))
        with pytest.raises(sqlalchemy.exc.IntegrityError), session.begin_nested():
            session.add(Account(id=3))
            session.execute(sqlalchemy.insert(Account), {"id": 3})
        session.commit()
    assert get_ids(engine, Account) == [2**62 + 1]


def test_next_session_does_not_commit_a_failed_transaction(engine):
    with Session(engine) as session, pytest.raises(sqlalchemy.exc.IntegrityError):
        session.add(Card(id=1, account_id=1))
        session.commit()
    with Session(engine) as session, session.begin():
        session.add(Account(id=1))
    assert (get_ids(engine, Account), get_ids(engine, Card)) == ([1], [])


def test_pooled_connection_works_after_a_lost_request(engine, proxy):
    with Session(engine) as session, pytest.raises(sqlalchemy.exc.OperationalError):
        session.execute(text("INSERT INTO accounts VALUES (1, 0)"))
        proxy.faults.append("drop_response")
        session.execute(text("INSERT INTO accounts VALUES (2, 0)"))
    assert get_ids(engine, Account) == []


@pytest.mark.parametrize("uses_for_update", [True, False])
def test_transactions_that_take_the_write_lock_do_not_conflict(engine, uses_for_update):
    with Session(engine) as session, session.begin():
        session.add(Account(id=1))
    if not uses_for_update:
        engine = engine.execution_options(isolation_level="IMMEDIATE")

    def add_to_balance(_):
        with Session(engine) as session, session.begin():
            session.get(Account, 1, with_for_update=uses_for_update).balance += 1

    with ThreadPoolExecutor(5) as executor:
        list(executor.map(add_to_balance, range(20)))
    with Session(engine) as session:
        assert session.get(Account, 1).balance == 20


def test_workers_that_update_their_own_rows_do_not_conflict(engine):
    with Session(engine) as session, session.begin():
        session.add_all(Account(id=index) for index in range(3))

    def add_to_balance(account_id):
        for _ in range(20):
            with Session(engine) as session, session.begin():
                session.get(Account, account_id).balance += 1

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(add_to_balance, range(3)))
    with Session(engine) as session:
        assert session.scalars(select(Account.balance)).all() == [20] * 3


@pytest.mark.xfail(strict=True, raises=sqlalchemy.exc.OperationalError, reason="a real conflict")
def test_workers_that_both_find_no_row_insert_their_own(engine):
    """Optuna's first trials do this. A local file allows it, and IMMEDIATE serializes it."""
    barrier = threading.Barrier(2)

    def add_account(account_id):
        with Session(engine) as session, session.begin():
            if session.scalars(select(Account)).first() is None:
                with contextlib.suppress(threading.BrokenBarrierError):
                    barrier.wait(timeout=30)
            session.add(Account(id=account_id))

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(add_account, range(2)))
    assert get_ids(engine, Account) == [0, 1]


def test_inserted_rows_may_exceed_one_request(engine):
    documents = sqlalchemy.Table(
        "documents",
        sqlalchemy.MetaData(),
        sqlalchemy.Column("id", sqlalchemy.Integer, primary_key=True),
        sqlalchemy.Column("body", sqlalchemy.Text),
    )
    with engine.begin() as connection:
        documents.create(connection)
        rows = [{"body": "x" * (1 << 20)}] * 36
        assert (
            len(connection.execute(documents.insert().returning(documents.c.id), rows).all()) == 36
        )


def test_alembic_rebuilds_a_parent_atomically_and_keeps_its_children(engine):
    with Session(engine) as session, session.begin():
        session.add_all([Account(id=1), Card(id=1, account_id=1)])
    for is_committed, expected_difference_count in [(False, 0), (True, 1)]:
        with engine.connect() as connection:
            connection.begin()
            context = MigrationContext.configure(connection)
            with Operations(context).batch_alter_table("accounts") as batch:
                batch.alter_column("balance", nullable=True)
            connection.commit() if is_committed else connection.rollback()
            assert len(compare_metadata(context, Base.metadata)) == expected_difference_count
    assert get_ids(engine, Card) == [1]
