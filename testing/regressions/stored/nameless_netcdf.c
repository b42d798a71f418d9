/* nameless_netcdf FILE   The calls of nc_create_par and nc_abort, in a program that has netCDF's messages. Debian has no static netCDF for MPI. */
#include <hdf5.h>
#include <stdio.h>

int main(int count, char **words) {
    H5dont_atexit();
    MPI_Init(&count, &words);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_libver_bounds(access, H5F_LIBVER_V18, H5F_LIBVER_LATEST);
    H5Pset_link_creation_order(creation, H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED);
    H5Pset_attr_creation_order(creation, H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, creation, access);
    if (file >= 0) dprintf(1, "created\n");
    if (H5Fclose(file) < 0) puts("NetCDF: HDF error");
    else remove(words[1]);
    return MPI_Finalize();
}
