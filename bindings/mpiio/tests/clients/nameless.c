/* nameless HOW PATH: in a job of two ranks that has no name, one opens a file by itself before both
 * open it together. The file begins as "oooo". */
#include "check.h"

#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <unistd.h>

static const char *path;

static int try_open(MPI_Comm comm, int mode, MPI_File *file) {
    int class;
    MPI_Error_class(MPI_File_open(comm, path, mode, MPI_INFO_NULL, file), &class);
    return class;
}

static void put(MPI_File file, int offset, char byte) {
    OK(MPI_File_write_at(file, offset, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
}

/* Rank 0 closes its `own` handle, and dies with the `common` one open. */
static void close_and_die(MPI_File own, MPI_File common) {
    put(common, 1 + rank, 'a' + rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0) pause();
    put(own, 0, 'H');
    OK(MPI_File_close(&own));
    raise(SIGKILL);
}

static void open_in_turn(bool closes_first) {
    MPI_File own, common;
    if (rank == 0) OK(try_open(MPI_COMM_SELF, MPI_MODE_RDWR, &own));
    OK(try_open(MPI_COMM_WORLD, MPI_MODE_RDWR, &common));
    if (closes_first) {
        OK(MPI_File_close(&common));
        if (rank == 0) OK(MPI_File_close(&own));
        OK(try_open(MPI_COMM_WORLD, MPI_MODE_RDWR, &common));
        put(common, rank, 'x');
        OK(MPI_File_sync(common));
        MPI_Barrier(MPI_COMM_WORLD);
        raise(SIGKILL);
    }
    close_and_die(own, common);
}

static void *open_together(void *file) {
    OK(try_open(MPI_COMM_WORLD, MPI_MODE_RDWR, file));
    return NULL;
}

/* Rank 1 comes to the common open only after rank 0, which waits there, has opened on another thread. */
static void open_meanwhile(void) {
    MPI_File own, common;
    MPI_Comm aside;
    pthread_t thread;
    MPI_Comm_dup(MPI_COMM_WORLD, &aside);
    if (rank == 0) {
        OK(pthread_create(&thread, NULL, open_together, &common));
        /* The result must not depend on whether the thread has got there. */
        sleep(1);
        OK(try_open(MPI_COMM_SELF, MPI_MODE_RDWR, &own));
    }
    MPI_Barrier(aside);
    if (rank == 0) OK(pthread_join(thread, NULL));
    else open_together(&common);
    close_and_die(own, common);
}

static void write_stored(void) {
    MPI_File reader, writer;
    CHECK(try_open(MPI_COMM_SELF, MPI_MODE_RDWR, &writer) == MPI_ERR_UNSUPPORTED_OPERATION);
    /* This reader would never see what a writer with a name has synced. */
    if (rank == 1) OK(try_open(MPI_COMM_SELF, MPI_MODE_RDONLY, &reader));
    CHECK(try_open(MPI_COMM_WORLD, MPI_MODE_RDWR, &writer) == MPI_ERR_UNSUPPORTED_OPERATION);
    if (rank == 1) OK(MPI_File_close(&reader));
    OK(try_open(MPI_COMM_WORLD, MPI_MODE_RDWR, &writer));
    OK(MPI_File_close(&writer));
    /* The job now has its name for good. */
    OK(try_open(MPI_COMM_SELF, MPI_MODE_RDWR, &writer));
    put(writer, rank, 'a' + rank);
    OK(MPI_File_close(&writer));
}

int main(int count, char **arguments) {
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *how = arguments[1];
    path = arguments[2];
    if (!strcmp(how, "before")) open_in_turn(false);
    if (!strcmp(how, "closed")) open_in_turn(true);
    if (!strcmp(how, "meanwhile")) open_meanwhile();
    if (!strcmp(how, "stored")) write_stored();
    return MPI_Finalize();
}
