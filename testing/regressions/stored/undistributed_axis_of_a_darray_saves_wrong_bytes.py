#!/usr/bin/python3
"""Promise 61: views and datatypes give the bytes that MPI defines. Four ranks in a grid of 2 by 2 write an array through a view made by
MPI_Type_create_darray, whose second axis is MPI_DISTRIBUTE_NONE. Open MPI accepts that. The stored file must be what Open MPI alone
writes, or the job must get an error. In the control the grid is 4 by 1."""
from steps import *

SOURCE = """
#include <mpi.h>
#include <stdlib.h>
int main(int count, char **words) {
    int rank, size, columns = atoi(words[2]), sizes[] = {4, 4}, grid[] = {4 / columns, columns};
    int kinds[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_NONE}, blocks[] = {MPI_DISTRIBUTE_DFLT_DARG, MPI_DISTRIBUTE_DFLT_DARG};
    char whole[] = "abcdefghijklmnop", own[16];
    MPI_Datatype part;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Type_create_darray(4, rank, 2, sizes, kinds, blocks, grid, MPI_ORDER_C, MPI_CHAR, &part);
    MPI_Type_commit(&part);
    MPI_Type_size(part, &size);
    /* MPI itself picks this rank's cells. */
    MPI_Sendrecv(whole, 1, part, 0, 0, own, size, MPI_CHAR, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_CHAR, part, "native", MPI_INFO_NULL);
    MPI_File_write_all(file, own, size, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    return MPI_Finalize();
}
"""
WHOLE = b"abcdefghijklmnop"
(SCRATCH / "darray.c").write_text(SOURCE)


def written(store, path, columns):
    with Launch(store, [compiled(SCRATCH / "darray.c", cc="mpicc.openmpi"), path, columns], 4) as job:
        require(job.ends(), "the job did not end")
        if job.process.returncode:
            return "refused" if "sheaf:" in job.err() else job.err()[-300:]
        if store.env:
            run(RELEASE / "sheaf", "export", "array", job.dir / "array", **store.env)
        return (job.dir / "array").read_bytes()


require(written(Plain, "array", 2) == written(Folder(), "sheaf:array", 1) == WHOLE, "a control went wrong")
found = written(Folder(), "sheaf:array", 2)
verdict(found in [WHOLE, "refused"], f"the file should be {WHOLE}, and is {found}")
