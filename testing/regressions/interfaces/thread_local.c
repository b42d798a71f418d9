/* thread_local PATH   An MPI program with BYTES of thread-local data. It writes one file. */
#include <mpi.h>
#include <stdio.h>

_Thread_local char work[BYTES];

int main(int count, char **words) {
    int rank;
    MPI_File file;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int code = MPI_File_open(MPI_COMM_WORLD, words[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (!code) code = MPI_File_write_shared(file, work, 100, MPI_BYTE, MPI_STATUS_IGNORE);
    if (!code) code = MPI_File_iwrite_at_all(file, 1000 + 100 * rank, work, 100, MPI_BYTE, &request);
    if (!code) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (!code) code = MPI_File_close(&file);
    printf("status %d\n", code);
    MPI_Finalize();
}
