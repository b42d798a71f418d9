# Recovering a large catalog takes a server past 512 MB (open)

**Showed.** With 64 to 80 MiB of records, the largest server peaked at 352 MB after the saves, 509 after one `sheaf recover`, and 606 after a second.

**Found by.** A tester of the fix to a server's memory with a large catalog. Before that fix the same steps gave 577, 607 and 638.

**Cause.** By reading: a server holds the catalog several times over while it takes or gives a whole copy, and freed memory may stay resident.

**Fix.** None yet, for lack of time. A whole copy would have to travel in pages.

**Test.** `servers/grown_catalog_breaks_server_memory`, which is expected to fail.

**Cost.** None.
