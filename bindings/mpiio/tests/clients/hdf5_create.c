/* hdf5_create PATH: creates a file, in both modes, and leaves it to MPI_Finalize to close. */
#include "check.h"
#include <hdf5.h>

int main(int count, char **arguments) {
    begin();
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), file;
    OK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    CHECK((file = H5Fcreate(arguments[1], H5F_ACC_EXCL, H5P_DEFAULT, access)) >= 0);
    OK(H5Fclose(file));
    CHECK((file = H5Fcreate(arguments[1], H5F_ACC_TRUNC, H5P_DEFAULT, access)) >= 0);
    CHECK(H5Gcreate2(file, "unclosed", H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT) >= 0);
    return MPI_Finalize();
}
