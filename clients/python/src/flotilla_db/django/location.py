"""The parts of a database's URL that the admin API and the command line take."""

import re

from django.core.exceptions import ImproperlyConfigured


def split_database_url(url: str) -> tuple[str, str]:
    """Returns the URL of the cluster and the name of the database."""
    match = re.fullmatch(r"(https?://.+)/db/([^/]+)/?", url)
    if match is None:
        raise ImproperlyConfigured("this command needs the NAME http://HOST:PORT/db/NAME/")
    return match[1], match[2]
