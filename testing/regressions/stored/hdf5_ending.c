/* hdf5_ending FILE VALUE HOW   Saves the datasets a and b, with VALUE in each cell. With VALUE 0 it prints the first cell of each.
 * Between the two, all ranks end as HOW says: exit (with status 2), finalize (and then that), stop (exit with status 0),
 * abort (MPI_Abort), kill, or not at all. */
#include <hdf5.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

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
        if (strcmp(words[3], "exit") == 0) exit(2);
        if (strcmp(words[3], "finalize") == 0) MPI_Finalize(), exit(2);
        if (strcmp(words[3], "stop") == 0) exit(0);
        if (strcmp(words[3], "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 2);
        if (strcmp(words[3], "kill") == 0) raise(SIGKILL);
    }
    H5Dclose(sets[0]), H5Dclose(sets[1]);
    return H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
