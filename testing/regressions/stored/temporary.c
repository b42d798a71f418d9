/* temporary PATH HOW   All ranks create a file, write "a" and sync, and keep it open. It is then deleted, by MPI_File_delete if HOW is
 * "delete", and else by the close of a handle with MPI_MODE_DELETE_ON_CLOSE. They then create it anew, write 2 bytes each, and print its size. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int count, char **words) {
    enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR };
    MPI_File first, other, next;
    MPI_Offset size;
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, words[1], NEW, MPI_INFO_NULL, &first);
    MPI_File_write_at_all(first, 8 * rank, "aaaaaaaa", 8, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_sync(first);
    MPI_Barrier(MPI_COMM_WORLD);
    if (strcmp(words[2], "delete") != 0) {
        int mode = strcmp(words[2], "reader") == 0 ? MPI_MODE_RDONLY : MPI_MODE_RDWR;
        MPI_File_open(MPI_COMM_WORLD, words[1], mode | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &other);
        MPI_File_close(&other);
    } else if (rank == 0) {
        MPI_File_delete(words[1], MPI_INFO_NULL);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_open(MPI_COMM_WORLD, words[1], NEW, MPI_INFO_NULL, &next);
    MPI_File_write_at_all(next, 2 * rank, "cc", 2, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_sync(next);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_get_size(next, &size);
    MPI_File_close(&next);
    if (rank == 0) printf("%lld\n", (long long)size);
    return MPI_Finalize();
}
