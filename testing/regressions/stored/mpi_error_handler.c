/* mpi_error_handler FILE HOW   Writes a byte through MPI-IO, from the last rank. An H5Fcreate of a second file then fails, in a directory
 * that is missing. The first is closed in the default handler for errors of files (inside), or after the call (after). */
#include <hdf5.h>
#include <string.h>

static MPI_File file;
static int closed = -1;

static void close_the_save(MPI_File *none, int *code, ...) {
    if (file != MPI_FILE_NULL) closed = MPI_File_close(&file);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, size;
    MPI_Comm comm;
    MPI_Errhandler handler;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    if (MPI_File_open(comm, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 1;
    if (rank == size - 1 && MPI_File_write_at(file, 0, "a", 1, MPI_BYTE, MPI_STATUS_IGNORE)) return 1;
    MPI_File_create_errhandler(close_the_save, &handler);
    if (strcmp(words[2], "inside") == 0) MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (H5Fcreate("/missing/plots.h5", H5F_ACC_TRUNC, H5P_DEFAULT, access) >= 0) return 1;
    if (strcmp(words[2], "after") == 0) close_the_save(NULL, NULL);
    return closed ? 2 : MPI_Finalize();
}
