# Fortran's open of an old file missed the restart

**Showed.** With nothing at the path, `open(status='old')` failed, and the model started cold. On an ordinary path its first save then removed the only copy.

**Found by.** A tester, which was a language model.

**Cause.** gfortran opens for reading and writing, and only opens for reading asked the store.

**Fix.** Every open that does not empty the file asks, also before it would create one. So do `freopen`, `euidaccess`, the calls of older C libraries, and those that begin at a directory's descriptor.

**Test.** `stored/fortran_open_of_an_old_file_misses_the_restart`, and `stored/every_way_to_look_finds_the_same_file`.

**Cost.** One `faccessat` before an open that may both read and create.
