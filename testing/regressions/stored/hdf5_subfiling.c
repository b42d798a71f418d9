/* hdf5_subfiling FILE VALUE   Saves VALUE through HDF5's subfiling driver. With VALUE 0 it prints what was saved. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    int rank, value = atoi(words[2]), saves = value;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (!getenv("CONTROL")) H5Pset_fapl_subfiling(access, NULL);
    hid_t file = saves ? H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(words[1], H5F_ACC_RDONLY, access);
    if (file < 0) MPI_Abort(MPI_COMM_WORLD, 1);
    hid_t set = saves ? H5Dcreate(file, "a", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)
                      : H5Dopen(file, "a", H5P_DEFAULT);
    herr_t moved = saves ? H5Dwrite(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value)
                         : H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value);
    if (!saves && rank == 0) printf("%d\n", value);
    return moved < 0 || H5Dclose(set) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
