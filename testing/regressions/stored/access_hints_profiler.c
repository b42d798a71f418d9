/* LD_PRELOAD: notes the hints of a file at each independent read, as a profiler may. */
#include <mpi.h>

int MPI_File_read_at(MPI_File file, MPI_Offset offset, void *bytes, int count, MPI_Datatype type, MPI_Status *status) {
    MPI_Info used;
    if (PMPI_File_get_info(file, &used) == MPI_SUCCESS) PMPI_Info_free(&used);
    return PMPI_File_read_at(file, offset, bytes, count, type, status);
}
