# Repair held every manifest in memory

**Showed.** A file that 192 nodes had gathered kept 1,000 checkpoints. After one loss, the maintenance server went from 60 MB to 660, of 512.

**Found by.** The outside review.

**Cause.** A repair read the manifests of all a file's checkpoints at once, each with its own copy of the segments that they share.

**Fix.** A shared segment is held once, and one attempt takes one manifest and 32 MiB of others (`maintenance/manifest_batch.rs`). Further attempts take the rest.

**Test.** `servers/repair_holds_every_manifest_in_memory`; the tests in `manifest_batch.rs`.

**Cost.** A segment that checkpoints in two batches share is rebuilt, and then stored, once for each. Not measured.
