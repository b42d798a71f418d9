/* netcdf_last_steps FILE VALUE STEP...   All ranks take these steps, and then finalize MPI.
 *   create          makes a file of the variables a and b: in netCDF-4, or WITH_PNETCDF and NC_SHARE
 *   a, b            write VALUE to that variable         show   prints both         enddef, redef, sync, close
 *   delete          rank 0 deletes the file              noclobber   applies to the creations that follow */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef WITH_PNETCDF
#include <pnetcdf.h>
#define CALL(name) ncmpi_##name
#define create(path, file) ncmpi_create(MPI_COMM_WORLD, path, NC_SHARE | clobbering, MPI_INFO_NULL, file)
#define open(path, file) ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, file)
#define put ncmpi_put_var_int_all
#define get ncmpi_get_var_int_all
#else
#include <netcdf.h>
#include <netcdf_par.h>
#define CALL(name) nc_##name
#define create(path, file) nc_create_par(path, NC_NETCDF4 | clobbering, MPI_COMM_WORLD, MPI_INFO_NULL, file)
#define open(path, file) nc_open_par(path, NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, file)
#define put nc_put_var_int
#define get nc_get_var_int
#endif

#define IS(name) (strcmp(*step, name) == 0)

static void check(int status) {
    if (status != NC_NOERR) MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, file, clobbering = NC_CLOBBER, value = atoi(words[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (char **step = words + 3; *step; step++) {
        if (IS("noclobber")) clobbering = NC_NOCLOBBER;
        if (IS("delete") && rank == 0) check(MPI_File_delete(words[1], MPI_INFO_NULL));
        if (IS("delete")) MPI_Barrier(MPI_COMM_WORLD);
        if (IS("create")) check(create(words[1], &file));
        if (IS("show")) check(open(words[1], &file));
        for (int variable = 0; variable < 2; variable++) {
            const char *name = variable ? "b" : "a";
            if (IS("create")) check(CALL(def_var)(file, name, NC_INT, 0, NULL, &(int){0}));
            if (IS(name)) check(put(file, variable, &value));
            if (IS("show")) check(get(file, variable, &value));
            if (IS("show") && rank == 0) printf("%d ", value);
        }
        if (IS("enddef")) check(CALL(enddef)(file));
        if (IS("redef")) check(CALL(redef)(file));
        if (IS("sync")) check(CALL(sync)(file));
        if (IS("close")) check(CALL(close)(file));
    }
    return MPI_Finalize();
}
