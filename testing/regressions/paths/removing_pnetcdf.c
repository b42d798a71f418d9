/* LD_PRELOAD, behind the layer: stands in for the versions of PnetCDF that remove the file which they clobber.
 * It has only what pnetcdf_loser.c calls on one rank, and writes no header. */
#include <mpi.h>
#include <unistd.h>

static MPI_File file;

int ncmpi_create(MPI_Comm comm, const char *path, int mode, MPI_Info info, int *id) {
    *id = 0;
    return unlink(path) || MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_RDWR, info, &file);
}

int ncmpi_def_dim() { return 0; }
int ncmpi_def_var() { return 0; }
int ncmpi_enddef() { return 0; }

int ncmpi_put_vara_text_all(int id, int variable, const MPI_Offset *start, const MPI_Offset *length, const char *cells) {
    return MPI_File_write_at_all(file, *start, cells, *length, MPI_CHAR, MPI_STATUS_IGNORE);
}

int ncmpi_close(int id) { return MPI_File_close(&file); }
