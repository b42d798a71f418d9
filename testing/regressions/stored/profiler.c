/* LD_PRELOAD: counts opens, closes and calls for hints, as a profiler does. */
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

int MPI_Info_set(MPI_Info info, const char *key, const char *value) {
    int code = PMPI_Info_set(info, key, value);
    return calls++, code;
}

int MPI_Info_free(MPI_Info *info) {
    int code = PMPI_Info_free(info);
    return calls++, code;
}
