/* write_alone PATH STEPS BYTES FLAG   Writes and syncs BYTES in each step. Creates the file FLAG before the last. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int steps = atoi(argv[2]), length = atoi(argv[3]);
    char *bytes = malloc(length);
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (int step = 0; step < steps; step++) {
        if (step == steps - 1) fclose(fopen(argv[4], "w"));
        MPI_File_write_at(file, (MPI_Offset)step * length, memset(bytes, step + 1, length), length, MPI_BYTE, MPI_STATUS_IGNORE);
        MPI_File_sync(file);
    }
    MPI_File_close(&file);
    return MPI_Finalize();
}
