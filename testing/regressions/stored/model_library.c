/* A library that does a program's MPI. It saves one byte in the file at `path`. With -DPROGRAM, this is the program that calls it. */
int save(const char *path);

#ifdef PROGRAM
int main(int count, char **words) {
    return save(words[1]);
}
#else
#include <mpi.h>

int save(const char *path) {
    MPI_File file;
    return MPI_Init(0, 0) || MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) ||
           MPI_File_write_at(file, 0, "a", 1, MPI_BYTE, MPI_STATUS_IGNORE) || MPI_File_close(&file) || MPI_Finalize();
}
#endif
