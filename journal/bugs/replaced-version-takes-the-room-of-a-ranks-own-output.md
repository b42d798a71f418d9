# Replaced version takes the room of a ranks own output

**Showed.** On a tight disk the replaced version now takes the room of the rank's own output: a short fwrite, one long fprintf, fwrite_unlocked and putc leave
it cut short, and mmap dies of SIGBUS. That breaks promises 50 and 144.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `keep` in crates/paths/src/replaced.rs always keeps the version, but `make_room_for` in shim/room.c first looks after 256 KiB, looks only after an
fprintf, and sees no other stream call or page fault.

**Fix.** All of glibc's streams write through one entry of a table. The layer puts its own function there, which frees room after a real failure, and carries on.

**Still open.** A store to a mapping still dies of `SIGBUS`. A wrapper of `mmap` was tried, and did not help under MPICH, whose UCX takes that function over.
The library may install no signal handler, and to free the room at `ftruncate` would be a guess.
So would to free it at `mmap`, were that seen through UCX's events: a program may map a sparse file and touch one page. Only the page fault shows the need. The kernel tells of that by the signal alone,
since `userfaultfd` covers no file on a disk. What is left is to move the version to another disk, which a node may not have.

**Test.** `paths/replaced_version_takes_the_room_of_a_ranks_own_output`.
