# A failed open took the error for another writer's lost bytes

**Showed.** On a model of Lustre, a flat save gave `SHEAF_OK` with 8 MB of `DIR/FILE` wrong. A client was evicted just as a second task opened the image.

**Found by.** The outside review.

**Cause.** Lustre reports a lost write once, to any descriptor. The second open failed after it had its descriptor, and closing that took the report.
`SharedWrites` counted every call on the file but the open, so the first task's sync succeeded.

**Fix.** The open is a counted call. A sync waits for it, and fails if it has failed.

**Test.** `folder/flat_eviction_error_is_lost_in_a_failed_open.py`, and `an_open_that_fails_late_fails_the_other_writers` in `sheaf-net`. Real Lustre was not tried.

**Cost.** A failed open makes the other tasks of its process write their part again. Not measured.

**Attacked.** Whole and partial saves met a hung open, write or sync of the image, failed writes and looks, and failures in each step of its copy. All succeeded with every byte.
The read-back on Lustre had left out [small files](lustre-untold-loss.md).
