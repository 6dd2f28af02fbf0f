"""`manage.py dbshell`, which runs `flotilla shell`."""

from collections.abc import Iterable
from typing import Any

from django.db.backends.base.client import BaseDatabaseClient

from .location import split_database_url


class DatabaseClient(BaseDatabaseClient):
    executable_name = "flotilla"

    @classmethod
    def settings_to_cmd_args_env(
        cls, settings_dict: dict[str, Any], parameters: Iterable[str]
    ) -> tuple[list[str], dict[str, str] | None]:
        cluster_url, name = split_database_url(settings_dict["NAME"])
        token = settings_dict["OPTIONS"].get("auth_token")
        arguments = [cls.executable_name, "shell", "--url", cluster_url, name, *parameters]
        return arguments, {"FLOTILLA_ADMIN_TOKEN": token} if token else None
