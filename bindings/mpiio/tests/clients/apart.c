/* Opens of one file that MPI does not tie together: on MPI_COMM_SELF, on halves, and for reading. */
#include "check.h"

enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR };

static MPI_File open_file(MPI_Comm comm, const char *path, int mode) {
    MPI_File file;
    OK(MPI_File_open(comm, path, mode, MPI_INFO_NULL, &file));
    return file;
}

static void put(MPI_File file, MPI_Offset offset, char byte) {
    OK(MPI_File_write_at(file, offset, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
}

static int holds(MPI_File file, const char *text) {
    char found[64] = {0};
    OK(MPI_File_read_at(file, 0, found, sizeof found - 1, MPI_CHAR, MPI_STATUS_IGNORE));
    return strcmp(found, text) == 0;
}

/* As a barrier, but the layer does not hear of it. */
static void wait_for_all(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

static void sync_wait_sync(MPI_File file) {
    OK(MPI_File_sync(file));
    wait_for_all();
    OK(MPI_File_sync(file));
}

static void each_writes_its_own(MPI_Comm comm, const char *path) {
    MPI_File file = open_file(comm, path, NEW);
    put(file, rank, '0' + rank);
    sync_wait_sync(file);
    CHECK(holds(file, "0123"));
    wait_for_all();
    put(file, (rank + 1) % RANKS, 'a' + rank);
    OK(MPI_File_close(&file));
}

/* No rank waits for another, so opens and closes come in any order. */
static void in_any_order(void) {
    for (int round = 0; round < 3; round++) {
        MPI_File file = open_file(MPI_COMM_SELF, "sheaf:raced", NEW);
        put(file, round * RANKS + rank, 'a' + round * RANKS + rank);
        OK(MPI_File_close(&file));
    }
}

static void a_reader_sees_what_is_synced(void) {
    MPI_File writer = open_file(MPI_COMM_WORLD, "sheaf:followed", NEW);
    put(writer, rank, '0' + rank);
    OK(MPI_File_sync(writer));
    MPI_File reader = open_file(MPI_COMM_SELF, "sheaf:followed", MPI_MODE_RDONLY);
    wait_for_all();
    put(writer, rank, 'a' + rank);
    OK(MPI_File_sync(writer));
    CHECK(holds(reader, "0123"));
    OK(MPI_File_sync(reader));
    CHECK(holds(reader, "abcd"));
    OK(MPI_File_close(&writer));
    CHECK(holds(reader, "abcd"));
    OK(MPI_File_close(&reader));
}

static void a_second_handle_outlasts_the_first(void) {
    MPI_File first = open_file(MPI_COMM_WORLD, "sheaf:twice", NEW);
    MPI_File second = open_file(MPI_COMM_WORLD, "sheaf:twice", NEW);
    put(second, rank, '0' + rank);
    OK(MPI_File_close(&first));
    CHECK(holds(second, "0123"));
    put(second, RANKS + rank, '4' + rank);
    OK(MPI_File_close(&second));
}

int main(void) {
    MPI_Comm half;
    begin();
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    each_writes_its_own(MPI_COMM_SELF, "sheaf:selves");
    each_writes_its_own(half, "sheaf:halves");
    in_any_order();
    a_reader_sees_what_is_synced();
    a_second_handle_outlasts_the_first();
    return MPI_Finalize();
}
