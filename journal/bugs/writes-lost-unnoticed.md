# A close succeeded without writes that had been dropped

**Showed.** Ranks wrote to a stored file, and then read it while the store failed for a moment. The read failed, the close succeeded, and the
checkpoint lacked the writes. A rank at its `ulimit -v` in `MPI_Barrier` lost its buffer in the same way, and other ranks hung.

**Found by.** The outside review.

**Cause.** Publishing takes the only copy of a write. Each caller had to note a failure as a loss, and a read, which publishes first, did not.
Nobody noted a panic, and a failed `mmap` of a buffer was one.

**Fix.** All that moves writes goes through `FileState::move_writes`, which counts an error or a panic as a loss. A read is now two steps: one
publishes, and the other moves no write. Buffers get their memory before any rank depends on it. Without room for the overlay, ranks store their writes instead.

**Test.** `stored/close_succeeds_after_a_read_lost_the_writes` and `stored/close_succeeds_after_a_panic_lost_the_writes`, in `testing/regressions`.

**Cost.** One more reduction when small writes are published together, and three in an exchange. Not measured.

**Attacked.** A program mixed independent, collective, nonblocking and atomic writes with barriers, reads and a second open. In some fifty runs in a folder, 1 to 20 calls
failed at a random place, before or after they took effect. Each close gave all ranks one result, and left all of its writes or none.
