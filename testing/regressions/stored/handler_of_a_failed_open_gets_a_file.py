#!/usr/bin/python3
"""Promise 138: unchanged MPI-IO programs work. MPI gives an error handler MPI_FILE_NULL if an open has failed. A model's handler lets that
pass, since a cold start has no restart file, and aborts for an error on an open file. The controls run without the layer."""

from steps import SCRATCH, Folder, Launch, Plain, compiled, require, verdict

SOURCE = """
#include <mpi.h>
static void handle(MPI_File *file, int *code, ...) {
    if (*file != MPI_FILE_NULL) MPI_Abort(MPI_COMM_WORLD, 7);
}
int main(int count, char **words) {
    MPI_Errhandler handler;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_File_create_errhandler(handle, &handler);
    MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    if (MPI_File_open(MPI_COMM_WORLD, "restart", MPI_MODE_RDONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS) return 1;
    return MPI_Finalize();
}
"""
(SCRATCH / "cold.c").write_text(SOURCE)


def starts(store, mpi):
    program = compiled(SCRATCH / "cold.c", cc=f"mpicc.{mpi}")
    with Launch(store, [program], 1, mpi, cwd=store.env and store.dir, SHEAF_FILES="restart") as job:
        require(job.ends(), "the job did not end")
        return job.process.returncode == 0


MPIS = ["mpich", "openmpi"]
require(all(starts(Plain, mpi) for mpi in MPIS), "a control went wrong")
aborted = [mpi for mpi in MPIS if not starts(Folder(), mpi)]
verdict(not aborted, f"cold starts that the handler aborted: {aborted}")
