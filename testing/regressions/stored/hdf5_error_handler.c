/* hdf5_error_handler FILE HOW VALUE   Saves VALUE as an attribute of an HDF5 file, or with show prints it. Before the close it tries to
 * create a second file in a directory that is missing. It then closes the first: in HDF5's error handler (inside), or after the call (after). */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(how) (strcmp(words[2], how) == 0)

static hid_t file;
static herr_t closed = -1;

static herr_t close_the_save(hid_t stack, void *unused) {
    H5Eset_auto(H5E_DEFAULT, NULL, NULL);
    return closed = H5Fclose(file);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, value = atoi(words[3]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (IS("show")) {
        file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
        H5Aread(H5Aopen(file, "value", H5P_DEFAULT), H5T_NATIVE_INT, &value);
        if (rank == 0) printf("%d\n", value);
        return MPI_Finalize();
    }
    file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t attribute = H5Acreate(file, "value", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT);
    if (H5Awrite(attribute, H5T_NATIVE_INT, &value) < 0 || H5Aclose(attribute) < 0) return 1;
    H5Eset_auto(H5E_DEFAULT, IS("inside") ? close_the_save : NULL, NULL);
    if (H5Fcreate("/missing/plots.h5", H5F_ACC_TRUNC, H5P_DEFAULT, access) >= 0) return 1;
    if (IS("after")) close_the_save(H5E_DEFAULT, NULL);
    printf("%s\n", closed < 0 ? "failed" : "closed");
    fflush(stdout);
    return MPI_Finalize();
}
