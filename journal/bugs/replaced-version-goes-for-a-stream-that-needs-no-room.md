# Replaced version goes for a stream that needs no room

**Showed.** On a tight disk, an fwrite that rewrites another file in place, and so takes no room, removes a path's last whole version. That breaks promise 144.

**Found by.** A tester of the fixes.

**Cause.** `make_room_for` in bindings/mpiio/shim/room.c compares the free room with the length and 256 KiB more, wherever the stream stands.

**Fix.** Nothing looks ahead for a stream any more. Only a write that has failed frees room.

**Test.** `paths/replaced_version_goes_for_a_stream_that_needs_no_room`.
