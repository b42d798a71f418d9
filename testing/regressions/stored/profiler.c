/* LD_PRELOAD: counts opens and closes, as a profiler does. */
#include <mpi.h>

int calls;

int MPI_File_open(MPI_Comm comm, const char *path, int mode, MPI_Info info, MPI_File *file) {
    int code = PMPI_File_open(comm, path, mode, info, file);
    return calls++, code;
}

int MPI_File_close(MPI_File *file) {
    int code = PMPI_File_close(file);
    return calls++, code;
}
