/* pnetcdf_pending FILE VALUE HOW...   Two ranks save VALUE once for each HOW. With no HOW, they print what was saved.
 *   whole        leaves nothing pending at the close        write, read   leave that request of rank 1's
 *   independent  as write, in independent mode              elsewhere     as write, to the file $ELSEWHERE */
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(name) (strcmp(how, name) == 0)

/* Says whether the close has given what it should. A rank with nothing pending may be told of the other's failure. */
static int save(const char *path, int value, const char *how, int rank) {
    int file, dimension, variable, request, found, is_whole = IS("whole") || IS("read");
    MPI_Offset own = rank;
    if (ncmpi_create(MPI_COMM_WORLD, IS("elsewhere") ? getenv("ELSEWHERE") : path, NC_CLOBBER, MPI_INFO_NULL, &file)) return 0;
    ncmpi_def_dim(file, "x", 2, &dimension);
    ncmpi_def_var(file, "v", NC_INT, 1, &dimension, &variable);
    ncmpi_enddef(file);
    ncmpi_iput_var1_int(file, variable, &own, &value, &request);
    ncmpi_wait_all(file, rank == 0 || is_whole, &request, NULL);
    if (IS("independent")) ncmpi_begin_indep_data(file);
    if (IS("read") && rank == 1) ncmpi_iget_var1_int(file, variable, &own, &found, &request);
    int status = ncmpi_close(file);
    return IS("whole") ? status == NC_NOERR : rank == 0 || status != NC_NOERR;
}

int main(int count, char **words) {
    int rank, file, found[2] = {0};
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int i = 3; i < count; i++)
        if (!save(words[1], atoi(words[2]), words[i], rank)) return 1;
    if (count == 3 && ncmpi_open(MPI_COMM_WORLD, words[1], NC_NOWRITE, MPI_INFO_NULL, &file) == NC_NOERR) {
        ncmpi_get_var_int_all(file, 0, found);
        ncmpi_close(file);
        if (rank == 0) printf("%d %d\n", found[0], found[1]);
    }
    return MPI_Finalize();
}
