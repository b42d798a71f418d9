/* mixed PREFIX SEED STEPS: every kind of call in a random order, checked against an image in memory.
 * All ranks draw the same numbers, so each knows what the others write. Rank 0 says when it has begun. */
#include "rules.h"

enum { SIZE = 1 << 22 };
static unsigned char image[SIZE], mine[SIZE], found[SIZE];
static long size;
static MPI_File file;
static unsigned short seed[3];

static long below(long limit) {
    return nrand48(seed) % limit;
}

/* Lengths of all magnitudes are equally likely. */
static long length_up_to(int bits) {
    return 1 + below(1L << below(bits + 1));
}

/* Rank r has the r-th of every four blocks, from `start`. */
struct pattern {
    long start, block, length;
};

static struct pattern set_pattern(void) {
    MPI_Datatype block, tile;
    struct pattern it = {below(2) ? below(4096) : below(SIZE / 2), length_up_to(17), 0};
    it.length = it.block * length_up_to(17);
    if (it.length > SIZE / 2 / RANKS) it.length = SIZE / 2 / RANKS / it.block * it.block;
    MPI_Type_contiguous(it.block, MPI_BYTE, &block);
    MPI_Type_create_resized(block, 0, RANKS * it.block, &tile);
    OK(view(file, it.start + rank * it.block, MPI_BYTE, tile = committed(tile)));
    OK(MPI_Type_free(&tile) || MPI_Type_free(&block));
    return it;
}

static long place(struct pattern it, long index) {
    return it.start + (index / it.block * RANKS + rank) * it.block + index % it.block;
}

static void change(long start, long length) {
    unsigned salt = below(1L << 30);
    for (long i = start; i < start + length; i++) image[i] = (i + salt) * 2654435761u >> 24;
    if (size < start + length) size = start + length;
}

static void write_pattern(void) {
    MPI_Request requests[2];
    struct pattern it = set_pattern();
    long half = it.length / 2, how = below(4);
    change(it.start, RANKS * it.length);
    for (long i = 0; i < it.length; i++) mine[i] = image[place(it, i)];
    if (how == 0) OK(MPI_File_write_all(file, mine, it.length, MPI_BYTE, IGNORED));
    if (how == 1) OK(MPI_File_write(file, mine, it.length, MPI_BYTE, IGNORED) || MPI_Barrier(WORLD));
    if (how < 2) return;
    OK(MPI_File_iwrite_all(file, mine, half, MPI_BYTE, &requests[0]));
    OK(MPI_File_iwrite_all(file, mine + half, it.length - half, MPI_BYTE, &requests[1]));
    if (how == 3) MPI_Barrier(WORLD);
    OK(MPI_Waitall(2, requests, (MPI_Status[2]){0}) || MPI_Barrier(WORLD));
}

static void read_pattern(void) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    struct pattern it = set_pattern();
    long how = below(3), inside = 0;
    if (how == 2) OK(MPI_Barrier(WORLD) || MPI_File_read(file, found, it.length, MPI_BYTE, &status));
    if (how == 1) OK(MPI_File_read_all(file, found, it.length, MPI_BYTE, &status));
    if (how == 0) OK(MPI_File_iread_all(file, found, it.length, MPI_BYTE, &request) || MPI_Wait(&request, &status));
    for (; inside < it.length && place(it, inside) < size; inside++)
        CHECK(found[inside] == image[place(it, inside)]);
    CHECK(count_of(&status, MPI_BYTE) == inside);
}

static void write_in_order(void) {
    long at = below(SIZE / 2), start = 0, length = 0;
    OK(view(file, 0, MPI_BYTE, MPI_BYTE) || MPI_File_seek_shared(file, at, MPI_SEEK_SET));
    for (int other = 0; other < RANKS; other++) {
        long part = length_up_to(18);
        if (other == rank) start = at, length = part;
        change(at, part);
        at += part;
    }
    OK(MPI_File_write_ordered(file, image + start, length, MPI_BYTE, IGNORED));
}

/* Only atomic mode shows each rank what the one before it wrote: a broadcast is no barrier. */
static void take_turns(void) {
    OK(view(file, 0, MPI_BYTE, MPI_BYTE) || MPI_File_set_atomicity(file, 1));
    for (long turn = 0, around = below(SIZE / 2); turn < 6; turn++) {
        int writer = below(RANKS);
        long start = around + below(100), length = length_up_to(20);
        MPI_Offset known;
        change(start, length);
        if (rank == writer) OK(MPI_File_write_at(file, start, image + start, length, MPI_BYTE, IGNORED));
        MPI_Bcast(&writer, 1, MPI_INT, writer, WORLD);
        OK(MPI_File_get_size(file, &known) || known != size);
        length += start - around;
        OK(MPI_File_read_at(file, around, found, length, MPI_BYTE, IGNORED));
        CHECK(memcmp(found, image + around, length) == 0);
        MPI_Allreduce(MPI_IN_PLACE, &writer, 1, MPI_INT, MPI_MAX, WORLD);
    }
    OK(MPI_File_set_atomicity(file, 0));
}

static void resize(void) {
    OK(MPI_File_set_size(file, size = below(SIZE)));
    memset(image + size, 0, SIZE - size);
}

static void reopen(void) {
    OK(MPI_File_close(&file));
    file = open_file("mixed", MPI_MODE_RDWR);
}

static void check_all(void) {
    MPI_Status status;
    OK(view(file, 0, MPI_BYTE, MPI_BYTE));
    OK(MPI_File_read_at_all(file, 0, found, SIZE, MPI_BYTE, &status));
    CHECK(count_of(&status, MPI_BYTE) == size && memcmp(found, image, size) == 0);
}

int main(int count, char **arguments) {
    void (*const steps[])(void) = {write_pattern, write_pattern, write_pattern, write_pattern,
                                   read_pattern,  read_pattern,  read_pattern,  write_in_order,
                                   take_turns,    resize,        reopen,        check_all};
    begin();
    prefix = arguments[1];
    seed[1] = atoi(arguments[2]);
    file = open_file("mixed", NEW);
    for (int step = 0; step < atoi(arguments[3]); step++) {
        steps[below(sizeof steps / sizeof *steps)]();
        if (rank == 0 && step == 10) puts("begun"), fflush(stdout);
    }
    reopen();
    check_all();
    OK(MPI_File_close(&file));
    return MPI_Finalize();
}
