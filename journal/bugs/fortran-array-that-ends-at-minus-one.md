# Fortran: an array whose last index ends at -1 is refused

**Showed.** A model has `x(0:n - 1)`, and one rank has no cells. The save fails on all ranks with "its array x is smaller than its halo". It has no halo. `snow(-3:-1)`, which is not empty, is refused too.

**Found by.** A tester of the clients.

**Cause.** `add` in `bindings/fortran/sheaf.f90` asks `size(data, axis)` of an argument of assumed rank that is no pointer. gfortran takes a last upper bound of -1 for the mark of an assumed size, and answers -1.

**Fix.** The procedures that have the program's pointer pass its bounds to `add`. Buffers and attributes with such bounds were right, and are tested in `interface.f90` too.

**Test.** `interfaces/fortran_array_that_ends_at_minus_one_is_refused`.

**Cost.** None.
