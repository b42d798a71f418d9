# Fortran: the component of a polymorphic argument passes for contiguous

**Showed.** A procedure takes `class(cell), target :: cells(:)`, and adds `cells%t`. `cell` has only that component, and the model's cells extend it by another.
The save gave `SHEAF_OK`, with 999 wrong cells of 1000. No copy is involved. With a pointer argument, or two components in `cell`, the save is refused. gfortran 12 to 15 are alike.

**Found by.** A tester of the clients.

**Cause.** The compiler describes the component with the stride of the declared type, so `c_is_contiguous` in `add_float64` of `bindings/fortran/sheaf.f90` sees no gaps.

**Fix.** The descriptor still has the type of the cells. `is_plain` compares that with the declared type, and so refuses a component whatever stride it has.
An array that is a component of one element is not refused: 37 such and other valid forms were tried with gfortran 12 and 14.

**Test.** `interfaces/fortran_component_of_a_polymorphic_argument_saves_garbage`.

**Cost.** None.
