/* held_reader PATH COMMAND   Opens PATH to read, has rank 0 run COMMAND, and then reads a MiB. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    static unsigned char bytes[1 << 20];
    int rank;
    long sum = 0;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file)) MPI_Abort(MPI_COMM_WORLD, 2);
    if (!rank && system(argv[2])) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
    int failed = MPI_File_read_at_all(file, 0, bytes, sizeof bytes, MPI_BYTE, MPI_STATUS_IGNORE);
    for (size_t at = 0; at < sizeof bytes; at++) sum += bytes[at];
    MPI_File_close(&file);
    if (!rank) printf("failed=%d sum=%ld\n", !!failed, sum);
    return MPI_Finalize();
}
