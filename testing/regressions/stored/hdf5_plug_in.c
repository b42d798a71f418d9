/* A plug-in. save(FILE, HOW) writes "1 1" for "save", and prints the cells for "show". For "fail" it writes "2 0", and exits with an error. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

void save(const char *path, const char *how) {
    int fails = strcmp(how, "fail") == 0, cells[2] = {1 + fails, !fails};
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (strcmp(how, "show") == 0) {
        hid_t set = H5Dopen(H5Fopen(path, H5F_ACC_RDONLY, access), "t", H5P_DEFAULT);
        if (H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells) >= 0) printf("%d %d\n", cells[0], cells[1]);
        return;
    }
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t set = H5Dcreate(file, "t", H5T_NATIVE_INT, H5Screate_simple(1, &(hsize_t){2}, NULL), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    H5Dwrite(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells);
    if (fails) exit(2);
    H5Dclose(set), H5Fclose(file);
}
