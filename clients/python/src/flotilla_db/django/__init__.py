"""The Django backend: `"ENGINE": "flotilla_db.django"`. It extends Django's SQLite backend."""
