/* crowd HOW MIB: each rank moves MIB at a time, in ways that take buffers: mostly "alone", in many
 * "files" at once, or in "pairs". A "spike" only takes MIB for a moment. "own" writes a
 * file for each rank, and "touch" then changes a few bytes of it. "scatter" writes short pieces,
 * and "saved" does so together, in hundreds of files that all stay open. "held" writes long pieces to those.
 * Rank 0 prints all the ranks' process ids before the work and "done" after it, and each time
 * waits for a line on its standard input, or for its end. */
#include "check.h"
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { CRUMB = 1 << 12, CRUMBS = 700, FILES = 8, MOST_RANKS = 256 };
enum { SPIKE = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE };
static int size, length;
static char *bytes;

static MPI_File open_file(MPI_Comm comm, const char *name, int mode) {
    MPI_File file;
    OK(MPI_File_open(comm, name, mode, MPI_INFO_NULL, &file));
    return file;
}

/* Reads `count` of the bytes that `writer` put at `offset`. */
static void expect(MPI_File file, MPI_Offset offset, int count, char writer) {
    memset(bytes, -1, count);
    OK(MPI_File_read_at(file, offset, bytes, count, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(bytes[0] == writer && !memcmp(bytes, bytes + 1, count - 1));
}

static void use_own_file(void) {
    char name[32];
    snprintf(name, sizeof name, "sheaf:own-%d", rank);
    MPI_File file = open_file(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    memset(bytes, rank, length);
    OK(MPI_File_write_at(file, 0, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    expect(file, 0, length, rank);
    OK(MPI_File_close(&file));
}

/* Pieces so short that the rank has them saved and loaded by a job of its own. */
static void scatter_over_own_file(void) {
    char name[32];
    MPI_Datatype short_piece, tile;
    snprintf(name, sizeof name, "sheaf:scattered-%d", rank);
    MPI_Type_contiguous(128, MPI_BYTE, &short_piece);
    MPI_Type_create_resized(short_piece, 0, 256, &tile);
    MPI_Type_commit(&tile);
    MPI_File file = open_file(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    OK(MPI_File_set_view(file, 0, MPI_BYTE, tile, "native", MPI_INFO_NULL));
    memset(bytes, rank, length);
    OK(MPI_File_write_at(file, 0, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    expect(file, 0, length, rank);
    OK(MPI_File_close(&file));
}

static void touch_own_file(void) {
    char name[32];
    snprintf(name, sizeof name, "sheaf:own-%d", rank);
    MPI_File file = open_file(MPI_COMM_SELF, name, MPI_MODE_RDWR);
    MPI_Barrier(MPI_COMM_WORLD);
    OK(MPI_File_write_at(file, 0, bytes, CRUMB, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));
}

static void use_common_file(void) {
    int next = (rank + 1) % size;
    MPI_Offset mine = (MPI_Offset)rank * length, theirs = (MPI_Offset)next * length;
    MPI_File file = open_file(MPI_COMM_WORLD, "sheaf:common", MPI_MODE_CREATE | MPI_MODE_RDWR);
    memset(bytes, rank, length);
    OK(MPI_File_write_at_all(file, mine, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    for (int at = 0; at < CRUMBS * CRUMB; at += CRUMB)
        OK(MPI_File_write_at(file, mine + at, bytes, CRUMB, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));

    file = open_file(MPI_COMM_WORLD, "sheaf:common", MPI_MODE_RDONLY);
    for (int at = 0; at < CRUMBS * CRUMB; at += CRUMB) expect(file, theirs + at, CRUMB, next);
    expect(file, theirs, length, next);
    OK(MPI_File_close(&file));
}

/* Writes crumbs to all of FILES files in turn, and then reads them likewise. */
static void use_many_files(MPI_Comm comm, int group) {
    MPI_File files[FILES];
    MPI_Offset mine = (MPI_Offset)rank * length;
    char name[32];
    for (int writes = 1; writes >= 0; writes--) {
        for (int index = 0; index < FILES; index++) {
            snprintf(name, sizeof name, "sheaf:many-%d-%d", group, index);
            int mode = writes ? MPI_MODE_CREATE | MPI_MODE_RDWR : MPI_MODE_RDONLY;
            files[index] = open_file(comm, name, mode);
        }
        memset(bytes, rank, length);
        for (int turn = 0; turn < length / CRUMB * FILES; turn++) {
            MPI_File file = files[turn % FILES];
            MPI_Offset at = mine + turn / FILES * CRUMB;
            if (writes) OK(MPI_File_write_at(file, at, bytes, CRUMB, MPI_BYTE, MPI_STATUS_IGNORE));
            if (!writes) expect(file, at, CRUMB, rank);
        }
        for (int index = 0; index < FILES; index++) OK(MPI_File_sync(files[index]));
        for (int index = 0; index < FILES; index++) OK(MPI_File_close(&files[index]));
    }
}

/* Every pair makes collective calls on a file of its own, all at the same time. */
static void use_pairs_file(MPI_Comm pair) {
    char name[32];
    snprintf(name, sizeof name, "sheaf:pair-%d", rank / 2);
    MPI_File file = open_file(pair, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    MPI_Offset mine = (MPI_Offset)(rank % 2) * length;
    memset(bytes, rank, length);
    MPI_Barrier(MPI_COMM_WORLD);
    OK(MPI_File_write_at_all(file, mine, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    memset(bytes, -1, length);
    MPI_Barrier(MPI_COMM_WORLD);
    OK(MPI_File_read_at_all(file, mine, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(bytes[0] == rank && !memcmp(bytes, bytes + 1, length - 1));
    OK(MPI_File_close(&file));
}

enum { SAVED_FILES = 200, SAVED_PIECES = 20000 };
static MPI_File saved_files[SAVED_FILES];

/* This comes before the measurement, since Open MPI itself takes 140 KB for any file's handle. */
static void open_hundreds_of_files(void) {
    char name[32];
    for (int index = 0; index < SAVED_FILES; index++) {
        snprintf(name, sizeof name, "sheaf:saved-%d", index);
        saved_files[index] = open_file(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    }
}

static void save_to_hundreds_of_files(void) {
    MPI_Datatype tile;
    MPI_Type_create_resized(MPI_BYTE, 0, 2 * size, &tile);
    MPI_Type_commit(&tile);
    for (MPI_File *file = saved_files; file < saved_files + SAVED_FILES; file++) {
        OK(MPI_File_set_view(*file, rank, MPI_BYTE, tile, "native", MPI_INFO_NULL));
        OK(MPI_File_write_all(*file, bytes, SAVED_PIECES, MPI_BYTE, MPI_STATUS_IGNORE));
    }
    for (int index = 0; index < SAVED_FILES; index++) OK(MPI_File_close(&saved_files[index]));
}

static void hold_in_hundreds_of_files(void) {
    int part = length / 2;
    for (int turn = 0; turn < 3 * SAVED_FILES; turn++) {
        MPI_Offset at = (MPI_Offset)(turn / SAVED_FILES * size + rank) * part;
        OK(MPI_File_write_at_all(saved_files[turn % SAVED_FILES], at, bytes, part, MPI_BYTE, MPI_STATUS_IGNORE));
    }
    for (int index = 0; index < SAVED_FILES; index++) OK(MPI_File_close(&saved_files[index]));
}

static void wait_for_a_line(const char *last_word) {
    if (rank == 0) {
        puts(last_word);
        fflush(stdout);
        getchar();
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int count, char **arguments) {
    int id = getpid(), ids[MOST_RANKS];
    MPI_Comm pair;
    begin();
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(count == 3 && size <= MOST_RANKS);
    length = atoi(arguments[2]) << 20;
    bytes = memset(malloc(length), 1, length);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
    if (!strcmp(arguments[1], "saved") || !strcmp(arguments[1], "held")) open_hundreds_of_files();
    MPI_Gather(&id, 1, MPI_INT, ids, 1, MPI_INT, 0, MPI_COMM_WORLD);
    for (int other = 0; other < size && rank == 0; other++) printf("%d ", ids[other]);
    wait_for_a_line("");
    if (!strcmp(arguments[1], "alone")) use_own_file(), use_common_file();
    if (!strcmp(arguments[1], "scatter")) scatter_over_own_file();
    if (!strcmp(arguments[1], "saved")) save_to_hundreds_of_files();
    if (!strcmp(arguments[1], "held")) hold_in_hundreds_of_files();
    if (!strcmp(arguments[1], "own")) use_own_file();
    if (!strcmp(arguments[1], "touch")) touch_own_file();
    if (!strcmp(arguments[1], "files")) use_many_files(pair, rank / 2);
    if (!strcmp(arguments[1], "spike")) munmap(mmap(NULL, length, PROT_WRITE, SPIKE, -1, 0), length);
    if (!strcmp(arguments[1], "pairs")) use_pairs_file(pair);
    MPI_Barrier(MPI_COMM_WORLD);
    wait_for_a_line("done");
    return MPI_Finalize();
}
