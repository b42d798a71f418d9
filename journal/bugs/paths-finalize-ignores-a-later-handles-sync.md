# `MPI_Finalize` ignores a sync through a later handle (open)

**Showed.** Under `SHEAF_PATHS`, rank 0 wrote a header through a handle of its own. All ranks then opened the file, wrote and synced, and nobody closed.
`MPI_Finalize` kept the previous file and named the draft, although every rank had synced the file since its last change. A stored file is committed. f2a3dec does the same.

**Found by.** A review of the tests of [the promises that the recorded check does not reach](../rows-outside-the-check.md).

**Cause.** Each handle notes by itself whether it has been synced, and a sync clears only the note of the handle that it is given.

**Fix.** None has been tried. A sync could also sync the process's other handles on that draft, but must pass over one with a write under way, as on another thread.
That is not enough: MPI may hold a handle's writes back until its own sync or close, as OMPIO can with the shared pointer, and that sync is collective over other ranks. A mistake would commit a file that lacks a write, where now the previous one stays.

**Test.** `testing/regressions/paths/finalize_drops_a_file_synced_through_a_later_handle`, which is expected to fail.

**Cost.** None.
