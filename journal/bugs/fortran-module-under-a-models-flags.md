# The Fortran module broke under a model's flags

**Showed.** Compiled with `-fno-automatic`, the heat example ended with "allocate already allocated variable". With `-fno-realloc-lhs`, its calls gave "its array name is null".

**Found by.** A tester of the clients.

**Cause.** The first flag makes local variables static. The second stops assignments from allocating texts.

**Fix.** Procedures whose variables must be their own are `recursive`, and one procedure allocates all texts. Naming the flags in the guide would have been no fix.

**Test.** `interfaces/fortran_module_breaks_under_a_models_flags`, and the whole of `interface.f90` under both flags in `test_compiled.py`.

**Cost.** None.
