# Fortran: the component of an array of one cell was refused

**Showed.** `layout%add` of `cells%psi`, with one cell, made the save fail with `SHEAF_INVALID`.

**Found by.** A tester of the fix of [complex components](fortran-complex-component.md).

**Cause.** `CFI_is_contiguous` looks at the stride even of an axis of one cell.

**Fix.** An array of one cell has no gaps, so that is not asked.

**Test.** `interfaces/fortran_component_of_one_cell_is_refused`.

**Cost.** None.
