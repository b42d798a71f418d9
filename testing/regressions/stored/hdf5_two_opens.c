/* hdf5_two_opens FILE WRITERS READERS ORDER   Makes a file, and then opens it for writing and a second time. The last rank overwrites
 * a cell three times, and after each rank 0 prints it through the second open. The last write is followed by the writers' close.
 * WRITERS is all or apart, in which case each rank opens the file by itself. READERS is all, apart, or same for no second open.
 * ORDER is the call between a write and the read: bcast or barrier. */
#include <hdf5.h>
#include <stdio.h>
#include <string.h>

static hid_t settings_for(const char *ranks) {
    hid_t settings = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(settings, strcmp(ranks, "all") == 0 ? MPI_COMM_WORLD : MPI_COMM_SELF, MPI_INFO_NULL);
    return settings;
}

int main(int count, char **words) {
    int rank, size, found;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    hid_t file = H5Fcreate(words[1], H5F_ACC_TRUNC, H5P_DEFAULT, settings_for("all"));
    H5Dclose(H5Dcreate(file, "cell", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    H5Fclose(file);

    file = H5Fopen(words[1], H5F_ACC_RDWR, settings_for(words[2]));
    hid_t second = strcmp(words[3], "same") == 0 ? file : H5Fopen(words[1], H5F_ACC_RDONLY, settings_for(words[3]));
    hid_t written = H5Dopen(file, "cell", H5P_DEFAULT), read = H5Dopen(second, "cell", H5P_DEFAULT);
    for (int value = 1; value <= 3; value++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == size - 1 && H5Dwrite(written, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) < 0) return 1;
        if (value == 3 && second != file && (H5Dclose(written) < 0 || H5Fclose(file) < 0)) return 1;
        strcmp(words[4], "bcast") == 0 ? MPI_Bcast(&found, 1, MPI_INT, size - 1, MPI_COMM_WORLD) : MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && H5Dread(read, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &found) >= 0) printf("%d ", found);
    }
    if (second == file) H5Dclose(written);
    return H5Dclose(read) < 0 || H5Fclose(second) < 0 ? 1 : MPI_Finalize();
}
