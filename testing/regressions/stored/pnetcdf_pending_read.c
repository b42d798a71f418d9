/* pnetcdf_pending_read FILE VALUE [forget]   Saves VALUE, and begins to read it back. It waits for that read, or forgets to. With the VALUE 0, prints what was saved. */
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, file, dimension, variable = 0, request, found = 0, value = atoi(words[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Offset own = rank;
    if (value) {
        ncmpi_create(MPI_COMM_WORLD, words[1], NC_CLOBBER, MPI_INFO_NULL, &file);
        ncmpi_def_dim(file, "x", 2, &dimension);
        ncmpi_def_var(file, "v", NC_INT, 1, &dimension, &variable);
        ncmpi_enddef(file);
        ncmpi_put_var1_int_all(file, variable, &own, &value);
    } else {
        ncmpi_open(MPI_COMM_WORLD, words[1], NC_NOWRITE, MPI_INFO_NULL, &file);
    }
    ncmpi_iget_var1_int(file, variable, &own, &found, &request);
    if (count == 3) ncmpi_wait_all(file, 1, &request, NULL);
    ncmpi_close(file);
    if (rank == 0) dprintf(1, "%d\n", found);
    return MPI_Finalize();
}
