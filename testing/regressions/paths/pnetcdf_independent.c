/* pnetcdf_independent TROUBLE GATE   Rank 1 writes in PnetCDF's independent mode, and waits for GATE. Then all ranks close.
 * If TROUBLE is "limit", that write fails at a limit on the file's size. */
#include <pnetcdf.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
int main(int count, char **words) {
    static int cells[1 << 18];
    int rank, file, axis, variable;
    char ready[4200];
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    ncmpi_create(MPI_COMM_WORLD, "rst", NC_CLOBBER, MPI_INFO_NULL, &file);
    ncmpi_def_dim(file, "x", 1 << 18, &axis);
    ncmpi_def_var(file, "t", NC_INT, 1, &axis, &variable);
    ncmpi_enddef(file);
    ncmpi_begin_indep_data(file);
    if (rank == 1) {
        signal(SIGXFSZ, SIG_IGN);
        if (strcmp(words[1], "limit") == 0) setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 19, 1 << 19});
        ncmpi_put_var_int(file, variable, cells);
        sprintf(ready, "%s.ready", words[2]);
        fclose(fopen(ready, "w"));
        while (access(words[2], F_OK) != 0) usleep(10000);
    }
    ncmpi_end_indep_data(file);
    printf("%d close %s\n", rank, ncmpi_close(file) == NC_NOERR ? "ok" : "failed");
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
