# An idle buffer took a server past 512 MB

**Showed.** In a second recovery of a full catalog, a server peaked at 538 and 539 MB, in 2 runs of 14.

**Found by.** Repeating `servers/grown_catalog_breaks_server_memory`, since its figures were close to the limit.

**Cause.** A server reads its copy of the catalog into one buffer, here of 80 MB. The pool kept that for good, beside every later read of the catalog.

**Fix.** After reading a file of over 32 MiB, a server gives its idle buffers back.

| tried | the peaks of recoveries, MB |
| --- | --- |
| `malloc_trim` before each large allocation, by a preload | 413 to 432 in 3 runs, which is within the usual range |
| mapping each record by itself, by a preload | 404 and 455 |
| storing a large copy waits for the turn that whole reads take | 435 to 537. Two of 7 were over the limit |
| that, and the fix | 292 to 453 in 12 runs |
| **the fix alone** | 293 to 459 in 12 runs |

The last three rows are of a debug build. The first three were wrong guesses, and a log of each large allocation then showed the buffer.

**Test.** `servers/grown_catalog_breaks_server_memory`, which showed it only now and then.

**Left.** Two whole answers of the catalog can still be in memory at once, and the second reader was not identified. The start of a whole cluster took
at most 457 MB in those 12 runs, where it took up to 537. That bug stays listed until a release build shows the same.

**Cost.** Each page of a recovery reads the copy into fresh memory. Not measured.
