# Fortran's pieces overran a contiguous buffer

**Showed.** A save took the memory behind the buffer, and a read overwrote it.

**Found by.** A tester, which was a language model.

**Cause.** The size was checked only for a buffer with gaps.

**Fix.** It is checked for every array whose size is known.

**Test.** `interfaces/fortran_pieces_overrun_their_buffer`.

**Cost.** A section such as `t(1:1)` no longer stands for the rest of its array. The cell `t(1)` does.
