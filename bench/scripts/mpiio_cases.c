/*
 * Uses a file through MPI-IO in one of several ways. bench/scripts/mpiio_paths.py runs and times them.
 *
 *   mpiexec -n RANKS mpiio_cases CASE write|read MIB FILE
 *
 * MIB is the size of the whole file. All that is read is checked. The cases of records and blocks make
 * the calls of IOR's MPIIO backend. The cases of small calls both write and read, and ignore the size.
 */
#include <hdf5.h>
#include <math.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define CHECK(holds)                                                                               \
    do {                                                                                           \
        if (holds) break;                                                                          \
        fprintf(stderr, "line %d: not so: %s\n", __LINE__, #holds);                                \
        MPI_Abort(WORLD, 1);                                                                       \
    } while (0)
#define OK(call) CHECK((call) == 0)

enum { MIB = 1 << 20, RECORD = 47008, CREATE = MPI_MODE_CREATE | MPI_MODE_RDWR };
static int rank, ranks;

static uint64_t word_at(uint64_t offset) {
    return (offset + 1) * 0x9E3779B97F4A7C15u;
}

/* The file is blocks of `block` bytes, dealt to the ranks in turn. Each call moves `step` bytes. */
static void bulk(const char *path, bool writes, long total, long block, long step, bool together) {
    /* A rank reads what its neighbour wrote. */
    int owner = writes ? rank : (rank + 1) % ranks;
    total -= total % step;
#define OFFSET(position) (((position) / block * ranks + owner) * block + (position) % block)
    uint64_t *words = aligned_alloc(4096, total + 4096 - total % 4096);
    for (long at = 0; at < total; at += 8) words[at / 8] = writes ? word_at(OFFSET(at)) : 1;
    MPI_File file;
    OK(MPI_File_open(WORLD, path, writes ? CREATE : MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    if (block < step) {
        MPI_Datatype type;
        MPI_Type_vector(total / block, block, block * ranks, MPI_BYTE, &type);
        MPI_Type_commit(&type);
        OK(MPI_File_set_view(file, OFFSET(0), MPI_BYTE, type, "native", MPI_INFO_NULL));
    }
    for (long at = 0; at < total; at += step) {
#define MOVE(call) call(file, block < step ? at : OFFSET(at), words + at / 8, step, MPI_BYTE, MPI_STATUS_IGNORE)
        if (writes) OK(together ? MOVE(MPI_File_write_at_all) : MOVE(MPI_File_write_at));
        else OK(together ? MOVE(MPI_File_read_at_all) : MOVE(MPI_File_read_at));
    }
    OK(MPI_File_close(&file));
    for (long at = 0; at < total; at += 8) CHECK(words[at / 8] == word_at(OFFSET(at)));
}

/* Every other word of the file is written, and the ranks take turns at those. */
static void gaps(const char *path, long size, bool together) {
    long stride = 16 * ranks;
    long first = 16 * rank;
    int count = size / stride;
    uint64_t *words = malloc(count * sizeof *words);
    for (int piece = 0; piece < count; piece++) words[piece] = word_at(first + piece * stride);
    MPI_Datatype type;
    MPI_Type_create_hvector(count, 8, stride, MPI_BYTE, &type);
    MPI_Type_commit(&type);

    MPI_File file;
    OK(MPI_File_open(WORLD, path, CREATE, MPI_INFO_NULL, &file));
    OK(MPI_File_set_view(file, first, MPI_BYTE, type, "native", MPI_INFO_NULL));
    if (together) OK(MPI_File_write_all(file, words, count * 8, MPI_BYTE, MPI_STATUS_IGNORE));
    else OK(MPI_File_write(file, words, count * 8, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));
}

enum { SIDE = 1024, LEVEL = SIDE * SIDE * 8 };

/* Continents with ragged coasts, and islands of one cell. About a third of the cells are land. */
static bool is_land(int x, int y) {
    double height = sin(x / 70.0) * cos(y / 90.0) + 0.3 * sin(x / 7.0 + y / 5.0);
    uint64_t cell = word_at(y * SIDE + x);
    bool is_island = (cell * cell) >> 59 == 0;
    return height > 0.25 || is_island;
}

/* Levels of a square grid, of which only the sea is written. Each rank has a strip of columns. */
static void ocean(const char *path, long size) {
    int *cells = malloc(SIDE * SIDE * sizeof *cells);
    int count = 0;
    for (int y = 0; y < SIDE; y++)
        for (int x = SIDE * rank / ranks; x < SIDE * (rank + 1) / ranks; x++)
            if (!is_land(x, y)) cells[count++] = y * SIDE + x;
    MPI_Datatype type;
    MPI_Type_create_indexed_block(count, 1, cells, MPI_UINT64_T, &type);
    MPI_Type_commit(&type);
    long levels = size / LEVEL;
    uint64_t *words = malloc(levels * count * sizeof *words);
    for (long level = 0; level < levels; level++)
        for (int at = 0; at < count; at++) words[level * count + at] = word_at(level * LEVEL + cells[at] * 8L);

    MPI_File file;
    OK(MPI_File_open(WORLD, path, CREATE, MPI_INFO_NULL, &file));
    for (long level = 0; level < levels; level++) {
        OK(MPI_File_set_view(file, level * LEVEL, MPI_UINT64_T, type, "native", MPI_INFO_NULL));
        OK(MPI_File_write_all(file, words + level * count, count, MPI_UINT64_T, MPI_STATUS_IGNORE));
    }
    OK(MPI_File_close(&file));
}

/* Changes one word a rank of a file that a bulk case has written. */
static void reopen(const char *path, long total) {
    MPI_File file;
    uint64_t word = ~word_at(rank * total);
    OK(MPI_File_open(WORLD, path, MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    OK(MPI_File_write_at_all(file, rank * total, &word, 8, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_close(&file));
}

static void many_files(const char *path) {
    for (uint64_t index = 0; index < 200; index++) {
        char name[4200];
        snprintf(name, sizeof name, "%s.%d", path, (int)index);
        MPI_File file;
        uint64_t word = word_at(index + rank);
        OK(MPI_File_open(WORLD, name, CREATE, MPI_INFO_NULL, &file));
        OK(MPI_File_write_at_all(file, rank * 8, &word, 8, MPI_BYTE, MPI_STATUS_IGNORE));
        OK(MPI_File_close(&file));
        OK(MPI_File_open(WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
        OK(MPI_File_read_at(file, (rank + 1) % ranks * 8, &word, 8, MPI_BYTE, MPI_STATUS_IGNORE));
        OK(MPI_File_close(&file));
        CHECK(word == word_at(index + (rank + 1) % ranks));
    }
}

enum { VARIABLES = 400, ROW = 64 };

static void fill_row(uint64_t *row, int variable, int owner) {
    for (int at = 0; at < ROW; at++) row[at] = word_at((variable * ranks + owner) * ROW + at);
}

static void check_row(const uint64_t *row, int variable, int owner) {
    uint64_t expected[ROW];
    fill_row(expected, variable, owner);
    OK(memcmp(row, expected, sizeof expected));
}

/* Makes many datasets, writes a row of each in either mode, and reads all rows while the file is open. */
static void small_hdf5(const char *path) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), together = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(together, H5FD_MPIO_COLLECTIVE);
    hsize_t shape[] = {ranks, ROW}, count[] = {1, ROW};
    hid_t space = H5Screate_simple(2, shape, NULL), one = H5Screate_simple(2, count, NULL);
    hid_t type = H5T_NATIVE_UINT64, sets[VARIABLES];
    uint64_t row[ROW];
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    for (int index = 0; index < VARIABLES; index++) {
        char name[16];
        snprintf(name, sizeof name, "v%d", index);
        sets[index] = H5Dcreate2(file, name, type, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){rank, 0}, NULL, count, NULL);
        fill_row(row, index, rank);
        OK(H5Dwrite(sets[index], type, one, space, index % 2 ? together : H5P_DEFAULT, row));
    }
    OK(H5Fflush(file, H5F_SCOPE_GLOBAL));
    MPI_Barrier(WORLD);
    for (int index = 0; index < VARIABLES; index++) {
        for (int owner = 0; owner < ranks; owner++) {
            H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){owner, 0}, NULL, count, NULL);
            OK(H5Dread(sets[index], type, one, space, H5P_DEFAULT, row));
            check_row(row, index, owner);
        }
        OK(H5Dclose(sets[index]));
    }
    OK(H5Fclose(file));
}

#ifdef WITH_PNETCDF
#include <pnetcdf.h>

/* Appends many records, each with a collective call, and reads them in independent mode. */
static void small_netcdf(const char *path) {
    int file, dimensions[3], variable;
    MPI_Offset count[] = {1, 1, ROW};
    unsigned long long row[ROW];
    OK(ncmpi_create(WORLD, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    OK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    OK(ncmpi_def_dim(file, "rank", ranks, &dimensions[1]));
    OK(ncmpi_def_dim(file, "x", ROW, &dimensions[2]));
    OK(ncmpi_def_var(file, "v", NC_UINT64, 3, dimensions, &variable));
    OK(ncmpi_enddef(file));
    for (int record = 0; record < VARIABLES; record++) {
        fill_row((uint64_t *)row, record, rank);
        OK(ncmpi_put_vara_ulonglong_all(file, variable, (MPI_Offset[]){record, rank, 0}, count, row));
    }
    OK(ncmpi_sync(file));
    OK(ncmpi_begin_indep_data(file));
    for (int record = 0; record < VARIABLES; record++)
        for (int owner = 0; owner < ranks; owner++) {
            OK(ncmpi_get_vara_ulonglong(file, variable, (MPI_Offset[]){record, owner, 0}, count, row));
            check_row((uint64_t *)row, record, owner);
        }
    OK(ncmpi_close(file));
}
#endif

int main(int count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    CHECK(count == 5);
    const char *name = arguments[1], *path = arguments[4];
    bool writes = strcmp(arguments[2], "write") == 0, together = strstr(name, "collective");
    long size = atol(arguments[3]) * MIB;
    long total = size / ranks;
    if (strstr(name, "records")) bulk(path, writes, total, RECORD, RECORD, together);
    else if (strstr(name, "blocks")) bulk(path, writes, total, total, 4 * MIB, together);
    else if (strstr(name, "tiny")) bulk(path, writes, total, 8, total, together);
    else if (strstr(name, "gaps")) gaps(path, size, together);
    else if (strcmp(name, "ocean") == 0) ocean(path, size);
    else if (strcmp(name, "reopen") == 0) reopen(path, total);
    else if (strcmp(name, "files") == 0) many_files(path);
    else if (strcmp(name, "hdf5") == 0) small_hdf5(path);
#ifdef WITH_PNETCDF
    else if (strcmp(name, "netcdf") == 0) small_netcdf(path);
#endif
    else CHECK(!"there is such a case");
    return MPI_Finalize();
}
