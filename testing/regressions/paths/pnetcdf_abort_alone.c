/* pnetcdf_abort_alone abort|close   Rank 0 creates the file "rst" by itself, and ends it so. It prints "0 end ok", or ERR. */
#include <mpi.h>
#include <pnetcdf.h>
#include <stdio.h>

int main(int count, char **words) {
    int rank, id;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        int status = ncmpi_create(MPI_COMM_SELF, "rst", NC_CLOBBER, MPI_INFO_NULL, &id);
        status = status ?: *words[1] == 'a' ? ncmpi_abort(id) : ncmpi_close(id);
        printf("0 end %s\n", status ? "ERR" : "ok");
    }
    return MPI_Finalize();
}
