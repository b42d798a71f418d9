#!/usr/bin/python3
"""Promise 138: unchanged MPI-IO programs work. A job's TMPDIR is named for the time of day, and so has a colon. Under MPICH it must still
save a stored file. The control's TMPDIR has a dash there."""

from steps import SCRATCH, Folder, Launch, compiled, exported, require, verdict

SOURCE = """
#include <mpi.h>
int main(int count, char **words) {
    MPI_File file;
    MPI_Init(&count, &words);
    if (MPI_File_open(MPI_COMM_WORLD, "sheaf:rst", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS) {
        MPI_File_write(file, "aaaa", 4, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    return MPI_Finalize();
}
"""
(SCRATCH / "saves.c").write_text(SOURCE)


def saved(name):
    store = Folder()
    (SCRATCH / name).mkdir()
    with Launch(store, [compiled(SCRATCH / "saves.c", cc="mpicc.mpich")], 1, "mpich", TMPDIR=SCRATCH / name) as job:
        require(job.ends(), "the job did not end")
    return exported(store, "rst")


require(saved("run-16-03") == "a*4", "the control went wrong")
found = saved("run-16:03")
verdict(found == "a*4", f"the file has {found}")
