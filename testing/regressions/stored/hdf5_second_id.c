/* hdf5_second_id FILE VALUE STEP...   All ranks take these steps, and then finalize MPI.
 *   create    makes a file of the scalars a and b        a, b   write VALUE to that one        show   prints both
 *   reopen    gets a second id for the file, and closes that        close */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define IS(name) (strcmp(*step, name) == 0)

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, value = atoi(words[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hid_t file = -1, settings = H5Pcreate(H5P_FILE_ACCESS), scalar = H5Screate(H5S_SCALAR);
    H5Pset_fapl_mpio(settings, MPI_COMM_WORLD, MPI_INFO_NULL);
    for (char **step = words + 3; *step; step++) {
        if (IS("create")) file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, settings);
        if (IS("show")) file = H5Fopen(words[1], H5F_ACC_RDONLY, settings);
        for (int i = 0; i < 2; i++) {
            const char *name = i ? "b" : "a";
            if (IS("create")) H5Dclose(H5Dcreate(file, name, H5T_NATIVE_INT, scalar, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
            if (!IS(name) && !IS("show")) continue;
            hid_t set = H5Dopen(file, name, H5P_DEFAULT);
            if (IS(name)) H5Dwrite(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value);
            else if (H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) >= 0 && rank == 0) printf("%d ", value);
            H5Dclose(set);
        }
        if (IS("reopen")) H5Fclose(H5Freopen(file));
        if (IS("close")) H5Fclose(file);
    }
    return MPI_Finalize();
}
