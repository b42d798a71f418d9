/* unclosed HOW PATH: a job has several opens of one file, and leaves some to MPI_Finalize. */
#include "check.h"

#include <unistd.h>

static const char *path;

static MPI_File open_file(MPI_Comm comm) {
    MPI_File file;
    OK(MPI_File_open(comm, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    return file;
}

static void put(MPI_File file, int offset, char byte) {
    OK(MPI_File_write_at(file, offset, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
}

/* Unlike a barrier, this publishes nothing. */
static void meet(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

/* Lets the other ranks reach MPI_Finalize first. The result must not depend on whether they do. */
static void dawdle(void) {
    sleep(1);
}

static MPI_File write_header(void) {
    MPI_File header = open_file(MPI_COMM_SELF);
    put(header, RANKS, 'H');
    return header;
}

static void only_the_header_is_unsynced(void) {
    if (rank == 0) write_header();
    MPI_File file = open_file(MPI_COMM_WORLD);
    put(file, rank, 'a' + rank);
    OK(MPI_File_sync(file));
}

static void only_the_header_is_synced(void) {
    if (rank == 0) OK(MPI_File_sync(write_header()));
    MPI_File file = open_file(MPI_COMM_WORLD);
    OK(MPI_File_set_size(file, 2));
    put(file, rank, 'a' + rank);
}

static void the_others_close_late(void) {
    MPI_File file = rank == 0 ? write_header() : open_file(MPI_COMM_SELF);
    meet();
    if (rank == 0) return;
    put(file, rank, 'a' + rank);
    dawdle();
    OK(MPI_File_close(&file));
}

/* The last rank comes late, and the first `synced` ranks sync. */
static void each_has_an_open(int synced) {
    MPI_File file = open_file(MPI_COMM_SELF);
    meet();
    if (rank == RANKS - 1) dawdle();
    put(file, rank, 'a' + rank);
    if (rank < synced) OK(MPI_File_sync(file));
}

int main(int count, char **arguments) {
    begin();
    const char *how = arguments[1];
    path = arguments[2];
    if (!strcmp(how, "synced-after-header")) only_the_header_is_unsynced();
    if (!strcmp(how, "unsynced-after-header")) only_the_header_is_synced();
    if (!strcmp(how, "closed-late")) the_others_close_late();
    if (!strcmp(how, "all-synced")) each_has_an_open(RANKS);
    if (!strcmp(how, "last-unsynced")) each_has_an_open(RANKS - 1);
    return MPI_Finalize();
}
