/* hdf5_turns FILE SEED STEPS single|multiple   The ranks read and overwrite random parts of a dataset, in independent calls, and check each
 * read. The dataset has lanes that interleave. Each lane has a token, which a plain message passes on after each access, so lanes are used
 * at the same time, and the accesses of one have an order. Now and then all ranks write one value to the same cells, in no order, or make
 * a collective call. The committed file is checked too. It prints "open" once the file is, and "right" at the end. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(holds) if (!(holds)) fprintf(stderr, "wrong: rank %d, step %d, line %d\n", rank, step, __LINE__), MPI_Abort(MPI_COMM_WORLD, 1)

/* A row has a part for each lane, and one that all ranks write at once. A whole part is more than a rank buffers. */
enum { LANES = 5, PART = 300000, ROWS = 2, CELLS = ROWS * (LANES + 1) * PART };
static int rank, size, step, due[CELLS], found[CELLS];
static hid_t set;

/* MPI draws from rand() too, and not equally often on all ranks. */
static unsigned seed;
static int below(int limit) {
    return rand_r(&seed) / 16 % limit;
}

static void move(int writes, hsize_t start, hsize_t count, hid_t how) {
    hid_t place = H5Dget_space(set), memory = H5Screate_simple(1, &count, NULL);
    H5Sselect_hyperslab(place, H5S_SELECT_SET, &start, NULL, &count, NULL);
    if (writes) CHECK(H5Dwrite(set, H5T_NATIVE_INT, memory, place, how, due + start) >= 0);
    if (!writes) CHECK(H5Dread(set, H5T_NATIVE_INT, memory, place, how, found) >= 0);
    if (!writes) CHECK(memcmp(found, due + start, count * sizeof *found) == 0);
    H5Sclose(place), H5Sclose(memory);
}

static void fill(int start, int count) {
    for (int i = start; i < start + count; i++) due[i] = step * 1009 + i;
}

static void use_a_lane(void) {
    static int holders[LANES];
    int lane = below(LANES), actor = below(size), writes = below(2), is_large = below(60) == 0;
    /* Calls in sequence, or evenly spaced, get leases. */
    int calls = is_large || below(4) ? 1 : 1 + below(10 * size), count = is_large ? PART - below(PART) / (1 + below(9)) : 1 + below(12);
    int start = (below(ROWS) * (LANES + 1) + lane) * PART, from_edge = is_large ? 0 : below(80);
    int stride = calls > 1 && below(2) ? count + below(12) : count;
    start += below(2) ? from_edge : PART - calls * stride - from_edge;
    int holder = holders[lane];
    holders[lane] = actor;
    if (holder != actor && rank == holder) MPI_Send(NULL, 0, MPI_INT, actor, lane, MPI_COMM_WORLD);
    if (holder != actor && rank == actor) MPI_Recv(NULL, 0, MPI_INT, holder, lane, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < calls; i++) {
        if (writes) fill(start + i * stride, count);
        if (rank == actor) move(writes, start + i * stride, count, H5P_DEFAULT);
    }
}

static void write_the_same_cells(void) {
    static int start = LANES * PART;
    fill(start, 4);
    move(1, start, 4, H5P_DEFAULT);
    move(0, start, 4, H5P_DEFAULT);
    start += 4;
}

int main(int count, char **words) {
    MPI_Init_thread(&count, &words, strcmp(words[4], "multiple") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    seed = atoi(words[2]);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), together = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(together, H5FD_MPIO_COLLECTIVE);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    set = H5Dcreate(file, "cells", H5T_NATIVE_INT, H5Screate_simple(1, &(hsize_t){CELLS}, NULL), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    if (rank == 0) puts("open"), fflush(stdout);
    for (step = 1; step <= atoi(words[3]); step++) {
        int kind = below(400);
        if (kind == 0) MPI_Barrier(MPI_COMM_WORLD);
        if (kind == 1) CHECK(H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0);
        if (kind == 2) move(0, PART - 100, 200, together), MPI_Barrier(MPI_COMM_WORLD);
        kind < 20 ? write_the_same_cells() : use_a_lane();
    }
    CHECK(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);
    file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
    set = H5Dopen(file, "cells", H5P_DEFAULT);
    move(0, 0, CELLS, H5P_DEFAULT);
    CHECK(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);
    if (rank == 0) puts("right");
    return MPI_Finalize();
}
