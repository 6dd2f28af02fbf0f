# A truncated dump replaced a good backup

**Found by** an independent model tester of the data tools.

**Symptom.** A node died during `db export --force` behind nginx with default settings. The command replaced a 78 MB backup by a prefix, with exit code 0.

**Cause.** Only HTTP's missing last chunk showed the failure. nginx speaks HTTP/1.0 to the node, takes the close for the end, and sends that chunk itself.

**Fix.** The output checks its own content before it gets its name. A dump's last statement must be `COMMIT;`. The statements are split, since a view's text can contain the
same lines. A SQLite file must have the size in its header. A failed check restarts the download, as a broken connection does.

**Twins.** The checks also cover standard output, a dump of `export --store`, and a proxy's page with status 200. A SQLite file of `export --store` crosses no proxy, and is not checked, so that a damaged header prevents no rescue. The rename was not synced, and now is. An import
already ends its body only at the end of the input, and the node refuses a truncated one.

**Cost.** The command scans each dump once.

**Test.** `truncated_export_replaces_no_file_and_is_repeated` cuts both formats at four offsets.
