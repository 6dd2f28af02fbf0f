import pytest
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from connections import PARENT_AND_CHILD, create_libsql_engine
from fixture import Database
from sqlalchemy import Column, ForeignKey, Integer, func, inspect, select, text
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship


class Model(DeclarativeBase):
    pass


class Author(Model):
    __tablename__ = "authors"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(unique=True)
    books: Mapped[list["Book"]] = relationship(order_by="Book.title")


class Book(Model):
    __tablename__ = "books"
    id: Mapped[int] = mapped_column(primary_key=True)
    author_id: Mapped[int] = mapped_column(ForeignKey("authors.id"), index=True)
    title: Mapped[str]


def test_session_commits_and_rolls_back(database: Database) -> None:
    engine = create_libsql_engine(database)
    Model.metadata.create_all(engine)
    with Session(engine) as session:
        session.add(Author(name="a", books=[Book(title="x"), Book(title="y")]))
        session.commit()
        session.add(Author(name="b"))
        session.flush()
        session.add(Author(name="a"))
        with pytest.raises(ValueError, match="UNIQUE constraint failed: authors.name"):
            session.commit()
    with Session(engine) as session:
        author = session.scalars(select(Author)).one()
        assert [book.title for book in author.books] == ["x", "y"]


def test_alembic_reflects_and_migrates_the_schema(database: Database) -> None:
    engine = create_libsql_engine(database)
    Model.metadata.create_all(engine)
    with Session(engine) as session, session.begin():
        session.add(Author(name="a", books=[Book(title="x")]))
    with engine.begin() as connection:
        context = MigrationContext.configure(connection)
        assert compare_metadata(context, Model.metadata) == []
        with Operations(context).batch_alter_table("books", recreate="always") as table:
            table.add_column(Column("page_count", Integer, server_default="7"))
            table.alter_column("title", nullable=True)
    inspector = inspect(engine)
    nullable = [column["name"] for column in inspector.get_columns("books") if column["nullable"]]
    assert nullable == ["title", "page_count"]
    assert inspector.get_foreign_keys("books")[0]["referred_table"] == "authors"
    with engine.connect() as connection:
        rows = connection.exec_driver_sql("SELECT title, page_count FROM books")
        assert [tuple(row) for row in rows] == [("x", 7)]


def test_alembic_rebuilds_a_parent_without_deleting_children(database: Database) -> None:
    engine = create_libsql_engine(database)
    with engine.begin() as connection:
        for sql in PARENT_AND_CHILD:
            connection.exec_driver_sql(sql)
    with engine.begin() as connection:
        operations = Operations(MigrationContext.configure(connection))
        with operations.batch_alter_table("parent") as table:
            table.drop_column("name")
    with engine.connect() as connection:
        assert connection.exec_driver_sql("SELECT parent_id FROM child").scalars().all() == [1]


def test_read_only_token_cannot_write(database: Database) -> None:
    Model.metadata.create_all(create_libsql_engine(database))
    with Session(create_libsql_engine(database, database.read_only_token)) as session:
        assert session.scalar(select(func.count(Author.id))) == 0
        session.add(Author(name="a"))
        with pytest.raises(ValueError, match="read-?only"):
            session.commit()


def test_failed_commit_of_a_session_never_commits(database: Database) -> None:
    engine = create_libsql_engine(database)
    with engine.begin() as connection:
        connection.exec_driver_sql("CREATE TABLE parent (id INTEGER PRIMARY KEY)")
        connection.exec_driver_sql(
            "CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)"
        )
    with pytest.raises(ValueError, match="FOREIGN KEY"), Session(engine) as session:
        session.execute(text("INSERT INTO child VALUES (1)"))
        session.commit()
    # The pool has got the connection back without a rollback.
    with pytest.raises(ValueError, match="ROLLBACK"), Session(engine) as session:
        session.execute(text("INSERT INTO parent VALUES (1)"))
    with Session(engine) as session:
        session.execute(text("INSERT INTO parent VALUES (1)"))
        session.commit()
        assert session.scalar(text("SELECT count(*) FROM child")) == 0
