/* hdf5_refused_late FILE HOW VALUE   As hdf5_refused.c, with save and show. With refused, two indexes are to share one kind of message,
 * which H5Fcreate notices only after it has made the superblock. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(how) (strcmp(words[2], how) == 0)

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, value = atoi(words[3]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    if (IS("show")) {
        hid_t file = H5Fopen(words[1], H5F_ACC_RDONLY, access);
        bool has_value = H5Aread(H5Aopen(file, "value", H5P_DEFAULT), H5T_NATIVE_INT, &value) >= 0;
        if (rank == 0) has_value ? printf("%d\n", value) : puts("no value");
        return MPI_Finalize();
    }
    if (IS("refused")) {
        H5Pset_shared_mesg_nindexes(creation, 2);
        for (int index = 0; index < 2; index++) H5Pset_shared_mesg_index(creation, index, H5O_SHMESG_ATTR_FLAG, 1);
    }
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, creation, access);
    if (file < 0) MPI_Abort(MPI_COMM_WORLD, 3);
    hid_t attribute = H5Acreate(file, "value", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT);
    return H5Awrite(attribute, H5T_NATIVE_INT, &value) < 0 || H5Aclose(attribute) < 0 || H5Fclose(file) < 0 ? 1 : MPI_Finalize();
}
