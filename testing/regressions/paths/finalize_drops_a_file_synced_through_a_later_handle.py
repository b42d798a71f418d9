#!/usr/bin/python3
"""Promise 59: MPI_Finalize commits an open file if every rank has synced it since its last change. Rank 0 writes a header through
a handle of its own. Then all ranks open the file, write and sync, and nobody closes. In the control rank 0 syncs its own handle too."""
from rig import *

SOURCE = """
#include <mpi.h>
int main(int count, char **words) {
    MPI_File header, file;
    int rank, syncs_header = count > 1;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    if (rank == 0) {
        MPI_File_open(MPI_COMM_SELF, "f", MPI_MODE_RDWR, MPI_INFO_NULL, &header);
        MPI_File_write_at(header, 0, "H", 1, MPI_BYTE, MPI_STATUS_IGNORE);
        if (syncs_header) MPI_File_sync(header);
    }
    MPI_File_open(MPI_COMM_WORLD, "f", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 1 + rank, "n", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    return MPI_Finalize();
}
"""
(SCRATCH / "header.c").write_text(SOURCE)
client = program("mpich", SCRATCH / "header.c")


def case(*arguments):
    where = folder(f=b"ooo")
    job = Mpi("mpich", 2, where, [client, *arguments]).wait(300)
    require(job.process.returncode == 0, f"the job failed: {job.err}")
    return (where / "f").read_text(), job.err


require(case("sync")[0] == "Hnn", "the control went wrong")
found, said = case()
verdict(found == "Hnn", f"the file is {found}, and the job said: {said}")
