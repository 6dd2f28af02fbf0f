"""The assignable attributes of `sqlite3` that the driver does not have."""

from typing import NoReturn


class UnsupportedAttribute:
    """Unlike `__slots__`, it also refuses the assignment in a subclass, and names the alternative."""

    def __init__(self, advice: str) -> None:
        self._advice = advice

    def __set_name__(self, owner: type, name: str) -> None:
        self._message = f"flotilla_db.{owner.__name__} has no attribute {name!r}; {self._advice}"

    def __get__(self, instance: object, owner: type | None = None) -> NoReturn:
        raise AttributeError(self._message)

    def __set__(self, instance: object, value: object) -> NoReturn:
        raise AttributeError(self._message)
