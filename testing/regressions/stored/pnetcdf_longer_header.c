/* A file with one field, whose cells have their own numbers. Each action prints "ok", "failed" or "wrong".
 *
 *   save PATH     saves it
 *   enddef PATH   adds a long attribute, for which PnetCDF has to move the field
 *   close PATH    the same, and leaves the end of define mode to ncmpi_close
 *   check PATH    reads the field */
#include <mpi.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define CHECK(call) ((call) == NC_NOERR || MPI_Abort(MPI_COMM_WORLD, 3))

enum { CELLS = 1 << 20 };
static int size, file, cells[CELLS];
static MPI_Offset start, count = CELLS;

static bool save(const char *path) {
    int axis, field;
    for (int i = 0; i < CELLS; i++) cells[i] = start + i;
    CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "x", size * count, &axis));
    CHECK(ncmpi_def_var(file, "field", NC_INT, 1, &axis, &field));
    CHECK(ncmpi_enddef(file));
    CHECK(ncmpi_put_vara_int_all(file, field, &start, &count, cells));
    return ncmpi_close(file) == NC_NOERR;
}

static bool annotate(const char *path, bool ends_definitions) {
    static const char history[4096] = "restarted";
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_WRITE, MPI_INFO_NULL, &file));
    CHECK(ncmpi_redef(file));
    CHECK(ncmpi_put_att_text(file, NC_GLOBAL, "history", sizeof history, history));
    return (!ends_definitions || ncmpi_enddef(file) == NC_NOERR) && ncmpi_close(file) == NC_NOERR;
}

static const char *check(const char *path) {
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
    int status = ncmpi_get_vara_int_all(file, 0, &start, &count, cells);
    ncmpi_close(file);
    if (status != NC_NOERR) return "failed";
    for (int i = 0; i < CELLS; i++)
        if (cells[i] != start + i) return "wrong";
    return "ok";
}

int main(int words_given, char **words) {
    MPI_Init(&words_given, &words);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    start = rank * count;
    if (strcmp(words[1], "check") == 0) printf("<%s>\n", check(words[2]));
    else if (strcmp(words[1], "save") == 0) puts(save(words[2]) ? "<ok>" : "<failed>");
    else puts(annotate(words[2], strcmp(words[1], "enddef") == 0) ? "<ok>" : "<failed>");
    MPI_Finalize();
}
