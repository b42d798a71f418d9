/* slow_to_explain fatal|abort   Rank 0 gives a collective write a bad offset, and is held up as it prints the reason. */
#define _GNU_SOURCE
#include <mpi.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The layer's own calls find this one first. */
ssize_t write(int descriptor, const void *bytes, size_t length) {
    if (descriptor == STDERR_FILENO && length > 6 && memcmp(bytes, "sheaf:", 6) == 0) {
        symlink("yes", "held");
        sleep(1);
    }
    return syscall(SYS_write, descriptor, bytes, length);
}

int main(int count, char **words) {
    int rank;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (MPI_File_open(MPI_COMM_WORLD, "sheaf:f", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 0;
    if (strcmp(words[1], "fatal") == 0) MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    if (MPI_File_write_at_all(file, rank - 1, "x", 1, MPI_BYTE, MPI_STATUS_IGNORE)) MPI_Abort(MPI_COMM_WORLD, 3);
    return MPI_Finalize();
}
