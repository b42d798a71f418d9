# A view in external32 ignored MPI_LB and MPI_UB

**Showed.** Two ranks interleaved their cells through a file type whose extent came from `MPI_UB`. Every call succeeded, but the ranks wrote over each other, and the stored file had 5 of its 8 bytes. Open MPI has those markers in Fortran, with the same result.

**Found by.** A tester of the clients.

**Cause.** `External::of` in `bindings/mpiio/src/datatype.rs` takes a marker for a type of no bytes, which `External::bounds` then drops.

**Fix.** Each bound is worked out by itself. A marker sets one, as a resized type sets both.

**Test.** `stored/external32_ignores_an_upper_bound_marker`.
