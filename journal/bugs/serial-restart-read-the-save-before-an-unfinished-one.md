# A serial restart read the save before an unfinished one

**Showed.** A job left its close to HDF5, and ended well. The next read with HDF5's default driver, and got the older save.

**Found by.** A tester, which was a language model.

**Cause.** Only `MPI_File_open` asked about unfinished files.

**Fix.** The judge of plain opens calls the same checks. See [the design](../one-judge.md).

**Test.** `stored/serial_restart_reads_the_save_before_an_unfinished_one`.

**Cost.** One more question to the store for a plain open of a flat file.
