"""The databases of `manage.py test`, which the admin API creates, forks and deletes."""

import sys
from typing import Any

import urllib3
from django.db import OperationalError
from django.db.backends.base.creation import TEST_DATABASE_PREFIX, BaseDatabaseCreation

from .location import split_database_url

_ADMIN_TIMEOUT_SECONDS = 120


class DatabaseCreation(BaseDatabaseCreation):
    def _get_test_db_name(self) -> str:
        """`TEST["NAME"]` is a URL, or the name of a database in the same cluster."""
        test_name = self.connection.settings_dict["TEST"]["NAME"]
        if test_name and "://" in test_name:
            return str(test_name)
        cluster_url, name = split_database_url(self.connection.settings_dict["NAME"])
        return f"{cluster_url}/db/{test_name or TEST_DATABASE_PREFIX + name}/"

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        url = self._get_test_db_name()
        exists = self._call_admin_api("POST", url, "/create") == "DATABASE_EXISTS"
        if exists and not keepdb:
            question = f"The test database {url} exists. Type 'yes' to delete it: "
            if not autoclobber and input(question) != "yes":
                sys.exit("Tests cancelled.")
            self._call_admin_api("DELETE", url)
            self._call_admin_api("POST", url, "/create")
        return url

    def get_test_db_clone_settings(self, suffix: str) -> dict[str, Any]:
        settings = self.connection.settings_dict
        return {**settings, "NAME": f"{settings['NAME'].rstrip('/')}_{suffix}/"}

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        clone_url = self.get_test_db_clone_settings(suffix)["NAME"]
        if not keepdb:
            self._call_admin_api("DELETE", clone_url)
        action = f"/fork/{split_database_url(clone_url)[1]}"
        self._call_admin_api("POST", self.connection.settings_dict["NAME"], action)

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        self._call_admin_api("DELETE", test_database_name)

    def _call_admin_api(self, method: str, database_url: str, action: str = "") -> str | None:
        """Returns the error code if the database already exists, or is already deleted."""
        cluster_url, name = split_database_url(database_url)
        options = self.connection.settings_dict["OPTIONS"]
        url = f"{cluster_url}/v1/namespaces/{name}{action}"
        headers = {"Authorization": f"Bearer {options.get('auth_token')}"}
        with urllib3.PoolManager(ssl_context=options.get("ssl_context"), retries=False) as pool:
            response = pool.request(method, url, headers=headers, timeout=_ADMIN_TIMEOUT_SECONDS)
        if response.status == 200:
            return None
        expected_code = "DATABASE_NOT_FOUND" if method == "DELETE" else "DATABASE_EXISTS"
        if expected_code.encode() in response.data:
            return expected_code
        raise OperationalError(
            f"{method} {url} has status {response.status}: {response.data.decode(errors='replace')};"
            " tests need the admin token as OPTIONS['auth_token']"
        )
