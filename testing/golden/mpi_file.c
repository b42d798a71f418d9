/* Writes a file of a golden store through MPI-IO: `mpi_file PATH 1`, and then `mpi_file PATH 2`.
 * With a third argument, the job dies after its close. later_files.c checks the result. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

#include "later.h"

int main(int argc, char **argv) {
    int rank, ranks, number = atoi(argv[2]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);

    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    int first = VALUES * rank / ranks, count = VALUES * (rank + 1) / ranks - first;
    /* Writes of this size are held by their ranks, in the versions that hold any. */
    for (int variable = 0; variable < VARIABLES; variable += number) {
        int32_t values[VALUES];
        int64_t place = variable * VALUES + first;
        for (int i = 0; i < count; i++) values[i] = value_at(place + i, number);
        MPI_File_write_at_all(file, place * sizeof *values, values, count, MPI_INT32_T, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    if (argc > 3) {
        MPI_Barrier(MPI_COMM_WORLD);
        _exit(1);
    }
    return MPI_Finalize();
}
