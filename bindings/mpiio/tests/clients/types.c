/* types PATH: uses each constructor as a file type and as a memory type, and prints what it reads.
 */
#include "check.h"
#include <stdlib.h>

enum { ROOM = 1 << 14 };
#define INTS(...) ((int[]){__VA_ARGS__})
#define BYTES(...) ((MPI_Aint[]){__VA_ARGS__})

static MPI_File file;
static MPI_Offset next_room;
static unsigned char source[ROOM], target[ROOM];

static void print_digests(const char *name, MPI_Status *status) {
    int count;
    MPI_Get_count(status, MPI_BYTE, &count);
    unsigned digest = count, all[RANKS];
    for (int i = 0; i < ROOM; i++) digest = digest * 31 + target[i];
    MPI_Gather(&digest, 1, MPI_UNSIGNED, all, 1, MPI_UNSIGNED, 0, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%s: %d bytes, %x %x %x %x\n", name, count, all[0], all[1], all[2], all[3]);
    memset(target, 0, ROOM);
}

/* Views a fresh stretch of the file, which is filled first so that the gaps have something to keep.
 */
static void view_fresh_room(MPI_Datatype tile) {
    MPI_Offset mine = (next_room++ * RANKS + rank) * ROOM;
    OK(MPI_File_set_view(file, mine, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL));
    OK(MPI_File_write(file, source + 1, ROOM - 1, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(MPI_File_sync(file));
    OK(MPI_File_set_view(file, mine + 3, MPI_BYTE, tile, "native", MPI_INFO_NULL));
}

static void exercise(const char *name, MPI_Datatype type) {
    MPI_Status status;
    int size;
    MPI_Type_commit(&type);
    MPI_Type_size(type, &size);

    /* As a file type, beginning and ending within a tile. */
    view_fresh_room(type);
    OK(MPI_File_write_at_all(file, 1, source, 2 * size, MPI_BYTE, &status));
    /* Open MPI's own may return before the rank that writes for this one has. */
    MPI_Barrier(MPI_COMM_WORLD);
    OK(MPI_File_write_at(file, 2 * size + 2, source + 9, size, MPI_BYTE, &status));
    OK(MPI_File_read_at(file, size / 2, target, 3 * size, MPI_BYTE, &status));
    print_digests(name, &status);

    /* As both. */
    view_fresh_room(type);
    OK(MPI_File_write(file, source + 64, 2, type, &status));
    OK(MPI_File_read_at_all(file, 1, target + 64, 2, type, &status));
    print_digests(name, &status);
}

#define EXERCISE(constructor, ...)                                                                 \
    MPI_Type_##constructor(__VA_ARGS__, &type);                                                    \
    exercise(#constructor, type)

static void arrays(int order) {
    enum {
        BLOCK = MPI_DISTRIBUTE_BLOCK,
        CYCLIC = MPI_DISTRIBUTE_CYCLIC,
        NONE = MPI_DISTRIBUTE_NONE
    };
    enum { USUAL = MPI_DISTRIBUTE_DFLT_DARG };
    MPI_Datatype type;
    EXERCISE(create_subarray, 3, INTS(4, 5, 6), INTS(2, 3, 4), INTS(rank % 2, 2, rank / 2), order,
             MPI_INT);
    EXERCISE(create_darray, RANKS, rank, 2, INTS(7, 11), INTS(BLOCK, CYCLIC), INTS(USUAL, 2),
             INTS(2, 2), order, MPI_INT);
    EXERCISE(create_darray, RANKS, rank, 3, INTS(5, 3, 7), INTS(CYCLIC, NONE, BLOCK),
             INTS(USUAL, USUAL, 5), INTS(2, 1, 2), order, MPI_SHORT);
}

static void check_against_packing(MPI_Datatype type) {
    int size = 0;
    unsigned char packed[ROOM];
    MPI_Type_commit(&type);
    MPI_Pack(source, 2, type, packed, ROOM, &size, MPI_COMM_SELF);
    OK(MPI_File_write_at_all(file, rank * ROOM, source, 2, type, MPI_STATUS_IGNORE));
    OK(MPI_File_read_at(file, rank * ROOM, target, size, MPI_BYTE, MPI_STATUS_IGNORE));
    OK(memcmp(packed, target, size));
}

/* Types for which the native MPI-IO is no reference, or that only one MPI has. */
static void rare_types(void) {
    int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
    OK(MPI_File_open(MPI_COMM_WORLD, "sheaf:scratch", mode, MPI_INFO_NULL, &file));
    check_against_packing(MPI_SHORT_INT);
    check_against_packing(MPI_DOUBLE_INT);
#if MPI_VERSION >= 4
#define COUNTS(...) ((MPI_Count[]){__VA_ARGS__})
    MPI_Datatype type;
    MPI_Type_indexed_c(2, COUNTS(2, 1), COUNTS(1, 5), MPI_INT, &type);
    check_against_packing(type);
    MPI_Type_create_subarray_c(2, COUNTS(4, 5), COUNTS(2, 3), COUNTS(1, 2), MPI_ORDER_C, MPI_INT,
                               &type);
    check_against_packing(type);
    MPI_Type_create_darray_c(RANKS, rank, 1, COUNTS(30), INTS(MPI_DISTRIBUTE_CYCLIC), INTS(4),
                             INTS(RANKS), MPI_ORDER_C, MPI_INT, &type);
    check_against_packing(type);
    OK(MPI_File_write_at_c(file, rank * ROOM, "large", 5, MPI_CHAR, MPI_STATUS_IGNORE));
    OK(MPI_File_read_at_all_c(file, rank * ROOM, target, 5, MPI_CHAR, MPI_STATUS_IGNORE));
    OK(memcmp("large", target, 5));
#endif
    OK(MPI_File_close(&file));
}

/* More runs than one save takes, interleaved among the ranks, from absolute addresses. */
static void many_runs(void) {
    enum { RUNS = 300000 };
    static int values[RUNS], read_back[RUNS];
    for (int i = 0; i < RUNS; i++) values[i] = i * RANKS + rank;
    MPI_Datatype tile, absolute;
    MPI_Aint address;
    MPI_Get_address(values, &address);
    MPI_Type_create_hindexed(1, INTS(RUNS), &address, MPI_INT, &absolute);
    MPI_Type_create_resized(MPI_INT, 0, RANKS * sizeof(int), &tile);
    MPI_Type_commit(&absolute);
    MPI_Type_commit(&tile);
    MPI_Offset start = next_room * RANKS * ROOM + rank * sizeof(int);
    OK(MPI_File_set_view(file, start, MPI_INT, tile, "native", MPI_INFO_NULL));
    OK(MPI_File_write_all(file, MPI_BOTTOM, 1, absolute, MPI_STATUS_IGNORE));
    MPI_Barrier(MPI_COMM_WORLD);
    OK(MPI_File_read_at_all(file, 0, read_back, RUNS, MPI_INT, MPI_STATUS_IGNORE));
    OK(memcmp(values, read_back, sizeof values));
}

/* Reads the file in small steps, forwards and then backwards, and past its end. */
static void small_reads(const char *path) {
    MPI_Offset size;
    MPI_Status status;
    OK(MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    OK(MPI_File_get_size(file, &size));
    MPI_Offset step = ROOM - 7, steps = size / step + 2;
    for (MPI_Offset i = -steps; i < steps; i++) {
        MPI_Offset offset = (steps - llabs(i)) * step + rank;
        OK(MPI_File_read_at(file, offset, target, ROOM, MPI_BYTE, &status));
        print_digests("small read", &status);
    }
    OK(MPI_File_close(&file));
}

int main(int count, char **arguments) {
    begin();
    for (int i = 0; i < ROOM; i++) source[i] = (i * 2654435761u + rank * 40503u) >> 13;
    OK(MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL,
                     &file));

    MPI_Datatype type, vector, record;
    EXERCISE(contiguous, 5, MPI_DOUBLE);
    EXERCISE(vector, 3, 2, 5, MPI_INT);
    EXERCISE(dup, vector = type);
    EXERCISE(create_hvector, 4, 3, 17, MPI_SHORT);
    EXERCISE(indexed, 4, INTS(2, 0, 1, 3), INTS(1, 3, 3, 9), MPI_FLOAT);
    EXERCISE(create_hindexed, 3, INTS(1, 4, 2), BYTES(6, 10, 40), MPI_SHORT);
    EXERCISE(create_indexed_block, 3, 2, INTS(0, 3, 8), MPI_DOUBLE);
    EXERCISE(create_hindexed_block, 2, 3, BYTES(4, 21), MPI_INT);
    EXERCISE(create_struct, 3, INTS(1, 2, 1), BYTES(0, 8, 128),
             ((MPI_Datatype[]){MPI_CHAR, vector, MPI_DOUBLE}));
    EXERCISE(create_resized, type, 0, 200);
    record = type;
    MPI_Type_create_f90_real(6, MPI_UNDEFINED, &type);
    EXERCISE(vector, 2, 1, 3, type);
    arrays(MPI_ORDER_C);
    arrays(MPI_ORDER_FORTRAN);
    MPI_Type_create_subarray(2, INTS(3, 4), INTS(2, 2), INTS(1, rank % 3), MPI_ORDER_C, record,
                             &type);
    exercise("nested", type);
    many_runs();
    OK(MPI_File_close(&file));
    small_reads(arguments[1]);

    if (strncmp(arguments[1], "sheaf:", 6) == 0) rare_types();
    return MPI_Finalize();
}
