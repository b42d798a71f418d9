# A field of small integers passed for HDF5's bookkeeping, and half a save was committed

**Showed.** An exit handler wrote 20 to every cell of one of two fields, and finalized without a flush. The restart read `20 1`, where the last whole save was `1 1`. With 21, nothing is committed.

**Found by.** A tester of the connectors.

**Cause.** `note_write` in `shim/flushes.c` asks `is_hdf5_bookkeeping` of every write once the end has begun. An old object header has no signature, so `has_extension_messages` reads the integers 15, 16, 19, 20, 23 and 24 as empty messages of the extension.

**Fix.** Only writes within HDF5's shutdown are excused, and no message of the extension may be empty.
A stripped static HDF5 does not show its shutdown, so there the bytes of an exit handler's writes still decide.

**Test.** `stored/small_integers_pass_for_hdf5s_bookkeeping`.

**Cost.** None.
