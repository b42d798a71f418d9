/* save|restart [apart]. Each rank saves a file of its own.
 * The restart opens them on MPI_COMM_WORLD, or apart, and rank 0 prints what each has read. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank, saves = strcmp(argv[1], "save") == 0, all[2];
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char path[20];
    sprintf(path, "rst.%d", rank);
    MPI_File file;
    int value = saves ? 10 + rank : -1, mode = saves ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY;
    if (MPI_File_open(saves || argc > 2 ? MPI_COMM_SELF : MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file) == MPI_SUCCESS) {
        if (saves) MPI_File_write(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
        else MPI_File_read(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    MPI_Gather(&value, 1, MPI_INT, all, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%d %d\n", all[0], all[1]);
    MPI_Finalize();
}
