# On servers, a save with a full heap aborts the job

**Showed.** Under `ulimit -d` a model took all the memory that was left, and saved as before. It ended with "memory allocation of 67616 bytes failed", with the reserve unspent. The MPI-IO layer and the installed C library both do that. With `encrypt = false`, or in a folder, the same save succeeds.

**Promise.** Rows 26 and 27.

**Found by.** A tester of the clients.

**Cause.** `drain` in `net/src/os/tls.rs` takes room for 64 KiB of records with `Vec::with_capacity`, which cannot fail. The reserve serves only blocks under 32 KiB, since larger ones are meant to be checked.

**Fix.** None yet.

**Test.** `stored/encrypted_save_with_a_full_heap_aborts_the_job`.
