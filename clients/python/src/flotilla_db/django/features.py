"""What differs from Django's SQLite backend, which consults the client's own SQLite library."""

from django.db.backends.sqlite3 import features as sqlite_features


class DatabaseFeatures(sqlite_features.DatabaseFeatures):
    can_return_columns_from_insert = True
    can_return_rows_from_bulk_insert = True
    # For `in_bulk`, which does not count those of a filter. `bulk_batch_size` has its own limit.
    max_query_params = 999
    supports_aggregate_order_by_clause = True
    supports_json_field = True
    supports_uuid7_function = True
    test_db_allows_multiple_connections = True
