#!/usr/bin/python3
"""Promise 138: unchanged programs work. A model links a library whose printf keeps a log.
That log must have the model's line. The control is the same job without the layer."""

from rig import SCRATCH, Mpi, folder, read_or_empty, require, run, verdict

LIBRARY = """
#include <stdarg.h>
#include <stdio.h>
int printf(const char *format, ...) {
    FILE *log = fopen("log", "a");
    va_list values;
    va_start(values, format);
    int length = vfprintf(log, format, values);
    va_end(values);
    fclose(log);
    return length;
}
"""
MODEL = """
#include <mpi.h>
#include <stdio.h>
int main(int count, char **words) {
    MPI_Init(&count, &words);
    printf("step %d %d %d %d %d %d %d %d %g %g %g %g %g %g %g %g %g %Lg",
           count, 2, 3, 4, 5, 6, 7, 8, .1, .2, .3, .4, .5, .6, .7, .8, .9, 1.L);
    return MPI_Finalize();
}
"""
# It has more arguments of each kind than registers hold.
LINE = "step 1 2 3 4 5 6 7 8 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 0.9 1"
(SCRATCH / "log.c").write_text(LIBRARY)
(SCRATCH / "model.c").write_text(MODEL)
run("cc", "-shared", "-fPIC", SCRATCH / "log.c", "-o", SCRATCH / "log.so")
run("mpicc.mpich", SCRATCH / "model.c", SCRATCH / "log.so", "-o", SCRATCH / "model")


def logged(sheaf):
    where = folder()
    job = Mpi("mpich", 1, where, [SCRATCH / "model"], sheaf=sheaf).wait()
    require(job.process.returncode == 0, f"the job failed: {job.err[-300:]}")
    return read_or_empty(where / "log")


require(logged(sheaf=False) == LINE, "the control has no log")
found = logged(sheaf=True)
verdict(found == LINE, f"the library's log has {found!r}")
