# HDF5 zeroed written cells after a short count

**Showed.** A collective read of a partly written field gave zeros for 1,024 of 2,048 written cells, and overwrote a halo. With `H5Dread_multi` it overran the buffer.

**Found by.** A tester, which was a language model.

**Cause.** The read passed the end of the stored file, and the layer gave the true count. HDF5 then zeroes the tail of its buffer, whatever the memory type is. ROMIO gives the full count, so the program is right without Sheaf.

**Fix.** A short read by HDF5 into a derived type gets zeros in just the missing bytes, and the full count. The guess that an open is HDF5's was not enough: a program with a static HDF5 may count on the true count for its own files. So the stack must show HDF5's call too.

**Test.** `stored/hdf5_reads_a_partly_written_field`, and `stored/own_read_beside_a_static_hdf5_gets_the_true_count`.

**Cost.** With a static HDF5, a walk of the stack for each such short read.
