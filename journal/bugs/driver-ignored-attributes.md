# `connection.autocommit = True` lost writes

- **Found by** an independent model tester of public bug reports.
- **How it showed.** The assignment succeeded, and `close()` rolled the writes back. `row_factory` and `text_factory` were ignored too. JupyterHub's `check_same_thread` was refused, although it needs no effect.
- **Cause.** Connections and cursors accepted any attribute.
- **Fix.** They have `__slots__`, as `sqlite3`'s objects in effect do. The three names raise also in a subclass, with the alternative. `connect` accepts `check_same_thread` and `cached_statements`.
- **Test.** `test_attribute_without_an_effect_cannot_be_assigned`, and `test_subclass_cannot_assign_autocommit`.
- **Cost.** A program that assigned one in vain now fails there.
