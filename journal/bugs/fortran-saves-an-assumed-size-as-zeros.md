# Fortran saved an array of assumed size as zeros

**Showed.** `t(nx, *)` was saved with no cell right, and not loaded, with `SHEAF_OK`.

**Found by.** A tester, which was a language model.

**Cause.** Its extent of -1 was taken for 0.

**Fix.** That extent is refused, unless the block starts at its array's end. gfortran marks an assumed size by the upper bound -1, so `t(0:*)` looks empty, and `t(-3:*)` three cells long. A save that has a block with that bound must cover its array ([why](../fortran-copies.md#assumed-sizes)).

**Test.** `interfaces/fortran_assumed_size_array_is_saved_as_zeros`, and `assumed_sizes` in `bindings/tests/copies.f90` under three compilers.

**Cost.** Under gfortran, an idle rank's `t(7:5)` must start at the array's end. A job with a block that ends at -1 sends its whole lists in each save, and cannot save that array in part. A message has one more field.
