/* subfiling_stub PATH   Saves as HDF5's subfiling driver does, from a function of the same name. Prints the inode by
 * which the driver would name its subfiles, or "refused". */
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>

__attribute__((noipa)) int H5FD__subfiling_open_stub_file(const char *path, MPI_File *stub, struct stat *found) {
    return MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, stub) ?: stat(path, found);
}

int main(int count, char **words) {
    MPI_File stub;
    struct stat found;
    MPI_Init(&count, &words);
    int code = H5FD__subfiling_open_stub_file(words[1], &stub, &found);
    if (code > 0) puts("refused");
    if (code == 0 && !MPI_File_write_at(stub, 0, "s", 1, MPI_BYTE, MPI_STATUS_IGNORE) && !MPI_File_close(&stub))
        printf("%lu\n", (unsigned long)found.st_ino);
    return MPI_Finalize();
}
