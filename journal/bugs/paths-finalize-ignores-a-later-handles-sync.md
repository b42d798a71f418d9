# `MPI_Finalize` ignored a sync through a later handle

**Showed.** Under `SHEAF_PATHS`, rank 0 wrote a header through a handle of its own. All ranks then opened the file, wrote and synced, and nobody closed.
`MPI_Finalize` kept the previous file and named the draft, although every rank had synced the file since its last change. A stored file is committed. f2a3dec does the same.

**Found by.** A review of the tests of [the promises that the recorded check does not reach](../rows-outside-the-check.md).

**Cause.** Each handle notes by itself whether it has been synced, and a sync clears only the note of the handle that it is given.

**Fix.** The program's sync or close also syncs the process's other handles on that draft. A mistake would commit a file that lacks a write, so it passes over three kinds, which still need a sync of their own:

- one with a write under way on another thread;
- one that has had a nonblocking or split write, or one at the shared pointer, since MPI may hold those back;
- one that has had a collective write, unless the whole job syncs, since any of its ranks may have written the bytes.

**Test.** `testing/regressions/paths/finalize_drops_a_file_synced_through_a_later_handle`.

**Cost.** One more `fsync` for each such handle that has changed the file.
