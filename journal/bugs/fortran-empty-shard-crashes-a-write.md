# Fortran: an empty shard crashes a write

**Found by.** A tester of the fixes to the clients.

**Showed.** The last of equal shards may start past the end, as `t(7:5, :)` does. `sheaf_write_all` of that section dies of SIGSEGV. `t(7:6, :)` works.
With gfortran 12 this is new in baed9691. With 14, some such sections crashed before that too.

**Cause.** `sheaf_write_all` (bindings/fortran/sheaf.f90) now hands the section unpacked to `write_packed`, whose `CONTIGUOUS` argument gfortran copies on entry.
That copy seems to take the negative extent for a length.

**Fix.** Only a buffer that has both cells and gaps is packed. Reads, attributes and `add` were tried with such sections too, and were right.

**Test.** `interfaces/fortran_empty_shard_crashes_a_write`.

**Cost.** None.
