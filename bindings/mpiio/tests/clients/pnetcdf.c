/* pnetcdf PATH: creates a file, creates a shorter one over it, changes that, and reads it. */
#include "check.h"
#include <pnetcdf.h>

enum { ROWS = 40, MINE = 50, DEPTH = 0, HEAT = 1 };
#define OFFSETS(...) ((MPI_Offset[]){__VA_ARGS__})
#define START(record) OFFSETS(record, 0, rank *MINE)
#define COUNT OFFSETS(1, ROWS, MINE)

static float field[ROWS * MINE], found[ROWS * MINE];

static float *fill(int step) {
    for (int i = 0; i < ROWS * MINE; i++) field[i] = step * 1e5 + rank * 1e4 + i;
    return field;
}

static void create(const char *path, int records) {
    int file, dimensions[3], variable;
    OK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    OK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    OK(ncmpi_def_dim(file, "y", ROWS, &dimensions[1]));
    OK(ncmpi_def_dim(file, "x", MINE * RANKS, &dimensions[2]));
    OK(ncmpi_def_var(file, "depth", NC_DOUBLE, 2, dimensions + 1, &variable));
    OK(ncmpi_def_var(file, "heat", NC_FLOAT, 3, dimensions, &variable));
    OK(ncmpi_enddef(file));
    for (int record = 0; record < records; record++)
        OK(ncmpi_put_vara_float_all(file, HEAT, START(record), COUNT, fill(record)));
    OK(ncmpi_begin_indep_data(file));
    OK(ncmpi_put_vara_float(file, DEPTH, START(0) + 1, COUNT + 1, fill(9)));
    OK(ncmpi_close(file));
}

int main(int count, char **arguments) {
    static char history[3000];
    const char *path = arguments[1];
    int file, request;
    begin();
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file) == NC_ENOENT);
    create(path, 6);
    CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_NOCLOBBER, MPI_INFO_NULL, &file) == NC_EEXIST);
    create(path, 2);

    /* The header grows, so PnetCDF moves all the data. */
    OK(ncmpi_open(MPI_COMM_WORLD, path, NC_WRITE, MPI_INFO_NULL, &file) || ncmpi_redef(file));
    OK(ncmpi_put_att_text(file, NC_GLOBAL, "history", sizeof history,
                          memset(history, 'h', sizeof history)));
    OK(ncmpi_enddef(file));
    OK(ncmpi_iput_vara_float(file, HEAT, START(2), COUNT, fill(2), &request));
    OK(ncmpi_wait_all(file, 1, &request, NULL) || ncmpi_sync(file) || ncmpi_close(file));

    OK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
    for (int record = 0; record < 3; record++) {
        OK(ncmpi_get_vara_float_all(file, HEAT, START(record), COUNT, found));
        OK(memcmp(found, fill(record), sizeof found));
    }
    OK(ncmpi_get_vara_float_all(file, DEPTH, START(0) + 1, COUNT + 1, found));
    OK(memcmp(found, fill(9), sizeof found) || ncmpi_close(file));
    return MPI_Finalize();
}
