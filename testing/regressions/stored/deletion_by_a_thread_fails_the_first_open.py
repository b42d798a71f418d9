#!/usr/bin/python3
"""docs/mpiio.md: all the ranks of a job may open a stored file for writing, with or without a name service. Here MPICH's is a shared one.
A thread of rank 0 deletes an old stored file, on a slow disk, while all ranks make the job's first open, of another file. Every call must
succeed, and the file must be saved. In the control the deletion has ended before the open."""
from steps import *

SOURCE = """
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static int deleted;
static void *prune(void *unused) { return deleted = MPI_File_delete("sheaf:old", MPI_INFO_NULL), unused; }
int main(int count, char **words) {
    int rank;
    pthread_t thread;
    MPI_File file;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &rank);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) pthread_create(&thread, NULL, prune, NULL);
    while (access(words[1], F_OK)) usleep(10000);
    if (rank == 0 && count > 3) pthread_join(thread, NULL);
    int code = MPI_File_open(MPI_COMM_WORLD, words[2], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (!code) code = MPI_File_write_at_all(file, rank, "n", 1, MPI_BYTE, MPI_STATUS_IGNORE) ?: MPI_File_close(&file);
    if (rank == 0 && count == 3) pthread_join(thread, NULL);
    MPI_Finalize();
    return code || deleted;
}
"""
(SCRATCH / "prune.c").write_text(SOURCE)
MPIEXEC["mpich"] += name_server()


def case(*waits):
    folder = Folder()
    take(folder, ["open a world new sheaf:old", "write_all a 0+ 4 o", "close a"], mpi="mpich")
    slow = fault(folder, "*old*", errno=-2, SHIM_SLEEP=4)
    go = folder.dir.with_suffix(".go")
    with Launch(folder, [compiled(SCRATCH / "prune.c", "-pthread", cc="mpicc.mpich"), go, "sheaf:new", *waits], 2, "mpich", **slow) as job:
        require(eventually(lambda: "FAULT" in read_or_empty(slow["SHIM_LOG"]), 60), "the deletion was not slow")
        go.touch()
        require(job.ends(), "the job did not end")
        return exported(folder, "new") if job.process.returncode == 0 else job.err()[:200]


require(case("waits") == "n*2", "the control went wrong")
found = case()
verdict(found == "n*2", f"the new file should be n*2, and is: {found}")
