/* netcdf_abort FILE HOW VALUE   Creates a netCDF-4 file with NC_CLOBBER, and defines a variable. Then, as HOW says, it writes VALUE and
 * closes (close), backs out in define mode (abort), is killed (kill), or exits with status 2 (exit). With show it prints the value. */
#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, id, variable, value = atoi(words[3]), status;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(words[2], "show") == 0) {
        status = nc_open_par(words[1], NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &id);
        if (!status) status = nc_inq_varid(id, "v", &variable) ?: nc_get_var_int(id, variable, &value), nc_close(id);
        if (rank == 0) status ? printf("%s\n", nc_strerror(status)) : printf("%d\n", value);
        return MPI_Finalize();
    }
    if (nc_create_par(words[1], NC_CLOBBER | NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &id)) return 1;
    if (nc_def_var(id, "v", NC_INT, 0, NULL, &variable)) return 1;
    if (strcmp(words[2], "kill") == 0) raise(SIGKILL);
    if (strcmp(words[2], "exit") == 0) exit(2);
    if (strcmp(words[2], "abort") == 0) fprintf(stderr, "nc_abort: %s\n", nc_strerror(nc_abort(id)));
    else if (nc_enddef(id) || nc_put_var_int(id, variable, &value) || nc_close(id)) return 1;
    return MPI_Finalize();
}
