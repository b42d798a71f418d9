/* Nonblocking collective calls: they are collective, and they go on without the program. */
#define _GNU_SOURCE
#include "rules.h"

#include <dlfcn.h>
#include <unistd.h>

enum { COUNT = 100000 };
static int mine[COUNT], found[COUNT], handled;
static MPI_File file;

/* The program has one thread as far as MPI knows. The library's calls to MPI come here first. */
#define ON_THE_MAIN_THREAD(name, parameters, arguments)                                            \
    int name parameters {                                                                          \
        if (gettid() != getpid()) abort();                                                         \
        return ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))arguments;                             \
    }
ON_THE_MAIN_THREAD(PMPI_Grequest_complete, (MPI_Request request), (request))
ON_THE_MAIN_THREAD(PMPI_Allreduce, (const void *a, void *b, int n, MPI_Datatype t, MPI_Op o, MPI_Comm c),
                   (a, b, n, t, o, c))
ON_THE_MAIN_THREAD(PMPI_Alltoall,
                   (const void *a, int n, MPI_Datatype t, void *b, int m, MPI_Datatype u, MPI_Comm c),
                   (a, n, t, b, m, u, c))
ON_THE_MAIN_THREAD(PMPI_Bcast, (void *a, int n, MPI_Datatype t, int root, MPI_Comm c), (a, n, t, root, c))

static MPI_Request start_writing(int generation) {
    MPI_Request request;
    for (int i = 0; i < COUNT; i++) mine[i] = generation + RANKS * i + rank;
    OK(MPI_File_iwrite_at_all(file, 0, mine, COUNT, MPI_INT, &request));
    return request;
}

static void check_written(void) {
    MPI_Request request;
    MPI_Status status;
    int index;
    OK(MPI_File_iread_at_all(file, 0, found, COUNT, MPI_INT, &request));
    OK(MPI_Waitany(1, &request, &index, &status) || count_of(&status, MPI_INT) != COUNT);
    CHECK(memcmp(found, mine, sizeof mine) == 0);
}

/* Rank 0's call cannot end before the others start theirs, and no test of it may wait for them.
 * Then it ends, although those are waiting for a message, and never test their own. */
static void progress(void) {
    int is_done, ended, index;
    MPI_Request request;
    if (rank == 0) {
        request = start_writing(1);
        OK(MPI_Test(&request, &is_done, IGNORED) || is_done);
        OK(MPI_Request_get_status(request, &is_done, IGNORED) || is_done);
        OK(MPI_File_write_at(file, COUNT, &rank, 1, MPI_INT, IGNORED));
    }
    MPI_Bcast(&is_done, 1, MPI_INT, 0, WORLD);
    if (rank == 0) OK(MPI_Waitsome(1, &request, &ended, &index, (MPI_Status[1]){0}) || ended != 1);
    else request = start_writing(1);
    MPI_Bcast(&is_done, 1, MPI_INT, 0, WORLD);
    OK(MPI_Wait(&request, IGNORED));
    check_written();
}

/* Half the ranks wait for the call before a blocking one, and half after it. */
static void mixed_with_blocking_calls(void) {
    for (int is_barrier = 0; is_barrier < 2; is_barrier++) {
        MPI_Request request = start_writing(2 + is_barrier);
        if (rank % 2) OK(MPI_Wait(&request, IGNORED));
        OK(is_barrier ? MPI_Barrier(WORLD) : MPI_File_write_at_all(file, COUNT, &rank, 1, MPI_INT, IGNORED));
        OK(MPI_Wait(&request, IGNORED));
        check_written();
    }
}

/* A rank with one number needs no help, and one with none has nothing to do. Both still take part. */
static void uneven_parts(void) {
    MPI_Request request;
    MPI_Status status;
    int count = rank < 2 ? rank : COUNT;
    for (int i = 0; i < count; i++) mine[i] += 7;
    OK(MPI_File_iwrite_at_all(file, 0, mine, count, MPI_INT, &request) || MPI_Wait(&request, &status));
    CHECK(count_of(&status, MPI_INT) == count);
    check_written();
}

/* A small read, too, sees what another rank wrote in a collective call before it. */
static void after_a_collective_write(void) {
    static int block[COUNT];
    MPI_Request request;
    MPI_File other = open_file("blocks", NEW | MPI_MODE_DELETE_ON_CLOSE);
    block[0] = rank + 1;
    OK(MPI_File_write_at_all(other, rank * sizeof block, block, COUNT, MPI_INT, IGNORED));
    OK(MPI_File_iread_at_all(other, (rank ^ 1) * sizeof block, block, 1, MPI_INT, &request));
    OK(MPI_Wait(&request, IGNORED) || block[0] != (rank ^ 1) + 1 || MPI_File_close(&other));
}

static void note(MPI_File *handle, int *class, ...) {
    handled = *class;
}

/* Only a call that is really collective can fail on one rank for another's mistake. */
static void one_mistake_fails_all(void) {
    MPI_Errhandler handler;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    OK(MPI_File_create_errhandler(note, &handler) || MPI_File_set_errhandler(file, handler));
    for (int is_several = 0; is_several < 2; is_several++) {
        handled = 0;
        OK(MPI_File_iread_at_all(file, 0, found, 1, MPI_INT, &requests[0]));
        int code = MPI_File_iwrite_at_all(file, rank == 1 ? -1 : 0, &rank, 1, MPI_INT, &requests[1]);
        if (rank != 1 && is_several) {
            FAILS(MPI_Waitall(2, requests, statuses), IN_STATUS);
            OK(statuses[0].MPI_ERROR);
            code = statuses[1].MPI_ERROR;
        } else {
            OK(MPI_Wait(&requests[0], IGNORED));
            if (rank != 1) code = MPI_Wait(&requests[1], IGNORED);
        }
        CHECK(code == MPI_ERR_ARG && handled == code && requests[1] == MPI_REQUEST_NULL);
    }
    check_written();
}

static void one_mistake_fails_all_in_atomic_mode(void) {
    MPI_Request request;
    OK(MPI_File_set_atomicity(file, 1));
    int code = MPI_File_iread_at_all(file, rank == 1 ? -1 : 0, found, 1, MPI_INT, &request);
    FAILS(rank == 1 ? code : MPI_Wait(&request, IGNORED), ARG);
    OK(MPI_File_set_atomicity(file, 0));
}

int main(int count, char **arguments) {
    begin();
    prefix = arguments[1];
    MPI_Datatype column;
    MPI_Type_create_subarray(1, (int[]){RANKS}, (int[]){1}, &rank, MPI_ORDER_C, MPI_INT, &column);
    file = open_file("overlapped", NEW);
    OK(view(file, 0, MPI_INT, committed(column)));
    progress();
    mixed_with_blocking_calls();
    uneven_parts();
    after_a_collective_write();
    one_mistake_fails_all();
    one_mistake_fails_all_in_atomic_mode();
    /* The close waits for a call whose request was freed. */
    MPI_Request request = start_writing(0);
    OK(MPI_Request_free(&request) || MPI_File_close(&file));
    return MPI_Finalize();
}
