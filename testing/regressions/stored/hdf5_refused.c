/* hdf5_refused FILE HOW VALUE   Creates an HDF5 file with H5F_ACC_TRUNC. With save it gives it an attribute with VALUE, and show prints that.
 *   refused   asks for a user block that is smaller than the alignment, so that H5Fcreate fails. The job then calls MPI_Abort
 *   abort     calls MPI_Abort after an H5Fcreate that has succeeded
 *   early     has an exit handler that calls H5close, and exits with status 2 before the attribute
 *   late      the same, but registers that handler after H5Fcreate */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(how) (strcmp(words[2], how) == 0)

static void tidy_up(void) {
    H5close();
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, value = atoi(words[3]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (IS("show")) {
        hid_t file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
        bool has_value = H5Aread(H5Aopen(file, "value", H5P_DEFAULT), H5T_NATIVE_INT, &value) >= 0;
        if (rank == 0) has_value ? printf("%d\n", value) : puts(file < 0 ? "no HDF5 file" : "no value");
        return MPI_Finalize();
    }
    if (IS("refused")) H5Pset_alignment(access, 1, 1 << 20), H5Pset_userblock(creation, 512);
    if (IS("early")) atexit(tidy_up);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, creation, access);
    if (file < 0 || IS("abort")) MPI_Abort(MPI_COMM_WORLD, 3);
    if (IS("late")) atexit(tidy_up);
    if (IS("early") || IS("late")) exit(2);
    hid_t attribute = H5Acreate(file, "value", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT);
    return H5Awrite(attribute, H5T_NATIVE_INT, &value) < 0 || H5Aclose(attribute) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
