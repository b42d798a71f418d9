#!/usr/bin/python3
"""A job's scratch file has MPI_MODE_DELETE_ON_CLOSE, is synced, and is closed after MPI_Finalize. If that close succeeds, the file must
have gone. In the control it is closed before."""
from rig import *

SOURCE = """
#include <mpi.h>
#include <stdio.h>
int main(int count, char **words) {
    MPI_File file;
    int is_late = count > 2;
    MPI_Init(&count, &words);
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, "s", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    if (is_late) MPI_Finalize();
    puts(MPI_File_close(&file) ? "failed" : "closed");
    return is_late ? 0 : MPI_Finalize();
}
"""
(SCRATCH / "scratch.c").write_text(SOURCE)


def case(*late):
    where = folder()
    program = compiled(SCRATCH / "scratch.c", cc="mpicc.mpich")
    told = run(*MPIEXEC["mpich"], "-n", 1, "env", f"LD_PRELOAD={layer('mpich')}", f"SHEAF_PATHS={where}", program, where / "f", *late)
    return told.strip(), (where / "f").exists()


require(case() == ("closed", False), "the control went wrong")
found = case("late")
verdict(found != ("closed", True), f"the close's result, and whether the file is there: {found}")
