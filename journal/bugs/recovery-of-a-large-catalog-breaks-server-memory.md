# Recovering a large catalog took a server past 512 MB

**Showed.** With 64 to 80 MiB of records, the largest server peaked at 352 MB after the saves, 509 after one `sheaf recover`, and 606 after a second.

**Found by.** A tester of the fix to a server's memory with a large catalog. Before that fix the same steps gave 577, 607 and 638.

**Cause.** A server read the whole catalog on any of its threads. The freed records stayed resident in each of the allocator's four arenas, up to 430 MB at rest.
After a recovery its copy, repair and reclaiming also each read the whole catalog at once.

**Fix.** A server has one arena, and reads a catalog of more than 16 MiB once at a time.

**Test.** `servers/grown_catalog_breaks_server_memory`.

**Cost.** A server's threads share the allocator's lock.
With the other fixes of servers, a save of 2 GB or of 8 MB takes 7 to 9% longer, which may be noise ([measured](../cost-of-fixes.md#after-the-last-fixes)).
