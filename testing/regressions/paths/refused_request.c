/* refused_request GATE   Rank 0 writes a header. After GATE, and once for each way to end a request, both ranks start a
 * collective write and end it beside a message. Each prints how many errors it has been given, and how many its handler has. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum way { WAIT, TEST, WAIT_ANY, TEST_ANY, WAIT_ALL, TEST_ALL, WAIT_SOME, TEST_SOME, WAYS };
enum { MESSAGE, WRITE, REQUESTS };
static int handled;

static void count_error(MPI_File *file, int *code, ...) {
    handled++;
}

/* Makes one call. Gives 1 if that says that the write has failed, and 100 if it blames the message. */
static int step(enum way way, MPI_Request requests[REQUESTS]) {
    MPI_Status statuses[REQUESTS];
    int code, done, ended = REQUESTS, at[REQUESTS] = {MESSAGE, WRITE}, errors = 0;
    if (way == WAIT || way == TEST) at[0] = requests[MESSAGE] == MPI_REQUEST_NULL ? WRITE : MESSAGE;
    if (way == WAIT) code = MPI_Wait(&requests[at[0]], statuses);
    if (way == TEST) code = MPI_Test(&requests[at[0]], &done, statuses);
    if (way == WAIT_ANY) code = MPI_Waitany(REQUESTS, requests, at, statuses);
    if (way == TEST_ANY) code = MPI_Testany(REQUESTS, requests, at, &done, statuses);
    if (way == WAIT_ALL) code = MPI_Waitall(REQUESTS, requests, statuses);
    if (way == TEST_ALL) code = MPI_Testall(REQUESTS, requests, &done, statuses);
    if (way == WAIT_SOME) code = MPI_Waitsome(REQUESTS, requests, &ended, at, statuses);
    if (way == TEST_SOME) code = MPI_Testsome(REQUESTS, requests, &ended, at, statuses);
    if (code == MPI_SUCCESS) return 0;
    if (way < WAIT_ALL) return at[0] == WRITE ? 1 : 100;
    for (int i = 0; code == MPI_ERR_IN_STATUS && i < ended; i++)
        if (statuses[i].MPI_ERROR != MPI_SUCCESS) errors += at[i] == WRITE ? 1 : 100;
    return errors;
}

int main(int count, char **words) {
    static char cells[64];
    char ready[4200];
    int rank;
    MPI_File file;
    MPI_Errhandler handler;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_create_errhandler(count_error, &handler);
    MPI_File_set_errhandler(file, handler);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        MPI_File_write_at(file, 0, "header", 6, MPI_BYTE, MPI_STATUS_IGNORE);
        sprintf(ready, "%s.ready", words[1]);
        fclose(fopen(ready, "w"));
    }
    while (access(words[1], F_OK) != 0) usleep(10000);
    for (enum way way = WAIT; way < WAYS; way++) {
        MPI_Request requests[REQUESTS];
        handled = 0;
        int errors = MPI_File_iwrite_at_all(file, 8 + 64 * rank, cells, 64, MPI_BYTE, &requests[WRITE]) ? 100 : 0;
        if (errors) requests[WRITE] = MPI_REQUEST_NULL;
        MPI_Ibarrier(MPI_COMM_WORLD, &requests[MESSAGE]);
        while (requests[MESSAGE] != MPI_REQUEST_NULL || requests[WRITE] != MPI_REQUEST_NULL) errors += step(way, requests);
        dprintf(1, "%d errors %d,%d\n", rank, errors, handled);
    }
    MPI_File_close(&file);
    return MPI_Finalize();
}
