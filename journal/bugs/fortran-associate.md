# Fortran: a section named by ASSOCIATE moved the wrong cells

**Showed.** `sheaf_write_all`, `sheaf_read_all` and `set_attribute` gave `SHEAF_OK`, and took the first cells in memory, halo included.

**Found by.** A tester of the fix of [components](fortran-component.md).

**Cause.** gfortran 12 takes every such name for contiguous, so it packs none.

**Fix.** Buffers and attributes pass through a `bind(c)` procedure, which looks at the strides when it runs, and packs them if it must.

**Test.** `interfaces/fortran_associated_section_moves_the_wrong_cells`. Only gfortran 12 was tried.

**Cost.** None for a buffer without gaps.
