/* A library with BYTES of thread-local data, as a Fortran module with `threadprivate` arrays that Python loads. */
_Thread_local char work[BYTES];

void compute(void) {
    work[0] = 1;
}
