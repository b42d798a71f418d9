/* many_requests FILE COUNT   Starts COUNT nonblocking collective writes, and ends them with MPI_Waitany. Prints this thread's CPU time. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int writes = atoi(words[2]), index;
    MPI_Request *requests = malloc(writes * sizeof *requests);
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int i = 0; i < writes; i++) MPI_File_iwrite_at_all(file, i, "a", 1, MPI_CHAR, &requests[i]);
    for (int i = 0; i < writes; i++) MPI_Waitany(writes, requests, &index, MPI_STATUS_IGNORE);
    struct timespec used;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    dprintf(1, "0 seconds %f\n", used.tv_sec + used.tv_nsec / 1e9);
    return MPI_File_close(&file) || MPI_Finalize();
}
