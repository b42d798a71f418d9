# A collective write could undo a later write

**Showed.** With no fault, and every call successful, a stored file had older bytes over newer ones. An independent write lost to an earlier
collective one, and a sync put old bytes over what another open had written and closed.

**Found by.** The outside review.

**Cause.** A collective write of moderate size was *deferred*: each rank kept its part until it next published. Rules then tried to restore the
order from what each rank remembered. They could not know what other opens had done, or stop a rank from publishing alone.

**Fix.** No write is deferred. All ranks publish before a collective write, and again before it returns, as they already did at
`MPI_THREAD_MULTIPLE`. The rules of order, and the history that they needed, are deleted.

**Test.** `stored/sync_puts_old_bytes_over_a_closed_write` and `stored/independent_write_loses_to_older_collective_one`, in `testing/regressions`.

**Cost.** A collective write of over 256 KiB in all now costs three syncs of the disks, and so does each 512 KiB of smaller ones.
That was measured earlier, at the two thread levels: 5.0 s against 0.55 s for 200 writes of 128 KiB a rank. Bulk calls and independent writes cost the same as before.

**Attacked.** 24 random programs of four ranks overwrote the same bytes by independent, collective and nonblocking writes of 7 bytes to 300 KB, with resizes, second handles,
and opens by one or two ranks. They ran in both formats of a folder, and at both thread levels. Every read and every checkpoint matched a model.
