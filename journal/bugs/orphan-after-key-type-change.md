# An older orphan failed the rebuild of its parent

**Found by** an independent model tester of the engine. No release had it.

**How it showed.** A transaction rebuilt a parent with a `TEXT` key in place of an `INTEGER` one. Its `COMMIT` failed on an older orphan that it had not touched.

**Cause.** The [identity of a violation](deferred-key-identity.md) had the key's values after the affinity of the parent's index: 9 before, and `'9'` after.

**Twin.** The values also had the order of that index's columns.

**Fix.** `flotillaIdentifyViolation` reads the values from the child row again, in the key's own order, and converts numbers to text, since a rebuild can change the child's type too. That costs one read for each column of an orphan's key.

**Test.** `older_orphans_are_identified_independently_of_the_parent_key` and `older_orphans_are_identified_independently_of_the_child_type` failed before.

**Floats.** A second tester found that a rebuild of the child from `REAL` to an integer type failed in 0.4.0, since `9.0` and `9` differ as text. `flotillaNormalizeKey` now makes 9, 9.0 and `'9.0'` equal, but not `'09'`.
`older_orphan_survives_a_rebuild_from_floats_to_integers` and `older_orphan_survives_each_conversion_of_its_type` failed before.
