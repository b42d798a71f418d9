# A read in external32 missed a write to part of a number

**Showed.** A rank overwrote one byte of a stored number, and read the number in `external32`. It got the old value.

**Found by.** The outside review.

**Cause.** A read copies the stored bytes, and then the writes that are still in memory. The converter took the second copy for the start of a number, and waited for the rest.

**Fix.** Before a converted read, the writes in the buffer and the overlay are stored, so each number comes from one layer.

**Test.** `stored/external32_read_misses_own_write`, in `testing/regressions`.

**Cost.** Such a read after a small write costs three syncs of the disks. A collective read of a writable file has one more reduction. Not measured.
