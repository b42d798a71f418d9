# On Lustre, the read-back wipes another rank's write

**Showed.** Rank 0 made an independent write through a view with gaps. Once that had reached the file, and during its sync, rank 1 made a plain write into a gap.
Every call succeeded, and the committed file lacked rank 1's bytes. The same order was safe before writes were read back. Lustre was imitated.

**Promise.** 47.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** ROMIO writes the gaps too, as it has read them, and a plain write takes no lock. `finish` in `bindings/mpiio/shim/failed_writes.c` finds other bytes in the gap, takes its own for lost, and writes the old ones again.
ROMIO alone has this race only between its read and its write. The read-back adds the whole of a sync.

**Fix.** The layer keeps what MPI has read for such a write, and compares only the bytes that MPI has changed. It writes again only if those are lost and no gap has changed. If both have, the close fails.

**Test.** `paths/lustre_read_back_wipes_another_ranks_write`.
