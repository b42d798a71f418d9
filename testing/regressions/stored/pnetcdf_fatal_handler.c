/* pnetcdf_fatal_handler open|clobber|keep|write PATH: makes MPI's errors on files fatal, and prints the status of one call. */
#include <mpi.h>
#include <pnetcdf.h>
#include <stdio.h>

static int handled;

static void count_error(MPI_File *file, int *code, ...) {
    handled++;
}

int main(int count, char **arguments) {
    int file, rank, status;
    char verb = *arguments[1];
    const char *path = arguments[count - 1];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    if (verb == 'o') {
        status = ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file) ?: ncmpi_close(file);
    } else if (verb == 'w') {
        /* The second error is the program's own, and must still reach a handler. */
        MPI_Errhandler handler;
        MPI_File_create_errhandler(count_error, &handler);
        MPI_File_set_errhandler(MPI_FILE_NULL, handler);
        ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file);
        status = MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_WRONLY, MPI_INFO_NULL, &(MPI_File){0});
    } else {
        status = ncmpi_create(MPI_COMM_WORLD, path, verb == 'c' ? NC_CLOBBER : NC_NOCLOBBER, MPI_INFO_NULL, &file) ?: ncmpi_close(file);
    }
    if (rank == 0) printf("%s\n", status == NC_ENOENT ? "missing" : status == NC_EEXIST ? "exists" : handled == 1 ? "handled" : status ? "error" : "done");
    return MPI_Finalize();
}
