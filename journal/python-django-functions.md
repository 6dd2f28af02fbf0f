# Django's functions in the server

## Problem

Django's SQLite backend defines about 30 SQL functions in Python, which a remote database cannot call. With a third-party backend,
`F("expires") + timedelta(days=30)` stored NULL.

## Options

| Option | Drawback |
|---|---|
| Translate to `strftime` and arithmetic in the backend (not built) | SQLite has no time zones, and keeps only milliseconds. An imported file whose index calls `django_date_extract` would not work |
| **Define them in the server, with Django's names** | `jiff` and its time zones in the binary |

The backend then inherits all of Django's SQL. The exceptions are names that sqlean's functions already have with other results: hashes as blobs, and
`lpad`, `rpad` and `repeat`, which refuse a NULL length. The backend's compiler adds the prefix `django_` to those, and writes `MIN` for `ANY_VALUE`.

The time zones are compiled in, because nodes with different system files would compute different index keys.

## Deliberate differences from Django

| Case | Django | Here |
|---|---|---|
| Arithmetic on a text that is no date | NULL | An error |
| A time plus a duration; a date plus a duration that is a float | NULL | The sum |
| Variance | Exact, from a list of all values | Welford's method, in constant memory. It skips NULL |

A test compares about 100 expressions on 400 rows with Django's own backend, in four time zones.
