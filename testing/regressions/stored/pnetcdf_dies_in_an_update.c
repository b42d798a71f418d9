/* pnetcdf_dies_in_an_update FILE save|die|show   Each rank writes one cell in independent mode: 1 for "save", and 2 for "die".
 * "die" opens the file that is there, and rank 1 is killed before its write, while rank 0 is in ncmpi_close. */
#include <pnetcdf.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank, id, axis, variable = 0, dies = strcmp(words[2], "die") == 0, cells[2] = {1 + dies};
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(words[2], "show") == 0) {
        if (ncmpi_open(MPI_COMM_WORLD, words[1], NC_NOWRITE, MPI_INFO_NULL, &id) || ncmpi_get_var_int_all(id, 0, cells)) return 1;
        if (rank == 0) printf("%d %d\n", cells[0], cells[1]);
    } else {
        if ((dies ? ncmpi_open : ncmpi_create)(MPI_COMM_WORLD, words[1], dies ? NC_WRITE : NC_CLOBBER, MPI_INFO_NULL, &id)) return 1;
        if (!dies) ncmpi_def_dim(id, "x", 2, &axis), ncmpi_def_var(id, "t", NC_INT, 1, &axis, &variable), ncmpi_enddef(id);
        ncmpi_begin_indep_data(id);
        if (rank == 1 && dies) sleep(3), raise(SIGKILL);
        ncmpi_put_var1_int(id, variable, &(MPI_Offset){rank}, cells);
    }
    return ncmpi_close(id) || MPI_Finalize();
}
