/* overwrites PREFIX [threads]: independent writes over a collective one that is still unpublished,
 * and over each other, with barriers between them that have only some of the ranks. */
#include "rules.h"

enum { MIB = 1 << 20 };
static char bytes[5 * MIB];
static MPI_Comm half;

static void fill(MPI_File file, int writer, MPI_Offset offset, int length, char letter) {
    if (rank != writer) return;
    OK(MPI_File_write_at(file, offset, memset(bytes, letter, length), length, MPI_CHAR, IGNORED));
}

static char byte_at(MPI_File file, MPI_Offset offset) {
    OK(MPI_File_read_at(file, offset, bytes, 1, MPI_CHAR, IGNORED));
    return bytes[0];
}

/* Puts the ranks in order, without the layer's knowledge. */
static void wait_for_all(void) {
    MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_SUM, WORLD);
}

static void barrier_of(int parity) {
    if (rank % 2 == parity) MPI_Barrier(half);
    wait_for_all();
}

static MPI_File begin_with_overwrite(const char *name) {
    MPI_File file = open_file(name, NEW);
    OK(MPI_File_write_at_all(file, rank * MIB, memset(bytes, 'a', MIB), MIB, MPI_CHAR, IGNORED));
    fill(file, 3, 0, 5 * MIB, 'b');
    return file;
}

/* Rank 3 publishes before ranks 0 and 2 do. Ranks 1 and 2 then write over what it wrote. */
static void a_later_write_stays(void) {
    MPI_File file = begin_with_overwrite("later");
    barrier_of(1), barrier_of(0), barrier_of(1);
    CHECK(byte_at(file, 4 * MIB) == 'b');
    wait_for_all();
    fill(file, 1, 4 * MIB, 1, 'c'), fill(file, 2, 2 * MIB, 1, 'd');
    barrier_of(1);
    OK(MPI_File_close(&file));
    file = open_file("later", MPI_MODE_RDONLY);
    CHECK(byte_at(file, 0) == 'b' && byte_at(file, 4 * MIB) == 'c' && byte_at(file, 2 * MIB) == 'd');
    OK(MPI_File_close(&file));
}

static void a_cut_by_some_ranks_stays(void) {
    MPI_File file = begin_with_overwrite("cut"), own;
    char path[4096];
    MPI_Offset size;
    barrier_of(1), barrier_of(0);
    snprintf(path, sizeof path, "%scut", prefix);
    if (rank == 0) {
        OK(MPI_File_open(MPI_COMM_SELF, path, NEW, MPI_INFO_NULL, &own));
        OK(MPI_File_set_size(own, 9) || MPI_File_close(&own));
    }
    share_writes(file);
    OK(MPI_File_get_size(file, &size));
    CHECK(size == 9);
    OK(MPI_File_close(&file));
}

/* With threads, each rank publishes by itself at any barrier. Here rank 3 is the first to. */
static void a_barrier_of_all_shows_the_overwrite(void) {
    MPI_File file = begin_with_overwrite("shown");
    barrier_of(1);
    MPI_Barrier(WORLD);
    CHECK(byte_at(file, 0) == 'b');
    OK(MPI_File_close(&file));
}

int main(int count, char **arguments) {
    MPI_Init_thread(NULL, NULL, count > 2 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &rank);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_split(WORLD, rank % 2, rank, &half);
    prefix = arguments[1];
    a_barrier_of_all_shows_the_overwrite();
    a_later_write_stays();
    a_cut_by_some_ranks_stays();
    return MPI_Finalize();
}
