# A close in a library's destructor ran that library's constructors again

**Showed.** A program exited with an error, and a shared library's destructor closed two files. The first close reset the library's variables, so the second file was never closed, and its save was lost.

**Found by.** A tester, who attacked [the fix for a static HDF5](hdf5-exit-committed-half-a-save.md), which had caused it.

**Cause.** The layer called `dlopen` on the close's caller, to look for HDF5's flag. glibc takes a library whose destructors have begun for one that has yet to be started.

**Fix.** Only a library that has HDF5's name is opened.

**Test.** `stored/close_in_a_destructor_starts_its_library_again`.

**Cost.** An HDF5 that is linked statically into a plug-in is not recognized, as before that fix.
