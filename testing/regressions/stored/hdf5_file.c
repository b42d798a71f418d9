/* hdf5_file create|open PATH   Exits with 0 if HDF5 can create the file afresh, or open it for writing, and close it. */
#include <hdf5.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = *words[1] == 'c' ? H5Fcreate(words[2], H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(words[2], H5F_ACC_RDWR, access);
    if (file < 0 || H5Fclose(file) < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    return MPI_Finalize();
}
