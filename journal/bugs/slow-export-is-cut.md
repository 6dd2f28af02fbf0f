# An export was cut as idle while its client read steadily

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have it.

**How it showed.** At 100 KB/s, an export in SQLite's format failed with "the client transferred no bytes for 60 s".

**Cause.** The timeout applied to a whole region of 8 MiB.

**Fix.** Regions are sent in the chunks of a dump, 256 KiB. `export_continues_while_its_client_reads_slowly` failed before.
