/* heedless PATH TEXT: rank r writes TEXT[r]. It ignores every error, as many programs do. */
#include <mpi.h>

int main(int count, char **arguments) {
    int rank, mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    MPI_File file;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (MPI_File_open(MPI_COMM_WORLD, arguments[1], mode, MPI_INFO_NULL, &file) == MPI_SUCCESS) {
        MPI_File_write_at(file, rank, arguments[2] + rank, 1, MPI_BYTE, MPI_STATUS_IGNORE);
        MPI_File_sync(file);
        MPI_File_close(&file);
    }
    return MPI_Finalize();
}
