# A handler of MPICH's C++ bindings is lost, or gets no valid file

**Showed.** A handler from `MPI::File::Create_errhandler` was not called on an ordinary path, or for a failed open of any file, and the call succeeded. On a stored file it got garbage, and crashed.

**Found by.** A tester of the fixes to MPI-IO.

**Cause.** MPICH gives such a handler an `MPI::File`, of which `relay` in `bindings/mpiio/shim/errors.c` copies only the first word. MPICH then [returns success](handler-is-never-called-under-mpich-5.md).

**Fix.** Such a handler gets no relay, so MPICH calls it itself. It must then neither throw nor close the file.

**Test.** `paths/handler_of_the_cxx_bindings_is_lost`.
