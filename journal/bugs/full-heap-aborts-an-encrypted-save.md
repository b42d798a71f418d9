# With a full heap, an encrypted save ended the process

**Showed.** A program on servers saved, filled its heap, and saved again. It ended with "memory allocation of 67616 bytes failed", with the reserve unspent. That breaks promise 26.

**Found by.** A tester of the clients.

**Cause.** A connection encrypted 64 KiB into one block, and read ahead into another. [The reserve](small-allocation-aborts.md) serves only blocks under 32 KiB.

**Fix.** Each record of 16 KiB has its own block, and four still go in one system call. The reader does without its long read-ahead if there is no room.

**Test.** `test_a_full_heap_has_room_to_encrypt` in `bindings/tests/test_installed.py`. `stored/encrypted_save_with_a_full_heap_aborts_the_job` shows it through MPI-IO.

**Cost.** Four allocations for each 64 KiB that is encrypted, in place of one.
