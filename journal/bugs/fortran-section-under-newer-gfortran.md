# Fortran: with gfortran 13 or later, a section is saved and read as the wrong cells

**Showed.** A model gave `t(1:n, 1:n)`, the inside of an allocatable array with a halo, to `sheaf_write_all`. The save gave `SHEAF_OK`, with 90 wrong cells of 100.
`sheaf_read_all` and `sheaf_get_attribute` give wrong cells of a short section. A longer read spoils the heap, and the model aborts.
It takes a section with gaps of an allocatable, a pointer or an argument of assumed shape. gfortran 13.4, 14.4 and 15.3 show it, at `-O0` and `-O2`. 12.2 does not.

**Found by.** A tester of the clients.

**Cause.** For a `contiguous` argument of assumed rank, these compilers pack the section, but leave its old strides in the descriptor. `write_packed` and `copy_to_packed` in
`bindings/fortran/sheaf.f90`, which are there for [names from `associate`](fortran-associate.md), believe the strides. So they pick cells out of the packed copy a second time, and run past its end.

**Fix.** Only the three procedures with `bind(c)` pack. Every other takes the buffer without `contiguous`, which gave a true descriptor for each of 15 kinds of argument, with gfortran 12 and 14.
Calling those three directly is then an internal error of both compilers, so they are called through a pointer whose interface lacks `contiguous`, as C would call them.
Walking the descriptor in the library lost, since its layout differs between compilers.

**Test.** `interfaces/newer_gfortran_saves_the_wrong_cells_of_a_section`, which needs `NEW_GFORTRAN`.

**Cost.** None.
