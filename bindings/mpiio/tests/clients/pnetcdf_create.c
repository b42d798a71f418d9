/* pnetcdf_create PATH STEP...: creates, opens or deletes a file, and prints the status of each step. */
#include "check.h"
#include <pnetcdf.h>
#include <unistd.h>

/* PnetCDF deletes the file on every rank, and under any MPI-IO those that come late find none. So
 * an abort has succeeded if some rank has deleted it, and no rank has another error. */
static int abort_together(int file) {
    int status = ncmpi_abort(file), best, worst;
    int error = status == NC_ENOENT ? NC_NOERR : status;
    /* Errors are negative. */
    MPI_Allreduce(&status, &best, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    MPI_Allreduce(&error, &worst, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    return worst != NC_NOERR ? worst : best;
}

static int take_step(const char *path, const char *step) {
    if (!strcmp(step, "delete")) return rank == 0 ? ncmpi_delete(path, MPI_INFO_NULL) : NC_NOERR;
    if (!strcmp(step, "unlink")) return unlink(strchr(path, ':') + 1) ? NC_EFILE : NC_NOERR;
    int file, mode = strcmp(step, "noclobber") ? NC_CLOBBER : NC_NOCLOBBER;
    if (!strcmp(step, "open")) return ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file);
    int status = ncmpi_create(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file);
    if (status != NC_NOERR || !strcmp(step, "leave-open")) return status;
    return strcmp(step, "abort") ? ncmpi_close(file) : abort_together(file);
}

int main(int count, char **arguments) {
    begin();
    for (int step = 2; step < count; step++) {
        int status = take_step(arguments[1], arguments[step]);
        if (rank == 0) puts(ncmpi_strerrno(status));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
