/* clobber PATH: replaces a file through the library that is named with -D. Each rank writes one number. */
#include "check.h"

#if defined HDF5
#include <hdf5.h>

static void save(const char *path) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    OK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    OK(H5Pset_obj_track_times(creation, 0));
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hsize_t one = 1, two = 2, start = rank;
    hid_t space = H5Screate_simple(1, &two, NULL), own = H5Screate_simple(1, &one, NULL);
    hid_t set = H5Dcreate2(file, "ranks", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);
    OK(H5Sselect_hyperslab(space, H5S_SELECT_SET, &start, NULL, &one, NULL));
    OK(H5Dwrite(set, H5T_NATIVE_INT, own, space, H5P_DEFAULT, &rank));
    OK(H5Dclose(set));
    OK(H5Fclose(file));
}

#elif defined NETCDF
#include <netcdf.h>
#include <netcdf_par.h>

static void save(const char *path) {
    int file, dimension, variable;
    OK(nc_create_par(path, NC_CLOBBER | NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
    OK(nc_def_dim(file, "rank", 2, &dimension));
    OK(nc_def_var(file, "ranks", NC_INT, 1, &dimension, &variable));
    OK(nc_enddef(file));
    OK(nc_put_var1_int(file, variable, &(size_t){rank}, &rank));
    OK(nc_close(file));
}

#else
#include <pnetcdf.h>

static void save(const char *path) {
    int file, dimension, variable;
    OK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &file));
    OK(ncmpi_def_dim(file, "rank", 2, &dimension));
    OK(ncmpi_def_var(file, "ranks", NC_INT, 1, &dimension, &variable));
    OK(ncmpi_enddef(file));
    OK(ncmpi_put_var1_int_all(file, variable, &(MPI_Offset){rank}, &rank));
    OK(ncmpi_close(file));
}
#endif

int main(int count, char **arguments) {
    begin();
    save(arguments[1]);
    return MPI_Finalize();
}
