/* hdf5 PATH: creates a file, creates it again, changes it, and reads it. */
#include "check.h"
#include <hdf5.h>

enum { ROWS = 64, COLUMNS = 256, MINE = COLUMNS / RANKS, GROUPS = 300 };
#define DIMS(...) ((hsize_t[]){__VA_ARGS__})
#define MUST(call)                                                                                 \
    ({                                                                                             \
        hid_t result = (call);                                                                     \
        CHECK(result >= 0);                                                                        \
        result;                                                                                    \
    })

static hid_t parallel, collective;
static double field[ROWS][MINE];

static void fill(int step) {
    for (int i = 0; i < ROWS * MINE; i++) field[i / MINE][i % MINE] = step * 1e6 + rank * 1e5 + i;
}

/* Moves the columns of one rank, and closes the dataset. */
static void move(hid_t dataset, int owner, hid_t how, void *into) {
    hid_t memory = H5Screate_simple(2, DIMS(ROWS, MINE), NULL), space = H5Dget_space(dataset);
    MUST(H5Sselect_hyperslab(space, H5S_SELECT_SET, DIMS(0, owner * MINE), NULL, DIMS(ROWS, MINE),
                             NULL));
    MUST(into ? H5Dread(dataset, H5T_NATIVE_DOUBLE, memory, space, how, into)
              : H5Dwrite(dataset, H5T_NATIVE_DOUBLE, memory, space, how, field));
    MUST(H5Dclose(dataset));
}

static hid_t make(hid_t file, const char *name, hid_t space, hid_t layout) {
    return MUST(H5Dcreate(file, name, H5T_NATIVE_DOUBLE, space, H5P_DEFAULT, layout, H5P_DEFAULT));
}

/* Enough metadata that ranks take turns to write it, evict it, and read what others wrote. */
static void annotate(hid_t file) {
    for (int i = 0; i < GROUPS; i++) {
        char name[32];
        snprintf(name, sizeof name, "group %d", i);
        hid_t group = MUST(H5Gcreate(file, name, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
        hid_t attribute = MUST(H5Acreate(group, "step", H5T_NATIVE_INT, H5Screate(H5S_SCALAR),
                                         H5P_DEFAULT, H5P_DEFAULT));
        OK(H5Awrite(attribute, H5T_NATIVE_INT, &i) || H5Aclose(attribute) || H5Gclose(group));
    }
}

static void create(const char *path, int step) {
    hid_t file = MUST(H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, parallel));
    hid_t space = H5Screate_simple(2, DIMS(ROWS, COLUMNS), NULL),
          chunked = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_chunk(chunked, 2, DIMS(24, 100));
    fill(step);
    move(make(file, "contiguous", space, H5P_DEFAULT), rank, collective, NULL);
    move(make(file, "independent", space, H5P_DEFAULT), rank, H5P_DEFAULT, NULL);
    move(make(file, "chunked", space, chunked), rank, collective, NULL);
    MUST(H5Fflush(file, H5F_SCOPE_GLOBAL));
    H5Pset_deflate(chunked, 1);
    move(make(file, "compressed", space, chunked), rank, collective, NULL);
    hid_t common = make(file, "from every rank", H5Screate_simple(1, DIMS(3), NULL), H5P_DEFAULT);
    MUST(H5Dwrite(common, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, collective, (double[]){1, 2, step}));
    MUST(H5Dclose(common));
    if (step == 2) annotate(file);
    MUST(H5Fclose(file));
}

static void expect(hid_t file, const char *name, int step, int owner, hid_t how) {
    static double found[ROWS][MINE];
    move(MUST(H5Dopen(file, name, H5P_DEFAULT)), owner, how, found);
    fill(step);
    OK(memcmp(found, field, sizeof field));
}

int main(int count, char **arguments) {
    begin();
    parallel = H5Pcreate(H5P_FILE_ACCESS), collective = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(parallel, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(collective, H5FD_MPIO_COLLECTIVE);
    H5AC_cache_config_t cache = {.version = H5AC__CURR_CACHE_CONFIG_VERSION};
    H5Pget_mdc_config(parallel, &cache);
    cache.initial_size = cache.min_size = cache.max_size = 64 << 10;
    cache.dirty_bytes_threshold = 32 << 10;
    MUST(H5Pset_mdc_config(parallel, &cache));
    create(arguments[1], 1);
    create(arguments[1], 2);

    hid_t file = MUST(H5Fopen(arguments[1], H5F_ACC_RDWR, parallel));
    fill(3);
    move(MUST(H5Dopen(file, "chunked", H5P_DEFAULT)), RANKS - 1 - rank, collective, NULL);
    expect(file, "chunked", 3, RANKS - 1 - rank, H5P_DEFAULT);
    MUST(H5Fclose(file));

    file = MUST(H5Fopen(arguments[1], H5F_ACC_RDONLY, parallel));
    expect(file, "independent", 2, rank, collective);
    expect(file, "compressed", 2, rank, collective);
    MUST(H5Fclose(file));
    return MPI_Finalize();
}
