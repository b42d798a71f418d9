/* many_opens threads|files|writes: the job's first opens are made by eight threads at once, each on its own
 * duplicate of the world; or one thread has 1,100 files open; or it writes 96, and may have
 * other threads. */
#include "check.h"
#include <pthread.h>

enum { THREADS = 8, FILES = 1100 };
static MPI_Comm worlds[THREADS];
static MPI_File files[FILES];

static void open_one(MPI_Comm comm, long number, int mode) {
    char name[24];
    snprintf(name, sizeof name, "file-%ld", number);
    OK(MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_WRONLY | mode, MPI_INFO_NULL, &files[number]));
}

static void *open_and_close(void *argument) {
    long number = (long)argument;
    open_one(worlds[number], number, 0);
    OK(MPI_File_close(&files[number]));
    return NULL;
}

static void write_many(void) {
    enum { WRITTEN = 96 };
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (long at = 0; at < WRITTEN; at++) open_one(MPI_COMM_WORLD, at, 0);
    for (long at = 0; at < WRITTEN; at++) {
        OK(MPI_File_write_at_all(files[at], rank, &"ab"[rank], 1, MPI_CHAR, MPI_STATUS_IGNORE));
        OK(MPI_File_sync(files[at]));
        /* MPI_Finalize commits the others. */
        if (at % 2) OK(MPI_File_close(&files[at]));
    }
}

int main(int count, char **arguments) {
    int has_threads = strcmp(arguments[1], "threads") == 0, level;
    int writes = strcmp(arguments[1], "writes") == 0;
    MPI_Init_thread(NULL, NULL, has_threads || writes ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    if (writes) {
        write_many();
    } else if (has_threads) {
        pthread_t threads[THREADS];
        for (long at = 0; at < THREADS; at++) MPI_Comm_dup(MPI_COMM_WORLD, &worlds[at]);
        for (long at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, open_and_close, (void *)at);
        for (long at = 0; at < THREADS; at++) pthread_join(threads[at], NULL);
    } else {
        for (long at = 0; at < FILES; at++) open_one(MPI_COMM_WORLD, at, MPI_MODE_DELETE_ON_CLOSE);
        for (long at = 0; at < FILES; at++) OK(MPI_File_close(&files[at]));
    }
    return MPI_Finalize();
}
