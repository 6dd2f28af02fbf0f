# A damaged temporary file gave a wrong dump or a corrupt import

**Found by** an independent model tester of the operator's tools.

**Symptom.** The temporary file of an import was truncated, as when someone frees a full cache disk. The import succeeded, and the database had zeroed pages. One zeroed block during a SQL export gave a complete dump with another value.

**Cause.** The page cache checks each read against a hash, but transfers trusted the same disk.

**Fix.** A temporary file has a hash for each block of 4 KiB, and its size, in memory. Each read is checked, those of SQLite in the transfers' VFS. An integrity check would not have seen the changed value.

**Twins.** SQLite's sorter runs and temporary tables have the same check. So has its rollback journal, since a second tester showed that SQLite's own checksums let a damaged `ROLLBACK` pass.
That tester also saw the integrity check blame the input for a failed read.
The command line still trusts the disk of its own machine, where the input or the backup is too.

**Tests.** `damage_to_a_temporary_file_fails_its_transfer` and `damage_is_not_attributed_to_the_input` failed before. `read_returns_the_written_bytes_or_fails` is a property test.

**Cost.** 1 MiB of memory for each GiB, and one XXH3 of each block that is written or read. In single runs on a loaded machine, dumps with small pages or savepoints took up to twice the CPU time.

## A failed read

An independent model tester found that one `EIO` from the node's disk still gave `TRANSFER_INVALID`, in 35 of 600 dumps. Only a wrong hash was remembered, and SQLite reports a failed read as corruption.
The first failure is now remembered too. The test is `failed_read_is_reported_afterwards`.
