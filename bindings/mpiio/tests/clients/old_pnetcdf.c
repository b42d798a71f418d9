/* Stands in for the versions of PnetCDF that remove the file which they clobber. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int ncmpi_create(MPI_Comm comm, const char *path, int mode, MPI_Info info, int *id) {
    MPI_File file;
    if (getenv("BY_MPI") ? MPI_File_delete(path, info) : unlink(path)) return -1;
    return MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_RDWR, info, &file);
}
