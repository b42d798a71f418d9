/* few_descriptors FREE   Rank 0 has only FREE descriptors to spare during one open. With all of them back, it opens another file. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank, held[300], holding = 0, mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    MPI_File file;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){300, 300});
    /* This connects to the store. */
    MPI_File_delete("sheaf:none", MPI_INFO_NULL);
    while (rank == 0 && (held[holding] = open("/dev/null", O_RDONLY)) >= 0) holding++;
    for (int left = atoi(words[1]); left > 0 && holding > 0; left--) close(held[--holding]);
    int first = MPI_File_open(MPI_COMM_WORLD, "sheaf:first", mode, MPI_INFO_NULL, &file);
    usleep(500000);
    while (holding > 0) close(held[--holding]);
    if (!first) MPI_File_close(&file);
    int opened = MPI_File_open(MPI_COMM_WORLD, "sheaf:second", mode, MPI_INFO_NULL, &file);
    int shared = opened ?: MPI_File_write_shared(file, "s", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    if (rank == 1) printf("%d %d %d\n", first, opened, shared);
    if (!opened) MPI_File_close(&file);
    MPI_Finalize();
}
