/* small_hdf5_beside_netcdf FILE VALUE   Saves one number for each rank with HDF5, and prints the outcome. With the VALUE 0, prints what was saved.
 * It has netCDF's messages, as a model does that also links netCDF. Debian has no static netCDF for MPI. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    H5dont_atexit();
    MPI_Init(&count, &words);
    int rank, size, value = atoi(words[2]), writes = value != 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (value < 0) puts("NetCDF: HDF error");
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), all = H5Screate_simple(1, &(hsize_t){size}, NULL), one = H5Screate(H5S_SCALAR);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = writes ? H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(words[1], H5F_ACC_RDONLY, access);
    hid_t set = writes ? H5Dcreate(file, "step", H5T_NATIVE_INT, all, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT) : H5Dopen(file, "step", H5P_DEFAULT);
    H5Sselect_hyperslab(all, H5S_SELECT_SET, &(hsize_t){rank}, NULL, &(hsize_t){1}, NULL);
    herr_t moved = writes ? H5Dwrite(set, H5T_NATIVE_INT, one, all, H5P_DEFAULT, &value) : H5Dread(set, H5T_NATIVE_INT, one, all, H5P_DEFAULT, &value);
    H5Dclose(set);
    herr_t closed = H5Fclose(file);
    if (rank == 0) moved < 0 || closed < 0 ? dprintf(1, "failed\n") : dprintf(1, "%d\n", value);
    return MPI_Finalize();
}
