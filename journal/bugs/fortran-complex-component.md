# Fortran: a complex component with a small gap passed for contiguous

**Showed.** `layout%add` of `cells%psi`, a complex beside one real. The save gave `SHEAF_OK` with 999 wrong cells of 1000, and a load overwrote the reals.

**Found by.** A tester of the fix of [components](fortran-component.md).

**Cause.** gfortran's `is_contiguous` counts a stride in whole cells, so 24 bytes passed for one cell of 16.

**Fix.** `add` asks `CFI_is_contiguous`, which counts bytes. The buffers of `sheaf_write_all` and `sheaf_read_all` were tried too, also through pointers and `associate`, and were right.

**Test.** `interfaces/fortran_complex_component_saves_garbage`.

**Cost.** None.
