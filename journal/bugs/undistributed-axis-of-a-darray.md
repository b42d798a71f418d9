# A darray with several ranks along an undistributed axis saved wrong bytes

**Showed.** Under Open MPI, four ranks in a grid of 2 by 2 wrote through a view with `MPI_DISTRIBUTE_NONE` on one axis. Every call succeeded, and the stored file had the wrong cells.

**Found by.** A tester.

**Cause.** The layer gives each rank all of such an axis. Open MPI, in C's order, cuts it into blocks.

**Fix.** Any datatype whose size differs from the one that MPI reports is refused with `MPI_ERR_TYPE`.

**Test.** `stored/undistributed_axis_of_a_darray_saves_wrong_bytes`.

**Cost.** Such a program must ask for `MPI_DISTRIBUTE_BLOCK`, which is what it was getting.
