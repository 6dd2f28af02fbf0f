# A Turso push cascaded a key without its parent's affinity

- **Found by** an independent model tester of the fixes.
- **How it showed.** A replica set a `TEXT` key to `77`. The parent stored `'77'` and its child without a type `77`, so their join was empty.
- **Cause.** [The cascade](../turso-push.md#foreign-key-actions) assigned the step's argument, which the client logs unconverted.
- **Fix.** The key is read from the parent after the step, so SQLite does the conversion.
- **Test.** `push_cascades_the_key_that_the_parent_has_stored` failed before. It also has numeric parents, and two updates in one push.
- **Still open,** without a test: the read uses `=`, so it misses a composite key with a `NULL`.
