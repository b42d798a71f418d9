# A link among the drafts cannot be read

**Showed.** After `cp -as` of a folder, a read of a draft through the copy failed with `ELOOP` while the layer was loaded.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** `flags_for` in `bindings/mpiio/shim/local_files.c` adds `O_NOFOLLOW` to opens for reading too.

**Fix.** Only an open that can change the file refuses a link.

**Test.** `paths/link_among_drafts_cannot_be_read`.
