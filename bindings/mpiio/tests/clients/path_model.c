/* path_model SEED STEPS PATH: random calls on a file, which must match an image in memory.
 * After each close it is read as an ordinary file, at READ_BACK if that is set. */
#include "check.h"
#include <stdlib.h>

#define WORLD MPI_COMM_WORLD
enum { LARGEST = 20 << 20, MIB = 1 << 20 };
static unsigned char image[LARGEST], *buffer;
static long size;
static MPI_File file;
static int is_stored, was_resized;
/* A file has zeros where nothing was written. But on an ordinary path both MPIs by themselves put
 * stray bytes in those gaps of a write that lie past the end of the file. */
static unsigned char may_be_stray[LARGEST];
/* On ceph-fuse a node may be wrong about where that end is. */
static int is_on_ceph;

static int matches(const unsigned char *found, long offset, long length) {
    for (long at = 0; at < length; at++)
        if (found[at] != image[offset + at] && (is_stored || !may_be_stray[offset + at])) return 0;
    return 1;
}

/* The same on all ranks. */
static long draw(long below) {
    return random() % below;
}

/* Each rank has `count` pieces of `length` bytes. They are dealt in turn, with a gap after each turn. */
struct pattern {
    long start, length, gap, count;
    int kind;
};

static long offset_of(struct pattern it, int owner, long piece) {
    return it.start + piece * (RANKS * it.length + it.gap) + owner * it.length;
}

static struct pattern draw_pattern(void) {
    static const long lengths[] = {1, 4, 8, 8, 100, 4096, 47008, MIB};
    struct pattern it = {.length = lengths[draw(8)], .gap = draw(2) ? 0 : draw(3) ? draw(20) : draw(MIB)};
    long stride = RANKS * it.length + it.gap, most = 6 * MIB / stride;
    long limit = 50000;
    it.count = 1 + draw(most > limit ? limit : most);
    it.start = draw(LARGEST - it.count * stride);
    if (draw(2)) it.start -= it.start % MIB;
    it.kind = draw(2);
    return it;
}

static void set_view(struct pattern it) {
    MPI_Datatype type;
    MPI_Aint *offsets = malloc(it.count * sizeof *offsets);
    for (long piece = 0; piece < it.count; piece++) offsets[piece] = offset_of(it, 0, piece) - it.start;
    if (it.kind) MPI_Type_create_hindexed_block(it.count, it.length, offsets, MPI_BYTE, &type);
    else MPI_Type_vector(it.count, it.length, RANKS * it.length + it.gap, MPI_BYTE, &type);
    MPI_Type_commit(&type);
    OK(MPI_File_set_view(file, offset_of(it, rank, 0), MPI_BYTE, type, "native", MPI_INFO_NULL));
    MPI_Type_free(&type);
    free(offsets);
}

static void write_pattern(int step) {
    struct pattern it = draw_pattern();
    int idle = draw(2 * RANKS), is_collective = draw(2);
    long end = offset_of(it, RANKS - 1, it.count - 1) + it.length;
    long beyond = it.start > size ? it.start : size;
    if (beyond < end) memset(may_be_stray + beyond, 1, end - beyond);
    for (int owner = 0; owner < RANKS; owner++)
        for (long piece = 0; piece < it.count && owner != idle; piece++) {
            long offset = offset_of(it, owner, piece);
            for (long at = offset; at < offset + it.length; at++) image[at] = step % 5 ? at * 7 + at / 251 + step : 0;
            memset(may_be_stray + offset, 0, it.length);
            if (owner == rank) memcpy(buffer + piece * it.length, image + offset, it.length);
            if (offset + it.length > size) size = offset + it.length;
        }
    set_view(it);
    int count = rank == idle ? 0 : it.count * it.length;
    OK((is_collective ? MPI_File_write_all : MPI_File_write)(file, buffer, count, MPI_BYTE, MPI_STATUS_IGNORE));
}

static void read_pattern(void) {
    struct pattern it = draw_pattern();
    MPI_Status status;
    set_view(it);
    OK((draw(2) ? MPI_File_read_all : MPI_File_read)(file, buffer, it.count * it.length, MPI_BYTE, &status));
    int expected = 0, found;
    for (long piece = 0; piece < it.count && offset_of(it, rank, piece) < size; piece++) {
        long offset = offset_of(it, rank, piece), length = size - offset < it.length ? size - offset : it.length;
        CHECK(matches(buffer + expected, offset, length));
        expected += length;
    }
    MPI_Get_count(&status, MPI_BYTE, &found);
    /* On an ordinary path the count is MPI's own, and neither MPI shortens it at the end of the file. */
    if (is_stored || expected == it.count * it.length) CHECK(found == expected);
    else if (!is_on_ceph) CHECK(found >= expected && found <= it.count * it.length);
}

static void resize(void) {
    size = draw(4) ? draw(LARGEST) : draw(3) * MIB;
    memset(image + size, 0, LARGEST - size);
    memset(may_be_stray + size, is_on_ceph, LARGEST - size);
    was_resized = 1;
    OK(MPI_File_set_size(file, size));
}

static void close_and_compare(const char *path) {
    OK(MPI_File_close(&file));
    was_resized = 0;
    FILE *plain = rank == 0 ? fopen(getenv("READ_BACK") ?: path, "r") : NULL;
    if (plain) CHECK((long)fread(buffer, 1, LARGEST, plain) == size && matches(buffer, 0, size));
    if (rank == 0) CHECK(plain && !fclose(plain));
}

int main(int count, char **arguments) {
    begin();
    is_stored = strncmp(arguments[3], "sheaf:", 6) == 0;
    is_on_ceph = !is_stored && getenv("SHEAF_FS_DIR");
    memset(may_be_stray, is_on_ceph, LARGEST);
    srandom(atoi(arguments[1]));
    buffer = aligned_alloc(4096, LARGEST);
    OK(MPI_File_open(WORLD, arguments[3], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    for (int step = 0; step < atoi(arguments[2]); step++) {
        int choice = draw(12);
        if (choice < 5) write_pattern(step);
        else if (choice < 9) read_pattern();
        else if (choice < 10) resize();
        else {
            close_and_compare(arguments[3]);
            OK(MPI_File_open(WORLD, arguments[3], MPI_MODE_RDWR, MPI_INFO_NULL, &file));
        }
        MPI_Offset found;
        OK(MPI_File_sync(file));
        /* The sync of a stored file waits for all ranks. MPI's own need not. */
        if (!is_stored) MPI_Barrier(WORLD);
        OK(MPI_File_get_size(file, &found));
        /* On ceph-fuse, MPI by itself gives the old size on the nodes that have not cut the file. */
        if (rank == 0 || !was_resized || !is_on_ceph) CHECK(found == size);
        MPI_Barrier(WORLD);
    }
    close_and_compare(arguments[3]);
    return MPI_Finalize();
}
