/* pnetcdf_loser MODE GATE   Creates a file, waits for GATE, and writes a part of it in the collective or the independent MODE. */
#include <pnetcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    char cells[500], ready[4200];
    int rank, file, axis, variable;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    ncmpi_create(MPI_COMM_WORLD, "rst", NC_CLOBBER, MPI_INFO_NULL, &file);
    ncmpi_def_dim(file, "x", 2000, &axis);
    ncmpi_def_var(file, "t", NC_CHAR, 1, &axis, &variable);
    ncmpi_enddef(file);
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(ready, "%s.ready", words[2]);
    fclose(fopen(ready, "w"));
    while (access(words[2], F_OK) != 0) usleep(10000);
    memset(cells, 'l', sizeof cells);
    MPI_Offset start = rank * sizeof cells, length = sizeof cells;
    if (strcmp(words[1], "collective") == 0) {
        ncmpi_put_vara_text_all(file, variable, &start, &length, cells);
    } else if (ncmpi_begin_indep_data(file) == NC_NOERR) {
        ncmpi_put_vara_text(file, variable, &start, &length, cells);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    printf("%d close %s\n", rank, ncmpi_close(file) == NC_NOERR ? "ok" : "failed");
    fflush(stdout);
    return MPI_Finalize();
}
