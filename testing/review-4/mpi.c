/* mpi MODE FILL: ways of ending a program that has a file open through the MPI-IO layer. */
#include <fcntl.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static MPI_File file;

static void finish(void) {
    if (MPI_File_close(&file) || MPI_Finalize()) _exit(3);
}

int main(int argc, char **argv) {
    int rank, id;
    char bytes[4096];
    if (!strcmp(argv[1], "atexit")) atexit(finish);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(argv[1], "clobber"))
        return ncmpi_create(MPI_COMM_WORLD, "sheaf:out.nc", NC_CLOBBER, MPI_INFO_NULL, &id) ||
               ncmpi_close(id) || MPI_Finalize();
    memset(bytes, argv[2][0], sizeof bytes);
    MPI_File_open(MPI_COMM_WORLD, "sheaf:out.nc", MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, rank * sizeof bytes, bytes, sizeof bytes, MPI_BYTE, MPI_STATUS_IGNORE);
    if (!strcmp(argv[1], "atexit")) return 0;
    if (!strcmp(argv[1], "wait")) {
        for (creat("written", 0600); access("go", F_OK);) usleep(10000);
        int failed = MPI_File_close(&file);
        printf("%d", failed != 0);
        return MPI_Finalize();
    }
    if (strcmp(argv[1], "unsynced")) MPI_File_sync(file);
    if (!strcmp(argv[1], "one_unsynced") && rank == 1)
        MPI_File_write_at(file, 0, bytes, 1, MPI_BYTE, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
