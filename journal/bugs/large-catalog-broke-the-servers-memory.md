# A large catalog broke the servers' memory

**Showed.** With 500 files of 130 kB of attributes, servers peaked at up to 817 MB, of 512. With [the catalog's limit](large-catalog-never-saved-again.md) it was still 511.

**Found by.** The outside review.

**Cause.** Rewriting a server's copy held the catalog five or six times over, and the maintenance server kept two snapshots with all attributes.

**Fix.** The copy is encoded and decoded with one copy beside the records, read a record at a time, and written, read back and padded in steps of 4 MiB.
The snapshots of maintenance have no arrays or attributes.

**Test.** `servers/large_catalog_breaks_server_memory`; `records_that_span_steps_are_read_as_they_were_stored`.

**Cost.** None. What is stored has not changed.
