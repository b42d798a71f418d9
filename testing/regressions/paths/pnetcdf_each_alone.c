/* pnetcdf_each_alone PATH GATE   Each of two ranks opens PATH by itself, and writes its own cell in independent mode.
 * Rank 0 closes first. Rank 1 writes and closes after GATE. If there is no GATE, this only makes the file. */
#include <pnetcdf.h>
#include <stdio.h>
#include <unistd.h>

static void write_and_close(int file, int rank) {
    int code = ncmpi_begin_indep_data(file) ?: ncmpi_put_var1_text(file, 0, &(MPI_Offset){rank}, &"AB"[rank]);
    dprintf(1, "%d put %s\n", rank, code ? "failed" : "ok");
    dprintf(1, "%d close %s\n", rank, ncmpi_close(file) ? "failed" : "ok");
}

int main(int count, char **words) {
    int rank, file, axis, variable;
    char ready[4200];
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (count < 3) {
        ncmpi_create(MPI_COMM_WORLD, words[1], NC_CLOBBER, MPI_INFO_NULL, &file);
        ncmpi_def_dim(file, "x", 4, &axis);
        ncmpi_def_var(file, "t", NC_CHAR, 1, &axis, &variable);
        ncmpi_enddef(file);
        ncmpi_put_var_text_all(file, variable, "oooo");
        return ncmpi_close(file) ?: MPI_Finalize();
    }
    /* Rank 0 opens first, so that it is the one to copy the file. */
    if (rank == 1) MPI_Barrier(MPI_COMM_WORLD);
    if (ncmpi_open(MPI_COMM_SELF, words[1], NC_WRITE, MPI_INFO_NULL, &file)) return 1;
    if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) ncmpi_begin_indep_data(file), ncmpi_end_indep_data(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) write_and_close(file, rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        sprintf(ready, "%s.ready", words[2]);
        fclose(fopen(ready, "w"));
        while (access(words[2], F_OK) != 0) usleep(10000);
        write_and_close(file, rank);
    }
    return MPI_Finalize();
}
