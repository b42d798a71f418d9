# `H5close` drops the whole save of a job that ends well

**Showed.** A model wrote a whole save and left the file to `H5close`. It opened the file again, read the save before with success, and exited with 0. Standard error said that the program had ended.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `judge_hdf5_close` in `bindings/mpiio/shim/hdf5_closes.c` takes every `H5close` for the end of the program. That was meant to mend [another bug](h5close-before-a-failing-exit.md).

**Fix.** That rule is undone: before the program's end, `H5close` counts as a close by the program.

**Cost.** The other bug needed another fix.

**Test.** `stored/h5close_drops_the_whole_save_of_a_job_that_ends_well`.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).
