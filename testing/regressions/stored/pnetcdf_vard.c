/* pnetcdf_vard FILE VALUE HOW   Makes a file of the variables a and b, with NC_SHARE. HOW is one of:
 *   whole   writes VALUE to both, and closes        var, vard   writes only a, with that call, and stops        show   only prints both */
#include <mpi.h>
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(name) (strcmp(words[3], name) == 0)

static void check(int status) {
    if (status != NC_NOERR) MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, file, value = atoi(words[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (IS("show")) {
        check(ncmpi_open(MPI_COMM_WORLD, words[1], NC_NOWRITE, MPI_INFO_NULL, &file));
        for (int i = 0; i < 2; i++) {
            check(ncmpi_get_var_int_all(file, i, &value));
            if (rank == 0) printf("%d ", value);
        }
    } else {
        check(ncmpi_create(MPI_COMM_WORLD, words[1], NC_SHARE, MPI_INFO_NULL, &file));
        for (int i = 0; i < 2; i++) check(ncmpi_def_var(file, i ? "b" : "a", NC_INT, 0, NULL, &(int){0}));
        check(ncmpi_enddef(file));
    }
    if (IS("vard")) check(ncmpi_put_vard_all(file, 0, MPI_INT, &value, 1, MPI_INT));
    if (IS("var") || IS("whole")) check(ncmpi_put_var_int_all(file, 0, &value));
    if (IS("whole")) check(ncmpi_put_var_int_all(file, 1, &value));
    if (IS("whole") || IS("show")) check(ncmpi_close(file));
    return MPI_Finalize();
}
