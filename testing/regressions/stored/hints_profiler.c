/* LD_PRELOAD: notes a file's hints at its close, as a profiler may, and frees them afterwards. */
#include <mpi.h>

int MPI_File_close(MPI_File *file) {
    MPI_Info hints;
    PMPI_File_get_info(*file, &hints);
    int code = PMPI_File_close(file);
    PMPI_Info_free(&hints);
    return code;
}
