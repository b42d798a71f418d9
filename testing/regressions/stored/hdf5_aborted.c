/* hdf5_aborted FILE VALUE [COMM CODE]   Saves the datasets a and b, with VALUE in each cell. With VALUE 0 it prints the first cell of each.
 * With COMM, which is world or self, all ranks call MPI_Abort with CODE between the two. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, size, value = atoi(words[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), sets[2];
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t file = value ? H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(words[1], H5F_ACC_RDONLY, access);
    hid_t space = H5Screate_simple(1, &(hsize_t){size}, NULL), cell = H5Screate(H5S_SCALAR);
    H5Sselect_hyperslab(space, H5S_SELECT_SET, &(hsize_t){rank}, NULL, &(hsize_t){1}, NULL);
    for (int i = 0; i < 2; i++)
        sets[i] = value ? H5Dcreate(file, i ? "b" : "a", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)
                        : H5Dopen(file, i ? "b" : "a", H5P_DEFAULT);
    for (int i = 0; i < 2; i++) {
        int found = -1;
        if (value) H5Dwrite(sets[i], H5T_NATIVE_INT, cell, space, H5P_DEFAULT, &value);
        else H5Dread(sets[i], H5T_NATIVE_INT, cell, space, H5P_DEFAULT, &found);
        if (!value && rank == 0) printf("%d ", found);
        if (count > 3) MPI_Abort(*words[3] == 'w' ? MPI_COMM_WORLD : MPI_COMM_SELF, atoi(words[4]));
    }
    H5Dclose(sets[0]), H5Dclose(sets[1]);
    return H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
