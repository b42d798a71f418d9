#!/usr/bin/python3
"""docs/mpiio.md: exit handlers and destructors may close a file, and a close after MPI_Finalize gives the result of that. A job's scratch
file has MPI_MODE_DELETE_ON_CLOSE, and is closed after MPI_Finalize. If that close succeeds, the file must have gone. In the control it is
closed before."""
from steps import *

SOURCE = """
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int main(int count, char **words) {
    MPI_File file;
    int is_late = !strcmp(words[1], "late");
    MPI_Init(&count, &words);
    MPI_File_open(MPI_COMM_WORLD, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, "s", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    if (count > 2) MPI_File_sync(file);
    if (is_late) MPI_Finalize();
    puts(MPI_File_close(&file) ? "failed" : "closed");
    return is_late ? 0 : MPI_Finalize();
}
"""
(SCRATCH / "scratch.c").write_text(SOURCE)


def case(*words):
    folder = Folder()
    with Launch(folder, [compiled(SCRATCH / "scratch.c", cc="mpicc.mpich"), *words], 1, "mpich") as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().strip(), exported(folder, "f")


require(case("early", "synced") == ("closed", None), "the control went wrong")
found = [case("late", "synced"), case("late")]
verdict(("closed", "s*1") not in found, f"the close's result and what is left of the file, with a sync and without: {found}")
