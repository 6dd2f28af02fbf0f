"""What differs from Django's SQLite backend, which consults the client's own SQLite library."""

from django.db.backends.sqlite3 import features as sqlite_features


class DatabaseFeatures(sqlite_features.DatabaseFeatures):
    can_return_columns_from_insert = True
    can_return_rows_from_bulk_insert = True
    # The server takes 32,766, but Django sends more parameters than it counts.
    max_query_params = 999
    supports_aggregate_order_by_clause = True
    supports_json_field = True
    supports_uuid7_function = True
    test_db_allows_multiple_connections = True
