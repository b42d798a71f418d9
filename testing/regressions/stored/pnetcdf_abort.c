/* pnetcdf_abort FILE STEP...   Each step that has a value creates the file with NC_CLOBBER, and gives it an attribute with that value.
 *   closeN   closes it                      abortN   aborts it in define mode
 *   refusedN closes it with variables too large for its format
 *   show     prints the attribute, or the error of the open
 *   delete   deletes it
 *   hold     opens it for writing           release  closes the last of those */
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank;

static int is(const char *step, const char *verb) {
    return strncmp(step, verb, strlen(verb)) == 0;
}

static int close_with_huge_variables(int id) {
    int dimension, variable;
    ncmpi_def_dim(id, "x", 1 << 30, &dimension);
    for (char name[] = "a"; *name < 'd'; ++*name) ncmpi_def_var(id, name, NC_INT, 1, &dimension, &variable);
    return ncmpi_close(id) != NC_EVARSIZE;
}

static int save(const char *path, const char *step) {
    int id, value = atoi(strpbrk(step, "0123456789"));
    if (ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &id)) return 1;
    if (ncmpi_put_att_int(id, NC_GLOBAL, "value", NC_INT, 1, &value)) return 1;
    if (is(step, "refused")) return close_with_huge_variables(id);
    return is(step, "close") ? ncmpi_close(id) : ncmpi_abort(id);
}

static int show(const char *path) {
    int id, value = 0, status = ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &id);
    if (status == NC_NOERR && (ncmpi_get_att_int(id, NC_GLOBAL, "value", &value) || ncmpi_close(id))) return 1;
    if (rank == 0) status ? printf("%s ", ncmpi_strerrno(status)) : printf("%d ", value);
    return 0;
}

static int take(const char *path, const char *step) {
    static int held[2], holds;
    if (is(step, "hold")) return ncmpi_open(MPI_COMM_WORLD, path, NC_WRITE, MPI_INFO_NULL, &held[holds++]);
    if (is(step, "release")) return ncmpi_close(held[--holds]);
    return is(step, "show") ? show(path) : is(step, "delete") ? !rank && ncmpi_delete(path, MPI_INFO_NULL) : save(path, step);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int at = 2; at < count; at++) {
        const char *path = words[1], *step = words[at];
        int status = take(path, step);
        if (status) fprintf(stderr, "%s has given %d\n", step, status), MPI_Abort(MPI_COMM_WORLD, 1);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
