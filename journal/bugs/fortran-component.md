# A Fortran component saved freed memory

**Showed.** `layout%add` of `cells%t`, or of a pointer to it, saved 1000 wrong cells of 1000 with `SHEAF_OK`. Such a pointer, passed on as
an argument, also made `sheaf_write_all` and `sheaf_read_all` move the wrong cells.

**Found by.** The outside review.

**Cause.** gfortran passed a temporary copy, whose address the layout kept. Where it makes no copy, `is_contiguous` and its packing for an
assumed size both overlook the gaps.

**Fix.** `add` takes a pointer, for which no copy is made, and asks a `bind(c)` function whether there are gaps. If so, the next call fails
on all ranks. The buffer of pieces is `contiguous` with an assumed rank, which gfortran packs rightly.

**Test.** `interfaces/fortran_component_saves_garbage`, and `components` in `bindings/tests/interface.f90`. Only gfortran 12 was tried.

**Cost.** A program that adds a variable without the `target` attribute, against the guide, no longer compiles.

**Attacked.** Some 35 ways to pass an array were saved rightly or refused, at `-O0` and `-O2`: polymorphic and associated components, remapped
pointers, reversed sections, expressions and assumed sizes. One cost showed: gfortran 12 crashes as it compiles `z%im` as the buffer of
`sheaf_write_all`, where it used to make a copy. Copy such a part to an array of its own.
