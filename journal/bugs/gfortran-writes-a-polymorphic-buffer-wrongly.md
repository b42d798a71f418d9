# gfortran saved the wrong bytes of a `class(*)` buffer

**Showed.** The reals 1 to 16 were saved as 1 2 2 3 3 4.

**Found by.** A tester, which was a language model.

**Cause.** Its descriptor has cells of 8 bytes, whatever their type.

**Fix.** A buffer with gaps is refused if it has no type, or if its cells overlap.

**Test.** `interfaces/gfortran_writes_the_wrong_bytes_of_a_polymorphic_buffer`.

**Cost.** None.
