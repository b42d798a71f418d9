/* LD_PRELOAD: notes the hints that a file has got at its open, as a profiler may. */
#include <mpi.h>

int MPI_File_open(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *file) {
    MPI_Info used;
    int code = PMPI_File_open(comm, path, mode, info, file);
    if (code == MPI_SUCCESS && PMPI_File_get_info(*file, &used) == MPI_SUCCESS) PMPI_Info_free(&used);
    return code;
}
