#!/usr/bin/python3
"""Promises 55 and 59. A job opens its restart file with MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE, and never closes that handle. It then
saves the file, and the close succeeds. After MPI_Finalize the save must be there, as it is with MPI alone, stored or ordinary.
So it must if that handle may write. In the control the reader lacks the flag."""
from steps import *

SOURCE = """
#include <mpi.h>
#include <string.h>
static void save(const char *path, const char *byte) {
    MPI_File file;
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, rank, byte, 1, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}
int main(int count, char **words) {
    MPI_File reader;
    MPI_Init(&count, &words);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    save(words[1], "a");
    int access = count > 2 && !strcmp(words[2], "writer") ? MPI_MODE_RDWR : MPI_MODE_RDONLY;
    MPI_File_open(MPI_COMM_WORLD, words[1], access | (count > 2 ? MPI_MODE_DELETE_ON_CLOSE : 0), MPI_INFO_NULL, &reader);
    save(words[1], "b");
    return MPI_Finalize();
}
"""
(SCRATCH / "leak.c").write_text(SOURCE)


def left(store, path, mpi, *flag):
    with Launch(store, [compiled(SCRATCH / "leak.c", cc=f"mpicc.{mpi}"), path, *flag], 2, mpi, SHEAF_PATHS="*.nc") as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return exported(store, "f") if path.startswith("sheaf:") else (job.dir / path).exists() and runs((job.dir / path).read_bytes())


require(left(Plain, "f", "mpich", "reader") == left(Plain, "f", "mpich", "writer") == left(Folder(), "sheaf:f", "mpich") == "b*2", "a control went wrong")
found = {(path, mpi, kind): left(Folder(), path, mpi, kind)
         for path in ("sheaf:f", "f.nc") for mpi in MPIEXEC for kind in ("reader", "writer")}
verdict(set(found.values()) == {"b*2"}, f"the file should be b*2, and is {found}")
