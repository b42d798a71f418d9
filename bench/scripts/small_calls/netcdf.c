/* netcdf PATH: 100 records of 50 variables, of which each rank writes 1 KB in a collective call.
 * Then all is read back likewise. Prints the seconds from the creation to the end of the close. */
#include <pnetcdf.h>
#include <stdio.h>

#define CHECK(holds) if (!(holds)) fprintf(stderr, "line %d\n", __LINE__), MPI_Abort(MPI_COMM_WORLD, 1)
enum { RECORDS = 100, VARIABLES = 50, ROW = 250 };

int main(int, char **arguments) {
    int rank, size, file, dimensions[2], variable, values[ROW];
    char name[16];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    CHECK(!ncmpi_create(MPI_COMM_WORLD, arguments[1], NC_64BIT_DATA, MPI_INFO_NULL, &file));
    CHECK(!ncmpi_def_dim(file, "time", NC_UNLIMITED, dimensions));
    CHECK(!ncmpi_def_dim(file, "x", ROW * size, dimensions + 1));
    for (int index = 0; index < VARIABLES; index++) {
        sprintf(name, "v%d", index);
        CHECK(!ncmpi_def_var(file, name, NC_INT, 2, dimensions, &variable));
    }
    CHECK(!ncmpi_enddef(file));
    for (int writes = 1; writes >= 0; writes--) {
        for (int call = 0, part = (rank + !writes) % size; call < RECORDS * VARIABLES; call++) {
            MPI_Offset start[] = {call / VARIABLES, part * ROW}, count[] = {1, ROW};
            for (int i = 0; i < ROW; i++) values[i] = writes * ((call * size + part) * ROW + i);
            if (writes) CHECK(!ncmpi_put_vara_int_all(file, call % VARIABLES, start, count, values));
            if (!writes) CHECK(!ncmpi_get_vara_int_all(file, call % VARIABLES, start, count, values));
            for (int i = 0; i < ROW; i++) CHECK(values[i] == (call * size + part) * ROW + i);
        }
        if (writes) CHECK(!ncmpi_sync(file));
    }
    CHECK(!ncmpi_close(file));
    if (rank == 0) printf("%.3f\n", MPI_Wtime() - began);
    return MPI_Finalize();
}
