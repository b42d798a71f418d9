/* A shared library that keeps two files open, and closes them when the program exits, as the destructor of a C++ object would. */
#include <mpi.h>
#include <stdio.h>

static MPI_File files[2];

__attribute__((constructor)) static void start(void) {
    files[0] = files[1] = MPI_FILE_NULL;
    dprintf(1, "started ");
}

void save(char **paths) {
    for (int i = 0; i < 2; i++) {
        MPI_File_open(MPI_COMM_WORLD, paths[i], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &files[i]);
        MPI_File_write_at(files[i], 0, "aaaa", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    }
}

__attribute__((destructor)) static void end(void) {
    for (int i = 0; i < 2; i++)
        if (files[i] != MPI_FILE_NULL && MPI_File_close(&files[i]) == MPI_SUCCESS) dprintf(1, "closed ");
}
