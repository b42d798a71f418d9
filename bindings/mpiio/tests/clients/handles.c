/* handles HOW RANKS PATH: a second handle on a file, of "all" ranks, "half" of them, or "one". The program
 * then waits to be killed, so only what its closes have committed is left. */
#include "check.h"

#include <stdbool.h>
#include <unistd.h>

static const char *path;

static MPI_File open_file(MPI_Comm comm) {
    MPI_File file;
    OK(MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    return file;
}

/* Each rank has one byte in each row. */
static void put(MPI_File file, int row, char first) {
    char byte = first + rank;
    OK(MPI_File_write_at(file, row * RANKS + rank, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
}

static char get(MPI_File file, int row, int writer) {
    char byte = 0;
    OK(MPI_File_read_at(file, row * RANKS + writer, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    return byte;
}

/* Unlike a barrier, this publishes nothing. */
static void meet(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

static void the_second_is_closed(MPI_Comm comm) {
    MPI_File first = open_file(MPI_COMM_WORLD), second = open_file(comm);
    put(second, 0, 'a');
    CHECK(comm != MPI_COMM_SELF || get(first, 0, rank) == 'a' + rank);
    OK(MPI_File_close(&second) || MPI_File_sync(first));
    CHECK(get(first, 0, rank) == 'a' + rank);
}

static void the_second_outlasts_the_first(MPI_Comm comm) {
    MPI_File first = open_file(MPI_COMM_WORLD), second = open_file(comm);
    put(first, 0, 'a');
    OK(MPI_File_close(&first) || MPI_File_sync(second));
    CHECK(get(second, 0, (rank + 1) % RANKS) == 'a' + (rank + 1) % RANKS);
    put(second, 1, 'e');
    OK(MPI_File_close(&second));
}

static void the_first_goes_on(MPI_Comm comm) {
    MPI_File first = open_file(MPI_COMM_WORLD), second = open_file(comm);
    put(second, 0, 'a');
    OK(MPI_File_close(&second));
    put(first, 1, 'e');
    OK(MPI_File_close(&first));
}

static void a_header_stays_open(MPI_Comm comm) {
    if (rank == 0) OK(MPI_File_write_at(open_file(comm), 0, "head", RANKS, MPI_CHAR, MPI_STATUS_IGNORE));
    MPI_File file = open_file(MPI_COMM_WORLD);
    put(file, 1, 'a');
    OK(MPI_File_sync(file) || MPI_File_close(&file));
}

static void an_idle_handle_is_closed(MPI_Comm comm) {
    MPI_File file = open_file(MPI_COMM_WORLD);
    put(file, 0, 'a');
    OK(MPI_File_close(&file));
    file = open_file(MPI_COMM_WORLD);
    put(file, 0, 'A');
    MPI_File idle = open_file(comm);
    OK(MPI_File_close(&idle));
}

/* Another job commits first, so a close that reported success would have lost its bytes. */
static void the_second_is_too_late(MPI_Comm comm) {
    MPI_File first = open_file(MPI_COMM_WORLD), second = open_file(comm);
    put(second, 0, 'a');
    /* Ranks that opened it only after the other job's commit would not be too late. */
    meet();
    if (rank == 0) puts("written"), fflush(stdout), getchar();
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(MPI_File_close(&second) != MPI_SUCCESS && MPI_File_close(&first) != MPI_SUCCESS);
}

/* Rank 0 starts a nonblocking write, with a bad offset, long after the others have started theirs. */
static void a_mistake_comes_late(MPI_Comm comm) {
    MPI_Request request;
    MPI_File file = open_file(comm);
    put(file, 0, 'a');
    OK(MPI_File_close(&file));
    file = open_file(comm);
    if (rank != 0) OK(MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &request));
    MPI_Barrier(comm);
    if (rank == 0) sleep(12);
    if (rank == 0) CHECK(MPI_File_iwrite_at_all(file, -1, "x", 1, MPI_CHAR, &request) == MPI_ERR_ARG);
    if (rank != 0) CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_ERR_ARG);
    OK(MPI_File_close(&file));
}

/* Rank 0 keeps a handle from before the file had any bytes, and then opens another. */
static MPI_File reopen_after_a_close(MPI_Comm comm, int mode) {
    MPI_File file = MPI_FILE_NULL;
    if (rank == 0) open_file(comm);
    file = open_file(MPI_COMM_WORLD);
    put(file, 0, 'a');
    OK(MPI_File_close(&file));
    if (rank == 0) OK(MPI_File_open(comm, path, MPI_MODE_RDWR | mode, MPI_INFO_NULL, &file));
    return file;
}

static void a_new_handle_appends(MPI_Comm comm) {
    MPI_File file = reopen_after_a_close(comm, MPI_MODE_APPEND);
    if (rank != 0) return;
    CHECK(get(file, 0, 1) == 'b');
    OK(MPI_File_write(file, "ZZ", 2, MPI_CHAR, MPI_STATUS_IGNORE) || MPI_File_close(&file));
}

static void a_new_handle_shrinks(MPI_Comm comm) {
    MPI_File file = reopen_after_a_close(comm, 0);
    if (rank == 0) OK(MPI_File_set_size(file, 2) || MPI_File_close(&file));
}

/* The first close commits the writes of all the handles, and then the file is deleted. */
static void the_commit_is_removed(MPI_Comm comm) {
    MPI_File file = open_file(comm);
    MPI_File first = MPI_FILE_NULL;
    if (comm == MPI_COMM_WORLD) first = open_file(comm);
    else if (rank == 0) first = open_file(MPI_COMM_SELF);
    put(file, 0, 'a');
    if (first != MPI_FILE_NULL) put(first, 0, 'a');
    OK(MPI_File_sync(file));
    meet();
    if (first != MPI_FILE_NULL) OK(MPI_File_close(&first));
    if (rank == 0) OK(MPI_File_delete(path, MPI_INFO_NULL));
    meet();
    /* The last rank goes first, since a close that fails ends the draft for the others. */
    bool is_early = comm == MPI_COMM_WORLD || rank == RANKS - 1 || (comm != MPI_COMM_SELF && rank % 2);
    if (is_early) CHECK(MPI_File_close(&file) == MPI_ERR_FILE_IN_USE);
    meet();
    if (!is_early) CHECK(MPI_File_close(&file) != MPI_SUCCESS);
}

/* A handle is never closed, and its file is replaced by another job and later deleted. */
static void a_doomed_handle_stays_open(MPI_Comm comm) {
    open_file(comm);
    meet();
    if (rank == 0) puts("written"), fflush(stdout), getchar();
    meet();
    MPI_File file = open_file(comm);
    CHECK(get(file, 0, 0) == '/');
    meet();
    if (rank == 0) OK(MPI_File_delete(path, MPI_INFO_NULL));
    meet();
    for (int row = 0; row < 2; row++) {
        file = open_file(comm);
        put(file, row, row ? 'e' : 'a');
        OK(MPI_File_close(&file));
    }
}

/* As an open of its own, such a handle would commit its writes without those of the first. */
static void one_rank_opens_a_doomed_file(MPI_Comm comm) {
    MPI_File file = open_file(MPI_COMM_WORLD);
    put(file, 0, 'a');
    if (rank == 0) puts("written"), fflush(stdout), getchar();
    meet();
    CHECK(MPI_File_open(comm, path, MPI_MODE_RDWR, MPI_INFO_NULL, &file) == MPI_ERR_FILE_IN_USE);
}

int main(int count, char **arguments) {
    MPI_Comm half;
    begin();
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    const char *how = arguments[1], *ranks = arguments[2];
    MPI_Comm comm = !strcmp(ranks, "all") ? MPI_COMM_WORLD : !strcmp(ranks, "half") ? half : MPI_COMM_SELF;
    path = arguments[3];
    if (!strcmp(how, "closed")) the_second_is_closed(comm);
    if (!strcmp(how, "outlasts")) the_second_outlasts_the_first(comm);
    if (!strcmp(how, "goes-on")) the_first_goes_on(comm);
    if (!strcmp(how, "header")) a_header_stays_open(comm);
    if (!strcmp(how, "idle")) an_idle_handle_is_closed(comm);
    if (!strcmp(how, "late")) the_second_is_too_late(comm);
    if (!strcmp(how, "mistake")) a_mistake_comes_late(comm);
    if (!strcmp(how, "appends")) a_new_handle_appends(comm);
    if (!strcmp(how, "shrinks")) a_new_handle_shrinks(comm);
    if (!strcmp(how, "removed")) the_commit_is_removed(comm);
    if (!strcmp(how, "doomed")) a_doomed_handle_stays_open(comm);
    if (!strcmp(how, "doomed-part")) one_rank_opens_a_doomed_file(comm);
    meet();
    if (rank == 0) puts("done"), fflush(stdout);
    pause();
}
